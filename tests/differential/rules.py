"""The shapes in which an optimiser's rules go wrong, mixed into those of `structures`.

They are offsets in subqueries, constants that appear only as the plan is optimised, several conditions
on one column, `DISTINCT` over grouped joins, joins of sorted sides with ties, more rows than one batch,
set operations on numerics and intervals, arguments of `EXECUTE`, and an `ORDER BY` after the brackets
around a `LIMIT`. Each query is run with cached plans
and without, and in stages. Some choose the rows of a `DELETE`.
"""

import re
from dataclasses import replace
from random import Random
from uuid import uuid4

from .beside import TOLERANCE, ZONES, StructureTrial
from .sql import Expr, commas
from .structures import COLUMNS, COMPARISONS, CONSTANTS, DECLARED, Maker, Rows
from .verdict import DIFFERENT, EQUAL, Failure, judge, reply

#: Cached plans and stages. A template is built by a worker the first time, and run by the node the second.
WAYS = [("on", "auto"), ("on", "auto"), ("off", "auto"), ("off", "on")]
#: Stands for the name of a prepared statement, which must be new each time.
PREPARED = "prepared_name"
#: More than two batches.
MANY_ROWS = 17000


class RuleMaker(Maker):
    def __init__(self, random, tables, many):
        super().__init__(random, tables)
        self.many = many

    def constant(self, type):
        """A constant that the query's text may not show to be one."""
        value = self.one_of(*CONSTANTS[type], f"NULL::{DECLARED[type]}")
        small = list(self.tables)[1]
        forms = [value] * 4 + [f"(CASE WHEN {self.number(1, 2)} = 1 THEN {value} END)", f"coalesce(NULL, {value})"]
        forms += [f"(SELECT {value} FROM {small} WHERE unit > {self.one_of(0, 9)} LIMIT 1)"]
        return Expr(self.one_of(*forms), type)

    def item(self, columns, outer, depth):
        if self.chance(0.2):
            return self.constant(self.random.choice(columns).type)
        return super().item(columns, outer, depth)

    def test(self, columns, others=None):
        if others or self.chance(0.6):
            return super().test(columns, others)
        x = self.random.choice(columns)

        def one():
            other = self.one_of(self.constant(x.type), self.of_type(columns, x.type))
            sides = self.random.sample([x, other], 2)
            items = commas(self.random.choices(CONSTANTS[x.type], k=self.one_of(2, 4)))
            forms = [f"{sides[0]} {self.random.choice(COMPARISONS)} {sides[1]}"] * 5
            forms += [f"{x} {self.one_of('', 'NOT ')}IN ({items})"] * 3
            return self.one_of(*forms, f"({x} = {other} OR {x} = {self.constant(x.type)})", "1 = 0", "1 = 1")

        joined = self.one_of(" AND ", " AND ", " OR ").join(one() for _ in range(self.one_of(2, 2, 3)))
        return f"({self.one_of('', '', 'NOT ')}({joined}))"

    def limited(self, query, rows):
        if rows == 1 or query.size > 100 or self.chance(0.5):
            return super().limited(query, rows)
        query = self.sorted(query)
        return replace(query, sql=f"{query.sql}{self.one_of('', '', ' LIMIT ALL', ' LIMIT 4294967297')} OFFSET 2")

    def query(self, depth, outer, outermost=False, width=None):
        query = super().query(depth, outer, outermost, width)
        parts = re.fullmatch(r"(.*) (ORDER BY [^()]*) (LIMIT \d+)", query.sql, re.DOTALL)
        if outermost and parts and Random(query.sql).random() < 0.5:
            return replace(query, sql="({0} {2}) {1}".format(*parts.groups()))
        return query

    def table(self, depth, outer, before=()):
        if self.chance(0.75):
            return super().table(depth, outer, before)
        source = super().table(depth - 1, outer)
        rows = self.one_of(self.cut, self.cut, self.keys)(source)
        return self.aliased(f"({rows.sql})", rows.columns, rows.size)

    def cut(self, source, rows=None):
        """Some of the rows, by keys that need not be shown. Those that tie are shown alike."""
        shown = self.some(source.columns, 1, 3)
        keys = commas(f"{key}{self.direction()}" for key in [*self.some(source.columns, 0, 2), *shown])
        count, offset = f"LIMIT {rows or self.number(3, 20)}", f"OFFSET {self.number(1, 3)}"
        tail = count if rows else self.one_of(count, offset, offset, f"{count} {offset}")
        return self.listed(shown, f"FROM {source.sql} ORDER BY {keys} {tail}", rows or source.size)

    def keys(self, source):
        """Rows that are unique, until they are joined."""
        shown = self.some(source.columns, 1, 2)
        return self.listed(shown, f"FROM {source.sql} GROUP BY {commas(shown)}", source.size)

    def shape(self, depth, outer, outermost=False, width=None):
        if outermost and self.chance(0.08):
            return self.one_of(self.sorted_sides, self.spelt)()
        query = super().shape(depth, outer, outermost, width)
        if self.chance(0.85) or any(column.type == "last" for column in query.columns):
            return query
        source = self.aliased(f"({query.sql})", query.columns, query.size)
        shown = self.random.choices(source.columns, k=width) if width else source.columns[:1]
        return self.listed(shown, f"FROM {source.sql}", source.size, "DISTINCT ")

    def sorted_sides(self):
        """Groups of a join of two sorted sides, of which one has several batches of rows that tie."""
        sides = []
        for name, rows in [(next(iter(self.tables)), 4), (self.many, MANY_ROWS - 100)]:
            side = self.cut(self.aliased(name, [Expr(*column) for column in COLUMNS.items()], rows), rows)
            sides.append(self.aliased(f"({side.sql})", side.columns, rows))
        small, large = sides
        keys = large.columns + small.columns
        rest = f"FROM {small.sql} JOIN {large.sql} ON {self.link(small.columns, large.columns)}"
        if self.chance(0.3):
            query = self.listed(keys, rest, 1)
            return replace(query, sql=f"SELECT * FROM ({query.sql} ORDER BY {commas(keys)} LIMIT 9000) AS sides")
        return self.listed([*keys, Expr("count(*)", "bigint")], f"{rest} GROUP BY {commas(keys)}", 1)

    def spelt(self):
        """A set operation on values that are not in their shortest form."""
        units = [("1.50::numeric", "1.5::numeric"), ("interval '1 month'", "interval '30 days'")]
        units += [("interval '36 hours'", "interval '1 day 12 hours'")]
        operator, sides = self.one_of("INTERSECT", "EXCEPT"), []
        left, right = self.one_of(*units)
        # An INTERSECT may show the form of either side.
        for unit in (left, right if operator == "EXCEPT" else left):
            source = self.source(0, [])
            value = Expr(f"{self.of_type(source.columns, 'int')} * {unit}", "last")
            sides.append(self.listed([value], f"FROM {self.filtered(source, [], 0)}", source.size))
        operator += self.one_of("", " ALL")
        return Rows(f"{sides[0].sql} {operator} {sides[1].sql}", sides[0].columns, sides[0].size)

    def deletion(self, table):
        """A DELETE, by conditions on its table's key or by the rows of a query."""
        key = [Expr(name, COLUMNS[name]) for name in ("time", "site", "unit")]
        query = self.query(self.one_of(0, 1, 2), [], width=1)
        column = next((column for column in key if column.type == query.columns[0].type), None)
        condition = self.test(key)
        if column:
            chosen = f"{column} {self.one_of('', '', 'NOT ')}IN ({query.sql})"
            condition = self.one_of(chosen, chosen, f"{chosen} AND {condition}")
        definitions = commas(definition for definition, _ in self._ctes)
        if column and self._ctes:
            condition = condition.replace(query.sql, f"WITH RECURSIVE {definitions} {query.sql}")
        sql = f"DELETE FROM {table} WHERE {condition}"
        for mark, value in self.parameters:
            sql = sql.replace(mark, f"({value})")
        return sql


