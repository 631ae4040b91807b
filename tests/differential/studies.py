"""Joins, windows and groups whose keys are the table's own, so that the replicas can often run them."""

from dataclasses import replace
from random import Random
from typing import Any

import duckdb

from . import queries
from .sql import Expr, commas, either, order_by
from .table import Table
from .trial import Trial


class _Maker(queries._Maker):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        #: What all of a query's operators have among their keys.
        self.common = self.some(self.table.tags, 1, 3) + [self.table.time] * self.chance(0.3)

    def own(self, columns: list[Expr]) -> list[Expr]:
        """One of the columns that come from each of the common ones."""
        found = ([it for it in columns if it.samples is key.samples] for key in self.common)
        return [self.random.choice(some) for some in found if some]

    def partition_keys(self, columns: list[Expr]) -> list[Expr]:
        return self.own(columns)

    def source(self, depth: int) -> queries.Relation:
        return self.one_of(self.paired, self.paired, self.ranked, lambda: self.nested(self.windowed(0, False)))()

    def side(self) -> queries.Relation:
        if self.chance(0.15):
            return self.ranked()
        return self.stored((0, 0, 1, 1, 2))

    def whole(self, source: queries.Relation) -> queries.Relation:
        items, columns = self.listed(source.columns)
        return self.nested(queries.Relation(f"SELECT {items} FROM {source}", columns, source.rows))

    def paired(self) -> queries.Relation:
        a, b = self.whole(self.side()), self.whole(self.side())
        on = [f"{x} = {y}" for x, y in zip(self.own(a.columns), self.own(b.columns), strict=True)]
        x, y = (next(it for it in side.columns if it.samples is self.table.time.samples) for side in (a, b))
        soon = f"{x} >= {y} AND {x} < {y} + interval '{2 * self.table.step} microseconds'"
        on.append(self.one_of(f"{x} = {y}", f"{x} = {y}", soon))
        kind = self.one_of("JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
        rows = 2 * a.rows * len(self.table.series)
        return queries.Relation(f"{a} {kind} {b} ON {' AND '.join(on)}", a.columns + b.columns, rows)

    def ranked(self) -> queries.Relation:
        """The first few rows of each group."""
        source = self.stored((0, 1))
        keys, over = self.sort_keys(source.columns, 1), f"PARTITION BY {commas(self.own(source.columns))}"
        function = self.one_of("rank", "row_number")
        ties = [it for it, column in zip(source.columns, self.table.declared) if column in self.table.key]
        order = order_by([*keys, *ties * (function == "row_number")], [])
        place = f"{function}() OVER ({over}{order})"
        items, columns = self.listed([*source.columns, Expr(either(place, f"{place}::bigint"), "int", (1, 2))])
        placed = self.nested(queries.Relation(f"SELECT {items} FROM {source}", columns, source.rows))
        return replace(placed, conditions=(f"{placed.columns[-1]} {self.one_of('= 1', '= 2', '<= 3', '< 2', '> 1')}",))

    def windowed(self, _depth: int, _outermost: bool) -> queries.Relation:
        source = self.stored((0, 1, 1))
        items, columns = self.listed([*source.columns, self.window(source.columns, source.rows)])
        sql = f"SELECT {queries.with_ties_broken(items, source.columns)} FROM {source}"
        return queries.Relation(sql, columns, source.rows)

    def combined(self, depth: int, outermost: bool) -> queries.Relation:
        """In place of a union: groups by the common columns."""
        source = self.source(depth)
        keys = self.own(source.columns)
        calls = [self.aggregate(source.columns, source.rows, outermost) for _ in range(self.random.randint(1, 3))]
        if self.chance(0.4) and (x := self.pick(source.columns, "double")):
            # These keep their values once.
            for fraction in self.some([0, 0.25, 0.5, 0.9], 2, 3):
                theirs = f"exact_percentile(list({x} ORDER BY {x}), '{fraction}')"
                calls.append(Expr(either(f"percentile_cont({fraction}) WITHIN GROUP (ORDER BY {x})", theirs), "double", x.samples))
        items, columns = self.listed(keys + calls)
        return queries.Relation(f"SELECT {items} FROM {source} GROUP BY {commas(keys)}", columns, source.rows)


class StudyTrial(Trial):
    QUERIES = 100

    def make_table(self, _sizes: list[int]) -> Table:
        return Table(self.random, f"studies_{self.seed}", self.random.choice([150, 300, 600]))

    def try_query(self, number: int) -> None:
        if number < self.QUERIES:
            super().try_query(number)

    def draw_query(self, random: Random, stamp: int, zone: str) -> tuple[queries.Query, Any]:
        maker = _Maker(random, self.table, stamp, zone)
        select = maker.select(depth=0, outermost=True)
        text = f"WITH {commas(maker.ctes)} {select}" if maker.ctes else str(select)
        query = queries.bound(text, maker, select.ordered)
        try:
            return query, self.oracle.ask(stamp, zone, query.oracle_sql) if query.oracle else None
        except duckdb.Error as error:
            return query, error

    def check(self, query: queries.Query, expected: Any, stamp: int, ways: list[dict[str, Any]]) -> str | None:
        # A cached plan would bring so few rows to its node.
        ways = [way | {"plan_cache": None if way is ways[-1] else "off"} for way in ways]
        if problem := super().check(query, expected, stamp, ways):
            return problem
        plan = self.clients[0].ask(f"EXPLAIN {query.sql}", query.parameters, shortcuts=None, distribute=None, search_path=None, snapshot=stamp)
        self.outcome.counts["studies that the replicas run"] += "in_pieces" in str(plan)
        return None
