"""DuckDB, holding the rows of each snapshot, and the comparison of answers."""

import functools
import marshal
import math

import duckdb
import pyarrow

from . import exact
from .sql import commas

#: Both sides give a time as PostgreSQL sends it: in microseconds since 2000.
YEAR_2000 = 946_684_800_000_000

_ARROW_TYPES = {
    "timestamptz": pyarrow.timestamp("us", "UTC"),
    "text": pyarrow.string(),
    "smallint": pyarrow.int16(),
    "integer": pyarrow.int32(),
    "bigint": pyarrow.int64(),
    "real": pyarrow.float32(),
    "double precision": pyarrow.float64(),
    "boolean": pyarrow.bool_(),
}

# A function written in Python cannot return a NaN, which DuckDB would take for a null. So it
# returns text.
_FUNCTIONS = {
    "exact_of_doubles": (exact.of_one, ["VARCHAR", "DOUBLE[]"]),
    "exact_of_integers": (exact.of_one, ["VARCHAR", "BIGINT[]"]),
    "exact_of_pairs": (exact.of_two, ["VARCHAR", "DOUBLE[]", "DOUBLE[]"]),
    "exact_percentile": (exact.percentile, ["DOUBLE[]", "DOUBLE"]),
}

#: DuckDB shows a group by any of its members, and Trefoil as 0 or as a plain NaN.
_CANONICAL = "CREATE MACRO canonical(x) AS CASE WHEN x = 0 OR isnan(x) THEN abs(x) ELSE x END"
#: DuckDB will not cast a double that is too large for a real.
_NEAREST_REAL = """CREATE MACRO nearest_real(x) AS
    coalesce(try_cast(x AS real), (x * 'Infinity'::double)::real)"""


class Oracle:
    def __init__(self):
        self._db = duckdb.connect(config={"threads": 1})
        self._db.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        self._db.execute("SET integer_division = true; SET enable_progress_bar = false")
        self._db.execute(_CANONICAL)
        self._db.execute(_NEAREST_REAL)
        for name, (function, types) in _FUNCTIONS.items():
            self._define(name, function, types)

    def _define(self, name, function, types):
        @functools.wraps(function)
        def as_text(*arguments):
            result = function(*arguments)
            return None if result is None else repr(result)

        self._db.create_function(f"{name}_text", as_text, types, "VARCHAR", null_handling="special")
        parameters = commas("abc"[: len(types)])
        self._db.execute(f"CREATE MACRO {name}({parameters}) AS {name}_text({parameters})::double")

    def keep(self, stamp, table, rows):
        """Keeps a table's rows as they are at a snapshot."""
        cells = dict(zip((column.name for column in table.columns), zip(*rows)))
        arrays = {c.name: pyarrow.array(cells[c.name], _ARROW_TYPES[c.declared]) for c in table.declared}
        self._db.execute(f"CREATE SCHEMA at_{stamp}")
        self._db.execute(f"USE at_{stamp}")
        self._db.from_arrow(pyarrow.table(arrays)).create(table.name)

    def ask(self, stamp, zone, sql):
        self._db.execute(f"SET search_path = 'at_{stamp},main'; SET TimeZone = '{zone}'")
        columns = self._db.sql(sql).to_arrow_table().columns
        return list(zip(*map(_cells, columns)))


def _cells(column):
    if pyarrow.types.is_timestamp(column.type):
        return [None if t is None else t - YEAR_2000 for t in column.cast("int64").to_pylist()]
    return column.to_pylist()


def bits(rows, ordered):
    """Equal for two answers only if they are the same to the last bit, NaNs and zeros included."""
    encoded = [marshal.dumps(row, 2) for row in rows]
    return encoded if ordered else sorted(encoded)


def values(rows, ordered):
    """As `bits`, but with one zero and one NaN, since DuckDB does not keep them apart."""
    return bits((tuple(map(_plain, row)) for row in rows), ordered)


def _plain(cell):
    if isinstance(cell, float):
        return cell + 0.0 if cell == cell else math.nan
    return list(map(_plain, cell)) if isinstance(cell, list) else cell
