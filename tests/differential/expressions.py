"""Random scalar expressions, held against PostgreSQL's answers.

Trefoil lists the signatures of its functions, operators and casts, and calls are made up from that
list. So a new one is tried without a change here, and one that never gets an answer is noticed.
Operands are literals, columns, parameters or further calls.
"""

import contextlib
import re
from collections import defaultdict
from dataclasses import dataclass
from random import Random

import psycopg

from harness import postgres

from . import operands
from .operands import VALUES, ZONES
from .sql import commas, quoted
from .table import LAYOUTS
from .trial import Outcome
from .verdict import BOTH_FAIL, DIFFERENT, EQUAL, ONLY_POSTGRES_FAILS, Verdict, judge, reply

ROWS = 40
#: The types that a table can hold. Columns of the others hold text, and are cast.
STORED = ["bool", "int2", "int4", "int8", "float4", "float8", "text"]
TYPES = [type for type in VALUES if type != "decimal"]
ELEMENTS = [type for type in TYPES if type != "varchar"]
NUMBERS = ["int2", "int4", "int8", "numeric", "float4", "float8"]
COMPARISONS = ["=", "<>", "<", "<=", ">", ">="]
#: The first has no one answer, and the second only refuses. Each has a test of its own.
UNCOMPARED = {"random", "ascii_only"}

MODIFIED = {
    "numeric": ["numeric(5, 2)", "numeric(10)", "numeric(3, -1)", "decimal(38, 10)"],
    "varchar": ["varchar(3)"],
    "time": ["time(0)", "time(2)"],
    "timestamp": ["timestamp(0)", "timestamp(3) without time zone"],
    "timestamptz": ["timestamptz(0)", "timestamp(1) with time zone"],
    "interval": ["interval(0)", "interval day", "interval year to month", "interval hour to minute"],
}


@dataclass(frozen=True)
class Signature:
    text: str
    name: str
    parameters: tuple
    is_variadic: bool
    result: str

    @classmethod
    def parse(cls, text):
        name, parameters, more, result = re.fullmatch(r"(.+?)\((.*?)(\.\.\.)?\) (.+)", text).groups()
        return cls(text, name, tuple(filter(None, parameters.split(", "))), bool(more), result)

    @property
    def is_cast(self):
        return self.name.removesuffix("_array") in VALUES


def signatures(connection):
    rows = connection.execute("SELECT unnest(trefoil_functions())")
    return [it for (text,) in rows if (it := Signature.parse(text)).name not in UNCOMPARED]


