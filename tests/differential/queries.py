"""Random queries. Each shape of SELECT can read the table, or any other SELECT."""

import re
from dataclasses import dataclass, replace
from itertools import count

from .calls import Calls, with_ties_broken
from .scalars import floor_to, instant, interval
from .sql import Expr, as_group, commas, either, order_by, ours, theirs, tie_keys
from .table import moment


@dataclass
class Relation:
    """A FROM with its conditions, or a SELECT. It has at most `rows` rows."""

    sql: str
    columns: list
    rows: int
    conditions: tuple = ()
    #: Whether its rows come in an order that the answer must keep.
    ordered: bool = False
    #: Whether it ends with an ORDER BY or a LIMIT, and so can take no other.
    closed: bool = False
    #: The time column, if it selects straight from the table. A bare LIMIT then takes the earliest rows.
    time: Expr | None = None

    def __str__(self):
        where = " AND ".join(f"({condition})" for condition in self.conditions)
        return f"{self.sql} WHERE {where}" if where else self.sql


@dataclass
class Query:
    sql: str
    parameters: list
    oracle_sql: str
    ordered: bool
    #: What checks the answer, besides the other replicas.
    oracle: str


def generate(random, table, stamp, zone):
    maker = _Maker(random, table, stamp, zone)
    select = maker.select(depth=random.choice([0, 0, 1, 1, 2]), outermost=True)
    text = f"WITH {commas(maker.ctes)} {select}" if maker.ctes else str(select)
    return bound(text, maker, select.ordered)


