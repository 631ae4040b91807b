"""Writes scans and aggregates for one set-up of one peer: from a table of rows, or from a rollup."""

import re
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from .dialects import Dialect
from .tape import TAGS, Rows

MINUTE = 60_000

#: A rollup is small, so its user would keep it in whichever orders the panels want.
ROLLUPS = {
    "minutes_by_series": "sensor, site, turbine, time",
    "minutes_by_sensor": "sensor, model, time",
    "minutes_by_site": "site, time",
    "minutes_by_region": "region, model, time",
}
#: Each column of a rollup, as an aggregate of a minute's rows and as one row stands for itself.
#: Both peers know `argMin` by that name.
ROLLUP_COLUMNS = {
    "n": ("count(*)::smallint", "1"),
    "total": ("sum(value)", "value"),
    "squares": ("sum(value * value)", "value * value"),
    "low": ("min(value)", "value"),
    "high": ("max(value)", "value"),
    "earliest": ("argMin(value, time)", "value"),
    "latest": ("argMax(value, time)", "value"),
    "first_time": ("min(time)", "time"),
    "last_time": ("max(time)", "time"),
    "high_time": ("argMin(time, (-value, time))", "time"),
}

EXPRESSIONS = {
    "value": "{x}",
    "one": "1",
    "times": "{x} * {0}",
    "over": "{x} / {0}",
    "fahrenheit": "({x} * 1.8e0 + 32)",
    "at_least": "greatest({x}, {0})",
    "clipped": "least(greatest({x}, {0}), {1})",
    "absolute": "abs({x})",
    "distance_from": "abs({x} - {0})",
}
LINEAR = {"value", "one", "times", "over", "fahrenheit"}
RISING = LINEAR | {"at_least", "clipped"}
VALUE_TESTS = {"above": "value > {0}", "below": "value < {0}", "between": "value BETWEEN {0} AND {1}"}

#: A name, and then any constants.
Term = Sequence
#: A column, or the seconds of a bucket.
Key = str | int


class NeedsRows(Exception):
    """No rollup has this query's answer."""