class Maker:
    """One expression. `variety` is how much its operands may be other than typed literals."""

    def __init__(self, random, by_result, variety):
        self.random, self.by_result, self.variety = random, by_result, variety
        self.parameters = []
        #: The operands that are calls themselves.
        self.parts = []
        self.uses_columns = variety > 0 and random.random() < 0.6

    def chance(self, probability):
        return self.random.random() < probability

    def one_of(self, *choices):
        return self.random.choice(choices)

    def operand(self, type, depth, values=None):
        if values is None and depth > 0 and "decimal" not in type and self.chance(0.6):
            calls = self.by_result[type]
            if calls and self.chance(0.75):
                self.parts.append(self.call(self.random.choice(calls), depth - 1))
            else:
                self.parts.append(self.construct(type, depth - 1))
            return f"({self.parts[-1]})"
        if type.endswith("[]"):
            return self.array(type[:-2])
        if type == "decimal":
            return f"({self.random.choice(VALUES[type])})"
        if values is None and self.uses_columns and self.chance(0.6):
            return f"c_{type}" if type in STORED else f"(c_{type}::{type})"
        text = self.random.choice(values or VALUES[type])
        if self.chance(0.03):
            return f"(NULL::{type})"
        if self.chance(0.15 * self.variety):
            self.parameters.append(text)
            return f"(${len(self.parameters)}{self.one_of(f'::{type}', f'::{type}', '')})"
        if self.chance(0.2 * self.variety):
            return quoted(text)
        return f"({text})" if type == "int4" else f"({quoted(text)}::{type})"

    def array(self, element):
        count = self.random.randint(0, 4)
        if element == "decimal" or (count and self.chance(0.5)):
            return f"(ARRAY[{commas(self.operand(element, 0) for _ in range(count or 1))}])"
        items = [self.random.choice(VALUES[element]) for _ in range(count)]
        items = ['"' + item.replace("\\", "\\\\") + '"' if self.chance(0.9) else "NULL" for item in items]
        return f"({quoted('{' + ','.join(items) + '}')}::{element}[])"

    def kin(self, type):
        """The type, or sometimes another that converts to it."""
        lesser = NUMBERS[: NUMBERS.index(type)] if type in NUMBERS else []
        lesser += {"timestamptz": ["date", "timestamp"], "timestamp": ["date"], "text": ["varchar"]}.get(type, [])
        lesser += ["decimal"] * (type in ("numeric", "float8"))
        return self.random.choice(lesser) if lesser and self.chance(0.3 * self.variety) else type

    def special_values(self, signature):
        """For each position, the values that make sense there, or None for any."""
        name, types = signature.name, signature.parameters
        match name, types:
            # PostgreSQL's own arithmetic for `V` overflows on large integers.
            case "to_char", ("int4" | "int8", _):
                return [None, [it for it in operands.NUMBER_PICTURES if "V" not in it]]
            case "to_char", _:
                return [None, operands.NUMBER_PICTURES if types[0] in NUMBERS else operands.TIME_PICTURES]
            case ("to_date" | "to_timestamp"), (_, _):
                return [[it] for it in self.random.choice(operands.WRITTEN_TIMES)]
            case "to_number", _:
                return [[it] for it in self.random.choice(operands.WRITTEN_NUMBERS)]
            case "timezone", (_, _):
                return [operands.ZONE_NAMES if types[0] == "text" else ["2 hours", "-05:30", "1 day"]]
            case "substring", ("text", "text", *escape):
                return [None, operands.SIMILARS, ["\\"]] if escape else [None, operands.REGEXES]
            case "regexp_replace", (_, _, _, *rest):
                options = [["", "g", "gi"] if type == "text" else operands.SMALL[:4] for type in rest]
                return [None, operands.REGEXES, ["", "-", "<\\1\\&>"], *options]
        return operands.ARGUMENTS.get(name, [])

    def call(self, signature, depth):
        name, element = signature.name, self.random.choice(ELEMENTS)
        types = [*signature.parameters, *signature.parameters[-1:] * self.random.randint(0, 2 * signature.is_variadic)]
        types = [self.random.choice(TYPES) if type == "any" else type.replace("T", element) for type in types]
        if signature.is_cast and signature.parameters == ("any",):
            return self.cast(signature.result, depth)
        if name == "width_bucket" and len(types) == 2:
            return f"width_bucket({self.operand('int4', depth)}, ARRAY[-1, 2, 2, 31])"
        special = self.special_values(signature) + [None] * len(types)
        a = [
            self.operand(type if values else self.kin(type), depth, values)
            for type, values in zip(types, special)
        ]
        match name:
            case _ if signature.is_cast:
                return f"{a[0]}::{signature.result}"
            case "~~" | "~~*" | "!~~" | "!~~*" if self.chance(0.8):
                return f"{a[0]} {'NOT ' * name.startswith('!')}{'I' * name.endswith('*')}LIKE {a[1]}"
            case _ if not name[0].isalpha():
                return f"{a[0]} {name} {a[1]}" if len(a) == 2 else f"{name} {a[0]}"
            case "extract":
                return f"extract({self.random.choice(operands.FIELDS)} from {a[1]})" if "$" not in a[0] else f'"extract"({commas(a)})'
            case "timezone" if len(a) == 1:
                return f"{a[0]} AT LOCAL"
            case "timezone" if self.chance(0.7):
                return f"{a[1]} AT TIME ZONE {a[0]}"
            case "position":
                return f"position({a[1]} in {a[0]})"
            case "overlay":
                return f"overlay({a[0]} placing {a[1]} from {' for '.join(a[2:])})"
            case "overlaps":
                return f"({a[0]}, {a[1]}) OVERLAPS ({a[2]}, {a[3]})"
            case "array":
                return f"ARRAY[{commas(a)}]"
            case "subscript":
                return f"{a[0]}[{':'.join(a[1:])}]"
            case "first_present":
                return f"coalesce({commas(a)})"
            case "compare":
                return f"{a[0]} {self.random.choice(COMPARISONS)} {a[1]}"
            case "compare_with_nulls":
                return f"{a[0]} IS {self.one_of('', 'NOT ')}DISTINCT FROM {a[1]}"
            case "any" | "all":
                operators = COMPARISONS + ["=", "<>"] * 2 + ["LIKE", "~"] * (element == "text")
                return self.keeping(a[2], f"{a[0]} {self.random.choice(operators)} {name}({a[1]})")
            case "as_char":
                return f'CAST({a[0]} AS "char")::text'
            case "as_name":
                return f"CAST({a[0]} AS name)::text"
            case "as_names":
                return f"CAST({self.operand('text', 0)} AS name) = ANY ('{{a,NULL}}') OR {a[0]} IS NULL"
            case "as_regtype":
                return f"pg_typeof({a[0]} || '')::text"
            case "as_timestamp" | "as_timestamptz":
                return f"{a[0]} {self.random.choice(COMPARISONS)} {self.operand(name[3:], 0)}"
            case "modified":
                return self.keeping(commas(a[1:]), f"CAST({a[0]} AS {self.random.choice(MODIFIED[types[0]])})")
            case "like_escape":
                return f"{self.operand('text', 0)} LIKE {a[0]} ESCAPE {quoted(self.one_of('a', '', '%'))}" if "$" not in a[1] else f"like_escape({commas(a)}) <> ''"
            case "similar_to_escape":
                pattern = quoted(self.random.choice(operands.SIMILARS))
                return self.keeping(a[1], f"{a[0]} {self.one_of('', 'NOT ')}SIMILAR TO {pattern}")
        return f"{name}({commas(a)})"

    def keeping(self, unused, sql):
        """Forgets the parameters of the last operands, which the syntax has no place for."""
        del self.parameters[len(self.parameters) - unused.count("$") :]
        return sql

    def cast(self, to, depth):
        element = to.removesuffix("[]")
        times = ["date", "time", "timestamp", "timestamptz", "interval"]
        family = next((it for it in (NUMBERS + ["bool", "oid"], times) if element in it), TYPES)
        family = [] if element == "bytea" else family
        if self.chance(0.25):
            return f"{self.operand(to, depth)}::text::{to}"
        source = self.random.choice(family + ["text"]) + "[]" * (element != to)
        return f"CAST({self.operand(source, depth)} AS {to})"

    def construct(self, type, depth):
        """An expression of a type, in one of the forms that are not calls."""
        same = lambda of=type: self.operand(self.kin(of), depth)  # noqa: E731
        test = lambda: self.operand("bool", depth)  # noqa: E731
        other, negated = self.random.choice(ELEMENTS), self.one_of("", "NOT ")
        forms = [
            lambda: f"CASE WHEN {test()} THEN {same()} WHEN {test()} THEN {same()} END",
            lambda: f"CASE {same(other)} WHEN {same(other)} THEN {same()} ELSE {same()} END",
            lambda: f"coalesce({same()}, {same()}, {same()})",
            lambda: f"nullif({same()}, {same()})",
        ]
        if type in ("timestamp", "timestamptz"):
            width = lambda: self.operand("interval", 0, ["1 day", "90 minutes", "1.5 s", "1 week"])  # noqa: E731
            origin = lambda: f"{quoted(self.random.choice(VALUES['timestamp']))}::{type}"  # noqa: E731
            forms.append(lambda: f"date_bin({width()}, {self.operand(type, depth)}, {origin()})")
        if type == "bool":
            row = lambda: f"({same(other)}, {same('int4')})"  # noqa: E731
            forms += [
                lambda: f"{same(other)} {negated}IN ({commas(same(other) for _ in range(self.one_of(1, 2, 5)))})",
                lambda: f"{same(other)} {negated}BETWEEN {self.one_of('', 'SYMMETRIC ')}{same(other)} AND {same(other)}",
                lambda: f"{same(other)} IS {negated}DISTINCT FROM {same(other)} {self.one_of('AND', 'OR')} {test()}",
                lambda: f"{test()} IS {negated}{self.one_of('TRUE', 'FALSE', 'UNKNOWN', 'NULL')}",
                lambda: f"{negated}{test()} AND {test()} OR {test()}",
                lambda: f"{row()} {self.random.choice(COMPARISONS)} {row()}",
                lambda: f"{row()} {negated}IN ({row()}, {row()})",
            ] * 2
        return self.random.choice(forms)()


