"""Holds Trefoil's reply to a statement against PostgreSQL's.

The rule is that whatever PostgreSQL accepts gives the same column names, column types and values, or
is refused with SQLSTATE 0A000. Values are compared as the text that a client receives. Refusals are
counted by their reason, so that refusing a great deal cannot pass for agreeing.
"""

import math
import re
from collections import Counter
from dataclasses import dataclass

import psycopg

NUMERIC, REAL, DOUBLE = 1700, 700, 701
NUMERIC_ARRAY, DOUBLE_ARRAY = 1231, 1022
#: Trefoil holds means and what `extract` gives as doubles, where PostgreSQL has a `numeric`.
HELD_AS_DOUBLE = {(DOUBLE, NUMERIC), (DOUBLE_ARRAY, NUMERIC_ARRAY)}
#: How far, as a share of the value, a double may lie from the `numeric` that it stands for.
DOUBLE_PRECISION = 1e-12

EQUAL = "equal"
BOTH_FAIL = "an error on both"
#: Trefoil has functions and syntax that PostgreSQL lacks, and need not meet an error in an unused row.
ONLY_POSTGRES_FAILS = "an error on PostgreSQL alone"
REFUSED = "refused"
DIFFERENT = "different"


@dataclass
class Answer:
    names: list
    #: The OID of each column's type.
    types: list
    #: Tuples of text, with None for null.
    rows: list


@dataclass
class Failure:
    sqlstate: str
    message: str

    def __str__(self):
        return f"{self.sqlstate} {self.message}"


@dataclass
class Verdict:
    kind: str
    #: Why it was refused, or how it differs.
    detail: str = ""

    def count(self, counts, what="queries"):
        """Adds itself to a Counter."""
        counts[f"{what} beside PostgreSQL: {self.kind}"] += 1
        if self.kind == REFUSED:
            reason = re.sub(r'"[^"]*"|\b\d+\b', "_", self.detail.splitlines()[0])
            counts[f"{what} refused because {reason[:120]}"] += 1


def reply(connection, sql, parameters=None):
    """The Answer or the Failure that a psycopg connection gives. Parameters are `$1`, `$2` and so on."""
    try:
        result = psycopg.RawCursor(connection).execute(sql, parameters or None, prepare=False).pgresult
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return Failure(error.sqlstate, error.diag.message_primary or "")
    columns, value = range(result.nfields), result.get_value
    rows = [
        tuple(None if (cell := value(row, column)) is None else cell.decode() for column in columns)
        for row in range(result.ntuples)
    ]
    return Answer([result.fname(c).decode() for c in columns], [result.ftype(c) for c in columns], rows)


def judge(ours, theirs, ordered=True, tolerance=0.0):
    """The Verdict on Trefoil's reply, given PostgreSQL's.

    Floats may differ by the share `tolerance`, which is for sums: Trefoil's are exact, and
    PostgreSQL rounds as it adds.
    """
    if isinstance(ours, Failure):
        if ours.sqlstate.startswith("XX"):
            return Verdict(DIFFERENT, f"Trefoil has an internal error: {ours}")
        if isinstance(theirs, Failure):
            return Verdict(BOTH_FAIL)
        if ours.sqlstate == "0A000":
            return Verdict(REFUSED, ours.message)
        return Verdict(DIFFERENT, f"only Trefoil fails: {ours}")
    if isinstance(theirs, Failure):
        return Verdict(ONLY_POSTGRES_FAILS, str(theirs))

    if ours.names != theirs.names:
        return Verdict(DIFFERENT, f"the columns are {ours.names}, and PostgreSQL's {theirs.names}")
    types = list(zip(ours.types, theirs.types))
    if any(a != b and (a, b) not in HELD_AS_DOUBLE for a, b in types):
        return Verdict(DIFFERENT, f"the types are {_named(ours)}, and PostgreSQL's {_named(theirs)}")
    slack = [
        max(tolerance, DOUBLE_PRECISION) if a != b else tolerance if a in (REAL, DOUBLE) else 0.0
        for a, b in types
    ]
    if len(ours.rows) == len(theirs.rows):
        arranged = list if ordered else lambda rows: sorted(rows, key=lambda r: _sort_key(r, slack))
        pairs = zip(arranged(ours.rows), arranged(theirs.rows))
        odd = next(((a, b) for a, b in pairs if a != b and not all(map(_agree, a, b, slack))), None)
        if odd is None:
            return Verdict(EQUAL)
        return Verdict(DIFFERENT, f"a row is {odd[0]}, and PostgreSQL's {odd[1]}"[:1000])
    extra, missing = (list(Counter(a.rows) - Counter(b.rows))[:3] for a, b in [(ours, theirs), (theirs, ours)])
    detail = f"{len(ours.rows)} rows with {extra}, and PostgreSQL has {len(theirs.rows)} with {missing}"
    return Verdict(DIFFERENT, detail[:1000])


def _named(answer):
    return [getattr(psycopg.postgres.types.get(oid), "regtype", oid) for oid in answer.types]


def _numbers(cell):
    """The numbers in a cell that holds one, or an array of them."""
    return [None if item == "NULL" else float(item) for item in re.findall(r"[^{},]+", cell)]


def _agree(ours, theirs, slack):
    if ours == theirs or not slack or ours is None or theirs is None:
        return ours == theirs
    ours, theirs = _numbers(ours), _numbers(theirs)
    return len(ours) == len(theirs) and all(
        a == b or (None not in (a, b) and (a != a and b != b or math.isclose(a, b, rel_tol=slack, abs_tol=slack**2)))
        for a, b in zip(ours, theirs)
    )


def _sort_key(row, slack):
    """Exact cells come first, and the rest are rounded, so that rows which agree sort alike."""
    exact = [(cell is None, cell or "") for cell, loose in zip(row, slack) if not loose]
    near = [
        ["" if n is None else f"{n + 0.0:.9e}" for n in _numbers(cell or "")]
        for cell, loose in zip(row, slack)
        if loose
    ]
    return exact, near