class ShortMaker(RuleMaker):
    """DELETEs with one such shape alone. Within a large condition, a wrong part seldom changes which rows go."""

    def deletion(self, table):
        return self.one_of(self.by_bounds, self.by_offset, self.by_argument)(f"DELETE FROM {table} WHERE")

    def by_bounds(self, delete):
        x = self.one_of(Expr("unit", "int"), Expr("time", "time"), Expr("site", "text"))
        values, bounds = self.random.sample(CONSTANTS[x.type], 2), []
        upwards = self.chance(0.5)
        for value in self.random.choices(values, k=self.one_of(2, 2, 3)):
            hidden = [f"(CASE WHEN 1 IS NULL THEN {x} ELSE {it} END)" for it in (value, value, "NULL")]
            other, is_first = self.one_of(value, *hidden, self.constant(x.type)), self.chance(0.5)
            operator = "<>"[upwards == is_first] + self.one_of("", "=")
            bounds.append(f"{x} {operator} {other}" if is_first else f"{other} {operator} {x}")
        return f"{delete} {' AND '.join(bounds)}"

    def by_offset(self, delete):
        name, shown = self.random.choice(list(self.tables)[:2]), self.one_of("unit", "site")
        keys = commas(f"{key}{self.direction()}" for key in [*self.random.sample(list(COLUMNS), 2), shown])
        rows = f"SELECT {shown} FROM {name} ORDER BY {keys} OFFSET {self.tables[name] - self.one_of(1, 2, 3)}"
        return f"{delete} {shown} {self.one_of('', 'NOT ')}IN ({rows})"

    def by_argument(self, delete):
        if self.chance(0.5):
            column, types, arguments = "unit", ["integer", "bigint", "numeric", "float8"], ["2", "1.5", "2::int8", "'2'"]
            casts = ["", "", "::int", "::numeric"]
        else:
            column, types = "time", ["timestamptz", "timestamp", "date"]
            arguments = [f"{type} '2024-03-31 {self.one_of('00', '01', '23')}:00Z'" for type in types]
            casts = ["", "", "::date", "::timestamp"]
        condition = f"{column} {self.one_of('<', '<=', '=', '>')} $1{self.one_of(*casts)}"
        return f"PREPARE {PREPARED}({self.one_of(*types)}) AS {delete} {condition}; EXECUTE {PREPARED}({self.one_of(*arguments)})"