@dataclass(frozen=True)
class Writer:
    dialect: Dialect
    order: str
    rollup: str | None = None
    #: Whether each end of a window has a scan of its own beside the rollup's, in place of one with an `OR`.
    splits_ends: bool = False
    #: Whether to break ties as Trefoil does and take no numerical short cut, whatever that costs.
    is_strict: bool = False

    @property
    def name(self) -> str:
        return " and ".join(filter(None, [self.rollup, self.order])) + " twice" * self.splits_ends

    def word(self, name: str, *arguments: object) -> str:
        words = self.dialect.words
        return (self.is_strict and words.get(f"strict {name}") or words[name]).format(*arguments)

    def scan(self, rows: Rows) -> str:
        """What follows `FROM` in a query of the rows themselves."""
        if self.rollup:
            raise NeedsRows
        return self._from(self.order, rows, rows.window and between(*rows.window))

    def grouped(self, rows: Rows, keys: Sequence[Key], measures: Sequence[str], shift: int = 0) -> str:
        """A query of the keys, and of the measures as `m1` and so on. Buckets are `shift` seconds later."""
        columns = [key if isinstance(key, str) else f"{self.bucket(key, shift)} AS bucket" for key in keys]
        columns = ", ".join(columns + [f"{it} AS m{number}" for number, it in enumerate(measures, 1)])
        return f"SELECT {columns} FROM {self.source(rows, columns)}{clause('GROUP BY', names(keys))}"

    def source(self, rows: Rows, columns: str) -> str:
        """The scan, or else whole minutes from the rollup and the window's ends from the rows."""
        if not self.rollup or rows.condition:
            return self.scan(rows)
        if not rows.window:
            return self._from(self.rollup, rows, None)
        first, last = rows.window
        start, end = -(-first // MINUTE) * MINUTE, (last + 1) // MINUTE * MINUTE
        if start >= end:
            raise NeedsRows
        minutes = self._from(self.rollup, rows, between(start, end - 1))
        words = {"time", *re.findall(r"\w+", columns)}
        kept = [name for name in ["time", *TAGS, *ROLLUP_COLUMNS] if name in words]
        of_row = ", ".join(f"{ROLLUP_COLUMNS[it][1]} AS {it}" if it in ROLLUP_COLUMNS else it for it in kept)
        ends = [between(*span) for span in [(first, start - 1), (end, last)] if span[0] <= span[1]]
        if not ends:
            return minutes
        ends = ends if self.splits_ends else [f"({' OR '.join(ends)})"]
        scans = [f"SELECT {of_row} FROM {self._from(self.order, rows, times)}" for times in ends]
        return f"(SELECT {', '.join(kept)} FROM {minutes} UNION ALL {' UNION ALL '.join(scans)})"

    def bucket(self, seconds: int, shift: int = 0) -> str:
        """The second at which a row's bucket starts. Integers are the quickest way to work that out."""
        if self.rollup and (seconds % 60 or shift % 60):
            raise NeedsRows
        later = self.word("later by", shift) if shift else ""
        return f"{self.word('bucket number', 'time', seconds, later)} * {seconds}"

    def level(self, name: str, only: Term | None = None) -> str:
        """A plain aggregate of the value, or its `range`."""
        if name == "range":
            return f"{self.level('max', only)} - {self.level('min', only)}"
        return self.measure([name], ["value"], only)

    def measure(
        self, function: Term, of: Term, only: Term | None, else_zero: bool = False, has_keys: bool = True
    ) -> str:
        name, *constants = function
        keeps = test(only) if only and not else_zero else None

        def call(text: str) -> str:
            if not self.dialect.is_clickhouse:
                return f"{text} FILTER (WHERE {keeps})" if keeps else text
            is_count = name == "count" or name.startswith("distinct")
            suffix = "OrNull" * ((bool(keeps) or not has_keys) and not is_count) + "If" * bool(keeps)
            text = text.replace("(", f"{suffix}(", 1)
            return f"{text[:-1]}{'' if text.endswith('()') else ', '}{keeps})" if keeps else text

        def guarded(text: str) -> str:
            return f"CASE WHEN {test(only)} THEN {text} ELSE 0 END" if else_zero else text

        def end(word: str, value: str, time: str) -> str:
            return call(self.word(word, expression(of, value), time, expression(of, value)))

        if self.rollup and only and only[0] in VALUE_TESTS:
            raise NeedsRows
        if name == "distinct_turbines":
            return call(self.word("distinct", "turbine"))
        if not self.rollup:
            value = guarded(expression(of))
            match name:
                case "count":
                    return call("count()")
                case "sum" | "avg" | "min" | "max":
                    return call(f"{name}({value})")
                case "first" | "last":
                    return end("at least" if name == "first" else "at greatest", "value", "time")
                case "distinct_values":
                    return call(self.word("distinct", value))
                case _:
                    return call(self.word(name.replace("_", " "), value, *constants))

        count, low, high = call("sum(n)"), expression(of, "low"), expression(of, "high")
        total = "total" if of[0] == "value" else f"{expression(of, 'total / n')} * n"
        match name:
            case "count":
                return f"coalesce({count}, 0)"
            case "sum" | "avg" if of[0] in LINEAR:
                return call(f"sum({guarded(total)})") + f" / {count}" * (name == "avg")
            case "min" | "max" if of[0] in RISING:
                return call(f"{name}({low if name == 'min' else high})")
            case "max":
                return call(f"max(greatest({low}, {high}))")
            case "first":
                return end("at least", "earliest", "first_time")
            case "last":
                return end("at greatest", "latest", "last_time")
            case "deviation" if of[0] in LINEAR:
                spread = f"abs({call('sum(squares)')} - pow({call('sum(total)')}, 2) / {count})"
                slope = f"({expression(of, '1e0')} - {expression(of, '0e0')})"
                return f"{slope} * sqrt({spread} / nullif({count} - 1, 0))"
        raise NeedsRows

    def _from(self, table: str, rows: Rows, times: str | None) -> str:
        filters = [
            f"{tag} = '{members[0]}'" if len(members) == 1 else f"{tag} IN ({texts(members)})"
            for tag, members in rows.tags.items()
        ]
        filters += filter(None, [times, rows.condition and test(rows.condition)])
        return f"{self.word('table', table)} WHERE {' AND '.join(filters) or 'true'}"


def roll_up(table: str, minute: str) -> str:
    """The query that makes a rollup, given how to write the start of a row's minute."""
    columns = ", ".join(f"{of_rows} AS {name}" for name, (of_rows, _) in ROLLUP_COLUMNS.items())
    minutes = f"SELECT {minute} AS started, {', '.join(TAGS)}, {columns} FROM {table} GROUP BY ALL"
    return f"SELECT started AS time, {', '.join([*TAGS, *ROLLUP_COLUMNS])} FROM ({minutes})"


def number(value: float) -> str:
    """With an exponent, since DuckDB reads a literal that has only a point as a decimal."""
    return repr(value) if "e" in repr(value) else f"{value!r}e0"


def texts(values: Sequence[str]) -> str:
    return ", ".join(f"'{value}'" for value in values)


def expression(of: Term, column: str = "value") -> str:
    return EXPRESSIONS[of[0]].format(*map(number, of[1:]), x=column)


def test(term: Term) -> str:
    name, *constants = term
    return "{} = '{}'".format(*constants) if name == "is" else VALUE_TESTS[name].format(*map(number, constants))


def between(first: int, last: int) -> str:
    """A window of milliseconds, as both peers read it."""
    edges = (str(np.datetime64(edge, "ms")).replace("T", " ") for edge in (first, last))
    return "time BETWEEN '{}' AND '{}'".format(*edges)


def names(keys: Sequence[Key]) -> list[str]:
    return [key if isinstance(key, str) else "bucket" for key in keys]


def clause(verb: str, items: Sequence[str]) -> str:
    return f" {verb} {', '.join(items)}" if items else ""
