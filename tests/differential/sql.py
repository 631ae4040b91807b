"""One text that is two queries: Trefoil's, and the same question as DuckDB must be asked it.

The parts that differ are marked within the text, so that queries can be built with f-strings.
"""

import re
from dataclasses import dataclass, replace

_CHOICE = re.compile("\x01([^\x02]*)\x02([^\x03]*)\x03")


def either(for_trefoil, for_duckdb):
    return f"\x01{ours(for_trefoil)}\x02{theirs(for_duckdb)}\x03"


def ours(text):
    return _CHOICE.sub(r"\1", str(text))


def theirs(text):
    return _CHOICE.sub(r"\2", str(text))


@dataclass(frozen=True)
class Expr:
    """An expression, and some values that are worth comparing it with.

    `type` is time, text, bool, int (small enough to sum), bigint, real, double or array.
    """

    sql: str
    type: str
    samples: tuple = ()

    def __str__(self):
        return self.sql

    @property
    def is_float(self):
        return self.type in ("real", "double")


def as_group(expr):
    """An expression that rows are grouped by."""
    return replace(expr, sql=either(expr, f"canonical({expr})")) if expr.is_float else expr


def commas(items):
    return ", ".join(map(str, items))


def quoted(text):
    return "'" + text.replace("'", "''") + "'"


def tie_keys(exprs):
    """For DuckDB, the sort keys by which Trefoil says that it breaks ties.

    -0 goes before 0, and a NaN with its sign bit set after one without.
    """
    for expr in exprs:
        yield f"{expr} ASC NULLS LAST"
        if expr.is_float:
            yield f"signbit({expr}) = isnan({expr})"


def order_by(keys, ties):
    """An ORDER BY of `keys`, if any, in which DuckDB is told to break ties by `ties`."""
    spelled_out = [*keys, *tie_keys(ties)]
    return either(*(f" ORDER BY {commas(some)}" if some else "" for some in (keys, spelled_out)))