class ExpressionTrial:
    QUERIES = 5000

    def __init__(self, urls, seed):
        self.urls, self.seed, self.outcome = urls, seed, Outcome()
        self.table = f"operands_{seed}"
        #: The signatures for which both have given the same answer, and one that is not null.
        self.confirmed = set()

    @contextlib.contextmanager
    def begun(self):
        with contextlib.ExitStack() as stack:
            self.clients = [stack.enter_context(psycopg.connect(url, autocommit=True)) for url in self.urls]
            self.oracle = stack.enter_context(postgres.shared().connect())
            self.signatures = signatures(self.clients[0])
            self.by_result = defaultdict(list)
            for signature in self.signatures:
                is_inexact = signature.name in ("like_escape", "similar_to_escape") or "decimal" in signature.text
                self.by_result[signature.result] += [signature] * (not is_inexact)
            self.load(Random(self.seed))
            yield self
            self.clients[0].execute(f"DROP TABLE {self.table}")

    def run(self):
        with self.begun():
            for number in range(self.QUERIES):
                self.try_query(number, self.signatures[number % len(self.signatures)], number // len(self.signatures) % 3)
        return self.outcome

    def load(self, random):
        columns = commas(f"c_{type} {type if type in STORED else 'text'}" for type in TYPES)
        definition = f"TABLE {self.table} (time timestamptz, k int, {columns}, PRIMARY KEY (time, k))"
        layouts = commas(map("{} ({})".format, LAYOUTS, ("time", "k", "k, time")))
        self.oracle.execute(f"CREATE TEMPORARY {definition}")
        self.clients[0].execute(f"CREATE {definition} WITH (layouts = '{layouts}', shards = 2)")
        value = lambda type: None if random.random() < 0.1 else random.choice(VALUES[type])  # noqa: E731
        rows = [("2024-03-31 00:00Z", k, *map(value, TYPES)) for k in range(ROWS)]
        for connection in (self.oracle, self.clients[0]):
            with connection.cursor().copy(f"COPY {self.table} FROM STDIN") as stream:
                for row in rows:
                    stream.write_row(row)

    def statement(self, maker, signature, level):
        """At level 0 the operands are typed literals, at 1 they vary, and at 2 they are calls too."""
        random = maker.random
        if level == 2 and random.random() < 0.3:
            expr = maker.construct(random.choice(ELEMENTS + ["bool"] * 10), 1)
        else:
            expr = maker.call(signature, depth=random.randint(1, 2) if level == 2 else 0)
        if "c_" not in expr:
            return f"SELECT {expr} AS x"
        first = random.randrange(ROWS)
        rows = f"FROM {self.table} WHERE k BETWEEN {first} AND {first + random.choice([0, 2, 5, ROWS])}"
        sql = random.choice(
            [f"SELECT k, {expr} AS x {rows} ORDER BY k"] * 4
            + [f"SELECT k {rows} ORDER BY {expr}, k"]
            + [f"SELECT min(k) AS first, count(*) {rows} GROUP BY {expr} ORDER BY 1"]
        )
        return sql

    def has_failing_part(self, maker, sqlstate):
        """SQL leaves open whether an operand that is not needed is computed, and so whether it fails."""
        for part in maker.parts:
            part = re.sub(r"\$(\d+)", lambda found: quoted(maker.parameters[int(found[1]) - 1]), part)
            if getattr(reply(self.oracle, f"SELECT {part} FROM {self.table}"), "sqlstate", None) == sqlstate:
                return True
        return False

    def try_query(self, number, signature, level):
        random, counts = Random(f"{self.seed} {number}"), self.outcome.counts
        maker = Maker(random, self.by_result, variety=min(level, 1))
        sql, parameters = self.statement(maker, signature, level), maker.parameters
        zone, client = random.choice(ZONES), random.choice(self.clients)
        staged = "on" if random.random() < 0.05 else "auto"
        self.oracle.execute(f"SET TimeZone = '{zone}'")
        client.execute(
            f"SET TimeZone = '{zone}'; SET trefoil.layout = {random.choice(LAYOUTS)}; SET trefoil.distribute = '{staged}'"
        )
        order = random.choice(["MDY", "MDY", "DMY", "YMD"])
        for connection in (client, self.oracle):
            connection.execute(f"SET DateStyle = {order}")
        ours, theirs = reply(client, sql, parameters), reply(self.oracle, sql, parameters)
        verdict = judge(ours, theirs)
        if verdict.kind == EQUAL and ours.types != theirs.types and "extract" not in sql:
            verdict = Verdict(DIFFERENT, "a double stands for a numeric")
        if verdict.kind == DIFFERENT and getattr(ours, "sqlstate", "").startswith("22"):
            if self.has_failing_part(maker, ours.sqlstate):
                verdict = Verdict("an error in an operand that PostgreSQL did not need")
        # With one call on constants there is no other error that either could meet first, or avoid.
        if level == 0 and verdict.kind == ONLY_POSTGRES_FAILS:
            verdict = Verdict(DIFFERENT, f"only PostgreSQL fails: {theirs}")
        if level == 0 and verdict.kind == BOTH_FAIL and ours.sqlstate not in (theirs.sqlstate, "0A000"):
            verdict = Verdict(DIFFERENT, f"the error is {ours}, and PostgreSQL's {theirs}")
        if re.search(r"Utf8|Int\d\d|Float\d\d|Arrow|Some\(|DataFusion", getattr(ours, "message", "")):
            verdict = Verdict(DIFFERENT, f"the error does not speak SQL: {ours}")
        verdict.count(counts, "expressions")
        counts["queries"] += 1
        if verdict.kind == EQUAL and level < 2 and any(row[-1] is not None for row in ours.rows):
            self.confirmed.add(signature)
        if verdict.kind == DIFFERENT:
            self.outcome.findings.append(
                f"seed {self.seed}, expression {number}, in {zone} and {order}: {verdict.detail}\n  {sql}\n  with: {parameters}"
            )