def bucketed(random, table):
    """An aggregate of the table by buckets of one width and by other keys, and the name of its first column."""
    maker = _Maker(random, table, table.times[-1], "UTC")
    source = maker.stored(conditions=(0, 0, 1))
    time = source.columns[table.declared.index(table.time)]
    width = max(1, table.span // random.choice([2, 7, 40]))
    keys = [Expr(either(f"date_bin('{width} microseconds', {time}, timestamptz '1960-01-01 00:00Z')",
        f"make_timestamptz(epoch_us({time}) - (epoch_us({time}) + 315619200000000) % {width})"), "time")]
    keys += [maker.expression([column]) for column in maker.some(source.columns, 0, 3)]
    calls = [maker.aggregate(source.columns, source.rows, True) for _ in range(random.randint(1, 4))]
    items, columns = maker.listed([*map(as_group, keys), *calls])
    sql = f"SELECT {items} FROM {source} GROUP BY {commas(range(1, len(keys) + 1))}"
    if maker.chance(0.15):
        sql += f" HAVING {maker.test([maker.aggregate(source.columns, source.rows)])}"
    return bound(sql, maker, False), columns[0]


def bound(text, maker, ordered):
    """The query that `text` is, with those of the maker's parameters that it uses."""
    sql, oracle_sql = ours(text), theirs(text)
    marks = [mark for mark in maker.parameters if mark in sql]
    for number, mark in enumerate(marks, 1):
        sql = sql.replace(mark, f"${number}")
    oracle = "DuckDB and exact arithmetic" if "exact_" in oracle_sql else "DuckDB"
    parameters = [maker.parameters[mark] for mark in marks]
    return Query(sql, parameters, oracle_sql, ordered, oracle if maker.has_oracle else None)


class _Maker(Calls):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.ctes = []
        self._names = count(1)

    def name(self, letter):
        return f"{letter}{next(self._names)}"

    # What follows FROM

    def stored(self, conditions=(0, 1, 1, 2, 2, 3)):
        alias, table = self.name("t"), self.table
        columns = [Expr(f"{alias}.{c.name}", c.type, c.samples) for c in table.declared]
        key = [e for e, column in zip(columns, table.declared) if column in table.key]
        # Most are about different columns, or too many would leave no row.
        subjects = self.random.sample(key, len(key)) + columns
        subjects = [self.one_of([subject], [subject], key, columns) for subject in subjects]
        tests = [self.predicate(subject) for subject in subjects[: self.one_of(*conditions)]]
        rows = len(table.times) * len(table.series)
        return Relation(f"{table.name} AS {alias}", columns, rows, tuple(tests))

    def nested(self, select):
        alias = self.name("s")
        columns = [replace(column, sql=f"{alias}.{column}") for column in select.columns]
        # A sorted subquery's order breaks the ties of the query around it, but not in DuckDB. A join
        # has no order.
        if select.ordered:
            select = replace(select, sql=f"SELECT sorted.* FROM ({select}) AS sorted, (SELECT 1) AS one")
        if self.chance(0.4):
            self.ctes.append(f"{alias} AS ({select})")
            return Relation(alias, columns, select.rows)
        return Relation(f"({select}) AS {alias}", columns, select.rows)

    def source(self, depth):
        if depth == 0:
            return self.one_of(*[self.stored] * 6, self.two_series)()
        if self.chance(0.25):
            source = self.join(depth)
        else:
            source = self.nested(self.select(depth - 1))
        tests = [self.predicate(source.columns) for _ in range(self.one_of(0, 0, 1))]
        if self.chance(0.25):
            source = self.one_of(source, self.stored())
            tests = [self.subquery_test(source.columns, depth)]
        return replace(source, conditions=(*source.conditions, *tests))

    def two_series(self):
        """The table joined to itself on the time and all tags but one: two sensors of a turbine."""
        a, b = self.stored((0, 1)), self.stored((0, 0, 1))
        tag = self.random.choice(self.table.tags)
        on, chosen = [], []
        for column, left, right in zip(self.table.declared, a.columns, b.columns):
            if column is tag:
                chosen = [
                    f"{side} = {self.constant(side, self.random.choice(tag.samples))}"
                    for side in (left, right)
                ]
            elif column in self.table.key:
                on.append(f"{left} = {right}")
        kind = self.one_of("JOIN", "JOIN", "LEFT JOIN")
        on += [chosen[1], *(f"({condition})" for condition in b.conditions)]
        sql = f"{a.sql} {kind} {b.sql} ON {' AND '.join(on)}"
        return Relation(sql, a.columns + b.columns, a.rows, (*a.conditions, chosen[0]))

    def join(self, depth):
        a, b = (self.nested(self.select(depth - 1, most=most)) for most in (60, 12))
        pairs = [(x, y) for x in a.columns for y in b.columns if x.type == y.type]
        operators = ["="] * 5 + ["<", "IS NOT DISTINCT FROM"]
        on = [f"({x} {self.random.choice(operators)} {y})" for x, y in self.some(pairs, 1, 2)]
        kind = self.one_of("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
        sql = f"{a} {kind} {b} ON {' AND '.join(on)}" if on else f"{a} CROSS JOIN {b}"
        return Relation(sql, a.columns + b.columns, (a.rows + 1) * (b.rows + 1))

    def subquery_test(self, columns, depth):
        inner = self.one_of(self.stored, lambda: self.nested(self.select(depth - 1)))()
        pairs = [(x, y) for x in columns for y in inner.columns if x.type == y.type]
        if not pairs:
            return f"EXISTS (SELECT 1 FROM {inner})"
        (x, y), negated = self.random.choice(pairs), self.one_of("", "NOT ")
        # Between a subquery and the query around it, NaNs are equal only if their bits are.
        links = [f"{y} = {x}" for x, y in self.some([p for p in pairs if not p[0].is_float], 1, 2)]
        linked = replace(inner, conditions=(*inner.conditions, *links))
        extreme = f"{self.one_of('<=', '=', '>')} (SELECT {self.one_of('min', 'max')}({y})"
        return self.one_of(
            f"{x} {negated}IN (SELECT {y} FROM {inner})",
            f"{negated}EXISTS (SELECT 1 FROM {linked})",
            f"{x} {extreme} FROM {self.one_of(inner, linked)})",
            f"(SELECT count(*) FROM {linked}) {self.one_of('= 0', '> 2')}",
        )

    # Whole SELECTs

    def select(self, depth, outermost=False, most=None):
        """With `most`, one that has a LIMIT of no more than that."""
        shapes = [self.grouped] * 9 + [self.plain] * 3 + [self.windowed] * 4
        shapes += [self.distinct, self.combined] + [self.distinct_on, self.gaps_filled] * (not most)
        shape = self.random.choice(shapes)
        select = shape(depth, outermost)
        if select.closed:
            return select
        if outermost and select.rows > 5000:
            most = 500
        sortable = [column for column in select.columns if column.type != "array"]
        ordered, limited = sortable and self.chance(0.5 if outermost else 0.2), most or self.chance(0.25)
        if not ordered and not limited:
            return select
        # A bare LIMIT on a sorted subquery keeps to its order, which DuckDB need not.
        if shape == self.plain and depth > 0 and not ordered:
            ordered = self.chance(0.8)
            self.has_oracle &= ordered
        keys = [f"{column}{self.direction()}" for column in self.some(sortable) if ordered]
        ties = [select.time] * bool(select.time and not ordered) + sortable
        sql, rows = f"{select}{order_by(keys, ties)}", select.rows
        if limited:
            rows = most or self.one_of(1, 3, 10, 100)
            sql += f" LIMIT {rows}" + self.one_of("", "", "", " OFFSET 1", " OFFSET 7")
        return Relation(sql, select.columns, min(rows, select.rows), ordered=bool(ordered), closed=True)

    def listed(self, exprs):
        """A select list, and the columns that it makes."""
        columns = [replace(expr, sql=self.name("c")) for expr in exprs]
        return commas(f"{expr} AS {column}" for expr, column in zip(exprs, columns)), columns

    def plain(self, depth, _outermost):
        source = self.source(depth)
        items, columns = self.listed(
            [self.expression(source.columns) for _ in range(self.random.randint(1, 5))]
        )
        is_stored = depth == 0 and len(source.columns) == len(self.table.declared)
        time = source.columns[self.table.declared.index(self.table.time)] if is_stored else None
        return Relation(f"SELECT {items} FROM {source}", columns, source.rows, time=time)

    def distinct(self, depth, _outermost):
        source = self.source(depth)
        return self.distinct_of(
            [self.expression([column]) for column in self.some(source.columns)], source
        )

    def distinct_of(self, exprs, source):
        items, columns = self.listed(list(map(as_group, exprs)))
        return Relation(f"SELECT DISTINCT {items} FROM {source}", columns, source.rows)

    def grouped(self, depth, outermost):
        source = self.source(depth)
        keys = [
            self.bucket(column)
            if column.type == "time" and self.chance(0.8)
            else self.expression([column])
            for column in self.some(source.columns, 0, self.one_of(1, 2, 3))
        ]
        grouping = commas(range(1, len(keys) + 1))
        is_rolled_up = keys and self.chance(0.08)
        if is_rolled_up:
            keys = self.some(source.columns)
            grouping = f"{self.one_of('ROLLUP', 'CUBE')} ({commas(map(as_group, keys))})"
        # Rows that tie in their keys would go by an array, whose order is not one that DuckDB has.
        is_last = outermost and not is_rolled_up
        calls = [
            self.aggregate(source.columns, source.rows, is_last)
            for _ in range(self.random.randint(1, 4))
        ]
        items, columns = self.listed([*map(as_group, keys), *calls])
        sql = f"SELECT {items} FROM {source}" + (f" GROUP BY {grouping}" if keys else "")
        if self.chance(0.15):
            sql += f" HAVING {self.test([self.aggregate(source.columns, source.rows)])}"
        return Relation(sql, columns, source.rows * (8 if is_rolled_up else 1) if keys else 1)

    def windowed(self, depth, outermost):
        source = self.source(depth)
        if source.rows > 2500 or self.chance(0.4):
            source = self.nested(self.select(max(depth - 1, 0), most=self.one_of(40, 150)))
        shown, windows = self.some(source.columns, 0, 3), self.one_of(1, 1, 2, 3)
        # Rows that are identical can be paired with the results of two windows in several right ways.
        if windows > 1 and outermost and self.chance(0.2):
            self.has_oracle = False
        elif windows > 1:
            source = self.nested(self.distinct_of(self.some(source.columns, 2, 4), source))
            shown = source.columns
        calls = [self.window(source.columns, source.rows) for _ in range(windows)]
        items, columns = self.listed(shown + calls)
        used = [c for c in source.columns if re.search(rf"\b{re.escape(c.sql)}\b", ours(items))]
        return Relation(f"SELECT {with_ties_broken(items, used)} FROM {source}", columns, source.rows)

    def distinct_on(self, depth, _outermost):
        """The latest row of each series, and its like."""
        source = self.source(depth)
        on, shown = self.some(source.columns, 1, 2), self.some(source.columns, 1, 4)
        items, columns = self.listed(shown)
        rest = [column for column in source.columns if column not in on]
        keys = [f"{column}{self.direction()}" for column in on + self.some(rest, 0, 1)]
        ordered = self.chance(0.8)
        first = f"PARTITION BY {commas(on)} ORDER BY {commas([*keys[len(on) :] * ordered, *tie_keys(shown)])}"
        sql = either(
            f"SELECT DISTINCT ON ({commas(on)}) {items} FROM {source}",
            f"SELECT {items} FROM {source} QUALIFY row_number() OVER ({first}) = 1",
        )
        sql += f" ORDER BY {commas(keys)}" * ordered
        return Relation(sql, columns, source.rows, ordered=ordered, closed=True)

    def combined(self, _depth, _outermost):
        a, b = self.stored(), self.stored()
        places = self.some(range(len(a.columns)))
        operator = self.one_of("UNION", "INTERSECT", "EXCEPT") + self.one_of("", " ALL")
        shown = (lambda column: column) if operator == "UNION ALL" else as_group
        (left, columns), (right, _) = (
            self.listed([shown(side.columns[p]) for p in places]) for side in (a, b)
        )
        sql = f"SELECT {left} FROM {a} {operator} SELECT {right} FROM {b}"
        both = self.nested(Relation(sql, columns, a.rows + b.rows))
        items, columns = self.listed(both.columns)
        return Relation(f"SELECT {items} FROM {both}", columns, both.rows)

    def gaps_filled(self, _depth, _outermost):
        source, width = self.stored((1, 2, 3)), self.width()
        time = self.pick(source.columns, "time")
        first, last = (
            t - t % width for t in (self.table.times[0] - width, self.table.times[-1] + width)
        )
        series = either(
            f"generate_series('{moment(first)}'::timestamptz, '{moment(last)}'::timestamptz, {interval(width)})",
            f"(SELECT {instant('n')} FROM generate_series({first}, {last}, {width}) AS numbers(n))",
        )
        bucket = either(
            f"date_bin({interval(width)}, {time})", instant(floor_to(f"epoch_us({time})", width))
        )
        value = self.aggregate(source.columns, source.rows)
        carried = either("last_value(found) IGNORE NULLS", "last_value(found IGNORE NULLS)")
        items, columns = self.listed(
            [Expr("tick", "time"), replace(value, sql=f"{carried} OVER (ORDER BY tick)")]
        )
        sql = (
            f"SELECT {items} FROM {series} AS ticks(tick) LEFT JOIN (SELECT {bucket} AS bucket, "
            f"{value} AS found FROM {source} GROUP BY 1) AS buckets ON bucket = tick"
        )
        return Relation(sql, columns, (last - first) // width + 1)
