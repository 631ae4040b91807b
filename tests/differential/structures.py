"""Random queries that are rich in structure, and have just one right answer in PostgreSQL.

They nest joins, lateral and correlated subqueries, grouping sets, windows, set operations, CTEs and
set-returning functions in one another. Wherever PostgreSQL could choose between rows that tie, the
query sorts by all that it shows. Values are few and small, so that joins match and sums are exact.
"""

from dataclasses import dataclass, replace
from itertools import count

from .sql import Expr, commas

#: What a query can compare a value of each type with.
CONSTANTS = {
    "int": ["0", "1", "2", "3", "5", "(-1)"],
    "bigint": ["0::bigint", "1::bigint", "2::bigint", "4::bigint"],
    "double": ["0.5::float8", "1::float8", "2.25::float8", "'NaN'::float8"],
    "text": ["'a'::text", "'b'::text", "'B'::text", "''::text"],
    "bool": ["true", "false"],
    "time": ["'2024-03-31 01:00Z'::timestamptz", "'2024-03-30 23:00Z'::timestamptz"],
}
DECLARED = {"int": "integer", "bigint": "bigint", "double": "float8", "text": "text", "bool": "boolean"}
DECLARED |= {"time": "timestamptz"}
#: The columns of every table. The first three are its key.
COLUMNS = {"time": "time", "site": "text", "unit": "int", "n": "int", "total": "bigint"}
COLUMNS |= {"value": "double", "note": "text", "alarm": "bool"}
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
#: A source may have this many rows, by a generous estimate, before it is given a LIMIT.
MOST_ROWS = 2000


@dataclass
class Rows:
    """A FROM clause or a query, its columns, and about how many rows it has at most."""

    sql: str
    columns: list
    size: int
    #: For a FROM clause, the names of its tables.
    tables: tuple = ()
    #: For a query, whether its order is certain.
    ordered: bool = False


