"""Whether a peer's answer is Trefoil's. The peers round as they add, so floats need only be close."""

import numpy as np
import pyarrow as pa

RELATIVE, ABSOLUTE = 1e-9, 1e-7
#: How far off an approximate percentile may be, as a share of the greatest in its column.
SKETCH = 0.02


def disagreement(query, ours, theirs):
    """Says how two answers to a query differ, beyond what rounding explains."""
    slack = {}
    match query.shape, query.arguments:
        case "calendar", [*_, decimals]:
            # The strict spelling does not round.
            slack[theirs.num_columns - 1] = 0.5 / 10**decimals
        case "groups" | "ranking" | "having" | "running", [keys, measures, *rest]:
            first = len(keys)
            if query.shape == "having" and measures[0]["function"] == ["avg"]:
                ours, theirs = (_away_from(rest[0], table, first) for table in (ours, theirs))
            if query.shape == "ranking" and measures[0]["function"][0] in ("avg", "sum") and ours.num_rows:
                if found := difference(ours.select([first]), theirs.select([first])):
                    return found
                ours, theirs = _in_common(ours, theirs, first)
            for at, measure in enumerate(measures, first):
                if measure["function"][0] == "approximate_percentile":
                    slack[at] = SKETCH * _greatest(theirs, at)
            if query.shape == "running":
                # A small difference of large sums has their rounding.
                slack[first + len(measures)] = 1e-12 * _greatest(theirs, first)
    return difference(ours, theirs, slack)


def difference(ours, theirs, slack=None):
    """Says how two tables differ, if they do. Rows are compared in order, and some columns may have slack."""
    if ours.num_rows == theirs.num_rows == 0:
        return None
    if ours.shape != theirs.shape:
        return f"{ours.shape} rows and columns against {theirs.shape}"
    for at, (left, right) in enumerate(zip(ours.columns, theirs.columns)):
        if pa.types.is_timestamp(left.type) and pa.types.is_integer(right.type):
            right = right.cast(pa.int64()).cast(pa.timestamp("s"))
        is_rounded = _is_fraction(left) and _is_fraction(right)
        left, right = _plain(left), _plain(right)
        same = (left == right) | ((left != left) & (right != right))
        if is_rounded:
            same |= np.isclose(left, right, RELATIVE, ABSOLUTE + (slack or {}).get(at, 0))
        if not same.all():
            row = same.argmin()
            return f"row {row + 1}, column {at + 1}: {left[row]} against {right[row]}"
    return None


def _away_from(limit, table, at):
    """Without the rows that rounding could put on either side of the limit."""
    return table.filter(~np.isclose(_plain(table[at]), limit, RELATIVE, 1e-12)) if table.num_rows else table


def _in_common(ours, theirs, keys):
    """The rows of two rankings that have the same keys, since rounding decides between equal sums."""
    places = [
        {key: row for row, key in enumerate(zip(*map(_plain, table.columns[:keys])))} for table in (ours, theirs)
    ]
    levels = _plain(ours[keys])
    # Only a row that ties with the last can have lost its place.
    may_be_cut = np.isclose(levels, levels[-1], RELATIVE, ABSOLUTE)
    due = [key for key, row in places[0].items() if key in places[1] or not may_be_cut[row]]
    rows = [pa.array([place[key] for key in due if key in place], pa.int64()) for place in places]
    return ours.take(rows[0]), theirs.take(rows[1])


def _greatest(table, at):
    return np.nanmax(np.abs(_plain(table[at])), initial=0) if table.num_rows else 0


def _is_fraction(column):
    return pa.types.is_floating(column.type) or pa.types.is_decimal(column.type)


def _plain(column):
    """Times as microseconds, texts as texts, and numbers as floats with NaN for null."""
    if pa.types.is_timestamp(column.type):
        return column.cast(pa.timestamp("us", column.type.tz)).cast(pa.int64()).to_numpy()
    if pa.types.is_integer(column.type) or _is_fraction(column):
        numbers = column.cast(pa.float64(), safe=False).to_numpy()
        # ClickHouse gives infinity as the deviation of one row.
        return np.where(np.isinf(numbers), np.nan, numbers)
    return column.cast(pa.float64() if pa.types.is_null(column.type) else pa.string()).to_numpy()