class RuleTrial(StructureTrial):
    QUERIES = 200
    SHARE_OF_DELETES = 0.1
    deleter = RuleMaker

    def __init__(self, urls, seed):
        super().__init__(urls, seed)
        self.tables = {f"{name}_for_rules": size for name, size in self.tables.items()}
        self.many, self.doomed = f"many_{seed}", f"doomed_{seed}"

    def names(self):
        return [*self.tables, self.many, self.doomed]

    def load(self, random):
        super().load(random)
        self.large = next(iter(self.tables))
        columns = commas(f"{name} {DECLARED[type]}" for name, type in COLUMNS.items())
        copies = f"""SELECT time + copy * interval '1 second', site, unit, n + copy / 20, total, value, note, alarm
            FROM {self.large}, generate_series(0, {MANY_ROWS // self.tables[self.large]}) AS copy"""
        for connection, kind, options in [(self.oracle, "TEMPORARY", ""), (self.clients[0], "", "WITH (shards = 2)")]:
            for name in (self.many, self.doomed):
                connection.execute(f"CREATE {kind} TABLE {name} ({columns}, PRIMARY KEY (time, site, unit)) {options}")
            connection.execute(f"INSERT INTO {self.many} {copies}")

    def try_query(self, number):
        random = Random(f"rules {self.seed} {number}")
        client, zone = random.choice(self.clients), random.choice(ZONES)
        for connection in (self.oracle, client):
            connection.execute(f"SET TimeZone = '{zone}'")
        attempt = self.delete if random.random() < self.SHARE_OF_DELETES else self.ask
        sql, verdicts = attempt(random, client)
        way, verdict = next((it for it in verdicts if it[1].kind == DIFFERENT), verdicts[0])
        verdict.count(self.outcome.counts, "DELETEs" if attempt == self.delete else "queries")
        self.outcome.counts["queries"] += 1
        if verdict.kind == DIFFERENT:
            where = f"seed {self.seed}, rule {number}, in {zone}, with cached plans {way[0]} and stages {way[1]}"
            self.outcome.findings.append(f"{where}: {verdict.detail}\n  {sql}")

    def ask(self, random, client):
        while True:
            sql, parameters, ordered = RuleMaker(random, self.tables, self.many).statement()
            theirs = reply(self.oracle, sql, parameters)
            if not isinstance(theirs, Failure) and (theirs.rows or random.random() < 0.3):
                break
        shown = f"{sql}\n  with: {parameters}"
        if parameters and random.random() < 0.5:
            # Each argument is converted to its parameter's type, and that to an integer.
            types = commas(random.choice(["integer", "bigint", "numeric", "float8"]) for _ in parameters)
            arguments = commas(random.choice(["{}", "{}.0", "'{}'", "{}::int8"]).format(it) for it in parameters)
            name = f"rule_{random.getrandbits(60)}"
            prepare, sql, parameters = f"PREPARE {name}({types}) AS {sql}", f"EXECUTE {name}({arguments})", None
            shown = f"{prepare}; {sql}"
            if isinstance(failure := reply(client, prepare), Failure):
                return shown, [(WAYS[0], judge(failure, theirs))]
        verdicts = []
        for way in WAYS:
            self.choose(client, way)
            verdicts.append((way, judge(reply(client, sql, parameters), theirs, ordered, TOLERANCE)))
        self.outcome.counts["queries that return rows"] += verdicts[0][1].kind == EQUAL and bool(theirs.rows)
        return shown, verdicts

    def delete(self, random, client):
        fill, look = f"INSERT INTO {self.doomed} SELECT * FROM {self.large}", f"SELECT * FROM {self.doomed}"
        named = lambda: sql.replace(PREPARED, f"rule_{uuid4().hex}")
        while True:
            sql = self.deleter(random, self.tables, self.many).deletion(self.doomed)
            self.oracle.execute(f"TRUNCATE {self.doomed}; {fill}")
            if not isinstance(reply(self.oracle, named()), Failure):
                break
        theirs, verdicts = reply(self.oracle, look), []
        for way in WAYS[1:]:
            self.choose(client, way)
            client.execute(fill)
            outcome = reply(client, named())
            ours = outcome if isinstance(outcome, Failure) else reply(client, look)
            verdicts.append((way, judge(ours, theirs, ordered=False)))
        return sql, verdicts

    @staticmethod
    def choose(client, way):
        client.execute("SET trefoil.plan_cache = {}; SET trefoil.distribute = '{}'".format(*way))


class DeleteTrial(RuleTrial):
    QUERIES = 300
    SHARE_OF_DELETES = 1

    def try_query(self, number):
        self.deleter = RuleMaker if number < RuleTrial.QUERIES else ShortMaker
        super().try_query(number)