class Maker:
    """Makes one query. `tables` gives the number of rows in each table, by its name."""

    def __init__(self, random, tables):
        self.random, self.tables = random, tables
        self.parameters, self._ctes, self._names = [], [], count(1)
        self._binds = self.one_of(0, 0, 0, 0.3)

    def statement(self):
        query = self.query(self.one_of(1, 1, 2, 2, 3), [], outermost=True)
        definitions = commas(definition for definition, _ in self._ctes)
        sql = f"WITH RECURSIVE {definitions} {query.sql}" if self._ctes else query.sql
        # A parameter may have been made for a part that was not used.
        used = [(mark, value) for mark, value in self.parameters if mark in sql]
        for number, (mark, _) in enumerate(used, 1):
            sql = sql.replace(mark, f"${number}")
        return sql, [value for _, value in used], query.ordered

    def chance(self, probability):
        return self.random.random() < probability

    def one_of(self, *choices):
        return self.random.choice(choices)

    def some(self, items, least=1, most=3):
        return self.random.sample(items, min(len(items), self.random.randint(least, most)))

    def name(self, letter):
        return f"{letter}{next(self._names)}"

    def number(self, *choices):
        """A small integer, which may be a parameter."""
        value = self.one_of(*choices)
        if not self.chance(self._binds):
            return str(value)
        self.parameters.append((f"\x04{len(self.parameters)}\x04", value))
        return f"{self.parameters[-1][0]}::integer"

    # Expressions. `columns` are those of this SELECT, and `outer` those of the queries around it.

    def of_type(self, columns, *types):
        fitting = [column for column in columns if column.type in types]
        if fitting and self.chance(0.92):
            return self.random.choice(fitting)
        return Expr(self.one_of(*CONSTANTS[types[0]], f"NULL::{DECLARED[types[0]]}"), types[0])

    def scalar(self, columns):
        x = self.random.choice(columns)
        if self.chance(0.75):
            return x
        y = self.of_type(columns, x.type)
        own = {
            "int": [f"({x} + {self.number(1, 2)})", f"({x} % 2)", f"({x} - {y})"],
            "bigint": [f"({x} % 3)", f"({x} + {y})"],
            "double": [f"({x} + {y})"],
            "text": [f"({x} || {y})"],
            "bool": [f"(NOT {x})", f"({x} OR {y})"],
            "time": [f"date_trunc('day', {x})", f"({x} + interval '1 day')"],
        }
        any = [f"coalesce({x}, {y})", f"(CASE WHEN {self.test(columns)} THEN {x} END)"]
        return Expr(self.one_of(*own[x.type], *any), x.type)

    def test(self, columns, others=None):
        x = self.random.choice(columns)
        y = self.of_type(others or self.one_of(columns, [], []), x.type)
        return self.one_of(
            *[f"({x} {self.random.choice(COMPARISONS)} {y})"] * 6,
            f"({x} IS {self.one_of('', 'NOT ')}NULL)",
            f"({x} IS {self.one_of('', 'NOT ')}DISTINCT FROM {y})",
        )

    def link(self, columns, others):
        """A condition between two sets of columns, most often that two of them are equal."""
        pairs = [(x, y) for x in columns for y in others if x.type == y.type]
        if not pairs or self.chance(0.25):
            return self.test(columns, others)
        return "({} = {})".format(*self.random.sample(self.random.choice(pairs), 2))

    def condition(self, columns, outer, depth):
        if depth > 0 and self.chance(0.45):
            first = self.subquery_test(columns, outer, depth)
        else:
            first = self.link(columns, outer) if outer and self.chance(0.8) else self.test(columns)
        if self.chance(0.75):
            return first
        second = self.condition(columns, outer, depth - 1)
        return f"{self.one_of('', '', 'NOT ')}({first} {self.one_of('AND', 'OR')} {second})"

    def visible(self, columns, outer):
        """What a subquery may use from around it."""
        return self.one_of([], columns, columns, columns + outer)

    def subquery_test(self, columns, outer, depth):
        query = self.query(depth - 1, self.visible(columns, outer), width=self.one_of(1, 1, 1, 2))
        negated = self.one_of("", "NOT ")
        left = [self.of_type(columns, column.type) for column in query.columns]
        forms = [f"({negated}EXISTS ({query.sql}))", f"(({commas(left)}) {negated}IN ({query.sql}))"]
        if len(left) == 1:
            quantifier = f"{self.random.choice(COMPARISONS)} {self.one_of('ANY', 'ALL')}"
            forms.append(f"({left[0]} {quantifier} ({query.sql}))")
        if self.chance(0.25):
            return self.test([self.subquery_value(columns, outer, depth)], columns)
        return self.one_of(*forms)

    def subquery_value(self, columns, outer, depth):
        outer = self.visible(columns, outer)
        if self.chance(0.5):
            query = self.limited(self.shape(depth - 1, outer, width=1), 1)
            return Expr(f"({query.sql})", query.columns[0].type)
        source = self.source(depth - 1, outer)
        call = self.aggregate(source.columns)
        having = f" HAVING count(*) > {self.one_of(0, 1)}" * self.chance(0.1)
        return Expr(f"(SELECT {call} FROM {self.filtered(source, outer, depth - 1)}{having})", call.type)

    def item(self, columns, outer, depth):
        if depth > 0 and self.chance(0.15):
            return self.subquery_value(columns, outer, depth)
        if depth > 0 and self.chance(0.1):
            return Expr(self.subquery_test(columns, outer, depth), "bool")
        return self.scalar(columns + outer if self.chance(0.2) else columns)

    def direction(self):
        return self.one_of("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")

    def aggregate(self, columns, over="", outermost=False, tables=()):
        """Its argument always has a column of `columns`, or it would belong to an outer query."""
        x = self.random.choice(columns)
        x = self.one_of(x, x, Expr(f"coalesce({x}, {self.of_type(columns, x.type)})", x.type))
        distinct = "DISTINCT " * (not over and self.chance(0.15))
        tail = f" FILTER (WHERE {self.test(columns)})" * self.chance(0.15) + over
        order = f"{x}{self.direction()}"
        order = order if distinct else commas([*self.some(columns, 0, 1), order])
        calls = [(f"count(*){tail}", "bigint"), (f"count({distinct}{x}){tail}", "bigint")]
        calls += [(f"count({table}.*){tail}", "bigint") for table in self.some(tables, 0, 1)]
        if x.type == "bool":
            calls += [(f"{self.one_of('bool_and', 'bool_or', 'every')}({x}){tail}", "bool")] * 3
        else:
            calls += [(f"{self.one_of('min', 'max')}({x}){tail}", x.type)] * 2
        if x.type in ("int", "double"):
            calls += [(f"sum({distinct}{x}){tail}", "double" if x.type == "double" else "bigint")] * 3
        if x.type == "bigint":
            calls += [(f"(sum({distinct}{x}){tail})::bigint", "bigint")] * 2
        if not over:
            within = f"WITHIN GROUP (ORDER BY {x}{self.one_of('', ' DESC')}){tail}"
            calls += [(f"{self.one_of('mode()', 'percentile_disc(0.25)')} {within}", x.type)]
            calls += [(f"string_agg({distinct}{x}, ',' ORDER BY {order}){tail}", "text")] * (x.type == "text")
        # These are rounded in other ways than PostgreSQL's, or are of types that go no further.
        if outermost and not over:
            calls += [(f"array_agg({distinct}{x} ORDER BY {order}){tail}", "last")]
            calls += [(f"count(DISTINCT ({x}, {self.random.choice(columns)})){tail}", "bigint")]
        if outermost and x.type in ("int", "bigint", "double"):
            name = self.one_of("sum", "avg", "avg", "stddev", "var_pop")
            calls += [(f"{name}({distinct}{x}){tail}", "last")] * 2
        return Expr(*self.one_of(*calls))

    def window(self, columns, definitions, outermost):
        """A call over a window. If that is named, it is added to `definitions`."""
        partition = self.some(columns, 0, 2)
        keys = self.some(columns, 0, 2)
        x, offset = self.scalar(columns), self.one_of(0, 1, 1, 2)
        starts = ["UNBOUNDED PRECEDING", f"{offset} PRECEDING", "CURRENT ROW"]
        ends = ["UNBOUNDED FOLLOWING", f"{offset} FOLLOWING", "CURRENT ROW"]
        bounds = self.one_of(
            *[(self.one_of(*starts), self.one_of(*ends))] * 4,
            ("3 PRECEDING", "1 PRECEDING"),
            ("1 FOLLOWING", "2 FOLLOWING"),
        )
        between = "BETWEEN {} AND {}".format(*bounds)
        frames, counts_rows = [""], self.chance(0.55)
        if counts_rows:
            keys += [column for column in columns if column not in keys]
            frames += [f"ROWS {between}"] * 3
        elif keys:
            frames += [f"GROUPS {between}", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"]
        if len(keys) == 1 and not counts_rows and keys[0].type in ("int", "bigint", "double"):
            frames += [f"RANGE {between}"] * 3
        if len(keys) == 1 and not counts_rows and keys[0].type == "time":
            frames += [f"RANGE interval '{self.one_of('1 hour', '1 day')}' PRECEDING"] * 3
        clauses = [
            f"PARTITION BY {commas(partition)}" * bool(partition),
            f"ORDER BY {commas(f'{key}{self.direction()}' for key in keys)}" * bool(keys),
            self.one_of(*frames),
        ]
        # Each named window has the first clauses, and may build on another.
        for _ in range(self.one_of(0, 0, 1, 2)):
            name, taken = self.name("w"), self.one_of(1, 2)
            taken = min(taken, len(clauses) - 1)
            definitions.append(f"{name} AS ({' '.join(clauses[:taken])})")
            clauses = [name, *clauses[taken:]]
        over = f" OVER ({' '.join(clauses)})"
        if self.chance(0.2):
            over = f" OVER {(name := self.name('w'))}"
            definitions.append(f"{name} AS ({' '.join(clauses)})")

        if self.chance(0.45):
            return self.aggregate(columns, over, outermost)
        calls = [("rank()", "bigint"), ("dense_rank()", "bigint")]
        calls += [("percent_rank()", "last"), ("cume_dist()", "last")] * outermost
        if counts_rows:
            shift, by = self.one_of("lag", "lead"), self.number(0, 1, 2, -1)
            calls = [("row_number()", "bigint"), (f"ntile({self.number(1, 3)})", "int")]
            calls += [(f"{shift}({x})", x.type), (f"{shift}({x}, {by})", x.type)]
            calls += [(f"{shift}({x}, {by}, {self.of_type(columns, x.type)})", x.type)]
            calls += [(f"{self.one_of('first', 'last')}_value({x})", x.type), (f"nth_value({x}, 2)", x.type)]
            calls += [(f"string_agg({x}, ',')", "text")] * (x.type == "text")
        call, type = self.one_of(*calls)
        return Expr(call + over, type)

    # What follows FROM

    def aliased(self, sql, columns, size):
        """`columns` have bare names."""
        alias = self.name("t")
        columns = [replace(column, sql=f"{alias}.{column}") for column in columns]
        return Rows(f"{sql} AS {alias}", columns, size, (alias,))

    def renamed(self, sql, types, size):
        columns = [Expr(self.name("c"), type) for type in types]
        rows = self.aliased(sql, columns, size)
        return replace(rows, sql=f"{rows.sql}({commas(columns)})")

    def table(self, depth, outer, before=()):
        """One item. It is lateral if it uses the columns `before` it."""
        visible = [*before, *outer] if self.chance(0.5) else outer
        lateral = "LATERAL " * (visible is not outer and bool(before))
        if depth > 0 and self.chance(0.5):
            query = self.query(depth - 1, visible)
            return self.aliased(f"{lateral}({query.sql})", query.columns, query.size)
        match self.random.randrange(14):
            case 0:
                types = self.random.choices(list(CONSTANTS), k=self.one_of(1, 2))
                rows = [commas(self.of_type(visible, type) for type in types) for _ in range(3)]
                return self.renamed(f"{lateral}(VALUES {commas(f'({row})' for row in rows)})", types, 3)
            case 1:
                ends = f"{self.number(0, 1)}, {self.one_of(self.number(2, 3), self.of_type(visible, 'int').sql + ' % 4')}"
                return self.function(f"generate_series({ends})", "int")
            case 2:
                type = self.random.choice(list(CONSTANTS))
                return self.function(f"unnest(ARRAY[{commas(self.of_type(visible, type) for _ in 'abc')}])", type)
            case 3 | 4 if self._ctes and self.chance(0.6):
                _, cte = self.random.choice(self._ctes)
                return self.aliased(cte.sql, cte.columns, cte.size)
            case 3 if depth > 0:
                return self.cte(self.query(depth - 1, []))
            case 4 if depth > 0:
                return self.cte(None)
        name = self.random.choices(list(self.tables), [8, 10, 1])[0]
        return self.aliased(name, [Expr(*column) for column in COLUMNS.items()], self.tables[name])

    def function(self, call, type):
        if self.chance(0.3):
            return self.renamed(f"{call} WITH ORDINALITY", [type, "bigint"], 4)
        alias = self.name("f")
        return Rows(f"{call} AS {alias}", [Expr(alias, type)], 4)

    def cte(self, query):
        """A CTE of a query, or else a recursive one."""
        name = self.name("cte")
        if query is None:
            table, all = list(self.tables)[1], self.one_of("", " ALL")
            step = self.one_of(
                f"SELECT level + 1, x FROM {name} WHERE level < 3",
                f"SELECT level + 1, r.n FROM {name} JOIN {table} AS r ON r.unit = x WHERE level < 2",
            )
            sql = f"SELECT 0 AS level, n AS x FROM {table} UNION{all} {step}"
            query = Rows(sql, [Expr("level", "int"), Expr("x", "int")], 100)
        self._ctes.append((f"{name} AS ({query.sql})", replace(query, sql=name)))
        return self.aliased(name, query.columns, query.size)

    def source(self, depth, outer):
        left = self.table(depth, outer)
        while left.size < 150 and self.chance(0.3):
            kind = self.one_of("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "CROSS JOIN")
            right = self.table(depth, outer, () if kind[0] in "RF" else left.columns)
            columns, tables = left.columns + right.columns, left.tables + right.tables
            names = [[column.sql.split(".")[-1] for column in side.columns] for side in (left, right)]
            shared = [name for name in COLUMNS if names[0].count(name) == names[1].count(name) == 1]
            if kind == "CROSS JOIN":
                how = ""
            elif shared and self.chance(0.3):
                using = self.some(shared, 1, 2)
                how = f" USING ({commas(using)})"
                # A bare name means the merged column, so there must be no later table that has it.
                merged = [Expr(name, COLUMNS[name]) for name in using] * (depth == 0 and not outer)
                return Rows(f"{left.sql} {kind} {right.sql}{how}", columns + merged, left.size * right.size, tables)
            else:
                how = f" ON {self.link(left.columns, right.columns)}"
                how += f" AND {self.condition(self.one_of(left, right).columns, outer, depth - 1)}" * self.chance(0.3)
            size = (left.size + 1) * (right.size + 1)
            left = Rows(f"{left.sql} {kind} {right.sql}{how}", columns, size, tables)
        return left

    def filtered(self, source, outer, depth):
        if not self.chance(0.9 if outer else 0.55):
            return source.sql
        return f"{source.sql} WHERE {self.condition(source.columns, outer, depth if source.size < 300 else 0)}"

    # Whole queries

    def query(self, depth, outer, outermost=False, width=None):
        query = self.shape(depth, outer, outermost, width)
        if any(column.type == "last" for column in query.columns):
            return query
        if query.size > MOST_ROWS // (1 if outermost else 20) or self.chance(0.15):
            return self.limited(query, self.one_of(1, 2, 5, 20))
        return self.sorted(query) if self.chance(0.4 if outermost else 0.1) else query

    def sorted(self, query):
        places = self.random.sample(range(len(query.columns)), len(query.columns))
        keys = [f"{self.one_of(place + 1, query.columns[place])}{self.direction()}" for place in places]
        return replace(query, sql=f"{query.sql} ORDER BY {commas(keys)}", ordered=True)

    def limited(self, query, rows):
        query, offset = self.sorted(query), self.one_of("", "", f" OFFSET {self.number(0, 1, 3)}")
        forms = [f" LIMIT {self.number(rows)}{offset}"] * 3 + [f"{offset} FETCH FIRST {rows} ROWS ONLY"]
        forms += [f"{offset} FETCH FIRST {rows} ROWS WITH TIES"] * (rows > 1)
        return replace(query, sql=query.sql + self.one_of(*forms), size=rows)

    def shape(self, depth, outer, outermost=False, width=None):
        shapes = [self.plain] * 5 + [self.grouped] * 4 + [self.windowed] * 3
        shapes += [self.combined, self.distinct_on, self.in_order]
        return self.one_of(*shapes)(depth, outer, outermost, width or self.random.randint(1, 4))

    def listed(self, exprs, rest, size, head=""):
        columns = [Expr(self.name("c"), expr.type) for expr in exprs]
        items = commas(f"{expr} AS {column}" for expr, column in zip(exprs, columns))
        return Rows(f"SELECT {head}{items} {rest}", columns, size)

    def plain(self, depth, outer, _outermost, width):
        source = self.source(depth, outer)
        items = [self.item(source.columns, outer, depth if source.size < 300 else 0) for _ in range(width)]
        if self.chance(0.04):
            items[0] = Expr(f"generate_series(1, {self.of_type(source.columns, 'int')} % 3)", "int")
        rest = f"FROM {self.filtered(source, outer, depth)}"
        return self.listed(items, rest, source.size, "DISTINCT " * self.chance(0.15))

    def grouped(self, depth, outer, outermost, width):
        source = self.source(depth, outer)
        keys = list(dict.fromkeys(self.scalar([column]) for column in self.some(source.columns, 0, 3)))
        grouping, size = commas(keys), source.size if keys else 1
        calls = [self.aggregate(source.columns, "", outermost, source.tables) for _ in range(width)]
        if keys and self.chance(0.25):
            sets = commas(f"({commas(self.some(keys, 0, 2))})" for _ in range(2))
            forms = [f"ROLLUP ({grouping})", f"CUBE ({grouping})", f"GROUPING SETS (({grouping}), {sets})"]
            grouping, size = self.one_of(*forms, f"{keys[0]}, ROLLUP ({grouping})"), size * 4
            calls.append(Expr(f"grouping({commas(self.some(keys))})", "int"))
        exact = keys + [call for call in calls if call.type != "last"]
        # A subquery can use only those keys that are plain columns.
        plain_keys, items = [key for key in keys if key in source.columns], keys + calls
        if exact and self.chance(0.2):
            items.append(self.aggregate(exact, " OVER ()", outermost))
        if plain_keys and depth > 0 and self.chance(0.2):
            items.append(self.subquery_value(plain_keys, outer, depth))
        rest = f"FROM {self.filtered(source, outer, depth)}" + f" GROUP BY {grouping}" * bool(keys)
        if exact and self.chance(0.2):
            rest += f" HAVING {self.test(exact)}"
        items = self.random.sample(items, width)
        return self.listed(items, rest, size)

    def windowed(self, depth, outer, outermost, width):
        # Rows that are identical can be paired with the results of two windows in several right ways.
        source = self.source(depth, outer)
        columns = self.some(source.columns, 1, 4)
        rows = self.listed(columns, f"FROM {self.filtered(source, outer, depth)}", source.size, "DISTINCT ")
        source, definitions = self.aliased(f"({rows.sql})", rows.columns, rows.size), []
        calls = [self.window(source.columns, definitions, outermost) for _ in range(self.one_of(1, 1, 2))]
        items = (calls + self.random.choices(source.columns, k=width))[:width]
        named = f" WINDOW {commas(definitions)}" * bool(definitions)
        return self.listed(items, f"FROM {source.sql}{named}", source.size)

    def in_order(self, depth, outer, _outermost, width):
        """What has no order of its own takes that of a sorted subquery."""
        query = self.sorted(self.plain(depth, outer, False, self.one_of(1, 2, 3)))
        source = self.aliased(f"({query.sql})", query.columns, query.size)
        x = self.random.choice(source.columns)
        if self.chance(0.3):
            listed = Expr(f"string_agg(({x} IS NULL)::integer::text || {self.of_type(source.columns, 'text')}, ',')", "text")
            return self.listed([listed] + [Expr("count(*)", "bigint")] * (width - 1), f"FROM {source.sql}", 1)
        calls = [Expr("row_number() OVER ()", "bigint"), Expr(f"lag({x}) OVER ()", x.type)]
        calls += [Expr(f"first_value({x}) OVER ()", x.type), Expr(f"count({x}) OVER (ROWS 1 PRECEDING)", "bigint")]
        items = [self.one_of(*calls), *self.random.choices(source.columns, k=width - 1)]
        return self.listed(items, f"FROM {source.sql}", source.size)

    def distinct_on(self, depth, outer, _outermost, width):
        source = self.source(depth, outer)
        on, shown = self.some(source.columns, 1, 2), self.random.choices(source.columns, k=width)
        keys = commas(f"{key}{self.direction()}" for key in [*on, *self.some(source.columns, 0, 1), *shown])
        rest = f"FROM {self.filtered(source, outer, depth)} ORDER BY {keys}"
        query = self.listed(shown, rest, source.size, f"DISTINCT ON ({commas(on)}) ")
        source = self.aliased(f"({query.sql})", query.columns, query.size)
        return self.listed(source.columns, f"FROM {source.sql}", source.size)

    def combined(self, depth, outer, _outermost, width):
        left = self.query(max(depth - 1, 0), outer, width=width)
        source = self.source(max(depth - 1, 0), outer)
        items = [self.of_type(source.columns, column.type) for column in left.columns]
        right = self.listed(items, f"FROM {self.filtered(source, outer, 0)}", source.size)
        operator = self.one_of("UNION", "INTERSECT", "EXCEPT") + self.one_of("", " ALL")
        return Rows(f"({left.sql}) {operator} {right.sql}", left.columns, left.size + right.size)
