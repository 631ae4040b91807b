"""Whether a peer's answer is Trefoil's. The peers round as they add, so floats need only be close."""

import numpy as np
import pyarrow as pa

RELATIVE, ABSOLUTE = 1e-9, 1e-7


def difference(ours, theirs):
    """Says how two tables differ, if they do. Rows are compared in order."""
    if ours.num_rows == theirs.num_rows == 0:
        return None
    if ours.shape != theirs.shape:
        return f"{ours.shape} rows and columns against {theirs.shape}"
    for at, (left, right) in enumerate(zip(ours.columns, theirs.columns)):
        if pa.types.is_timestamp(left.type) and pa.types.is_integer(right.type):
            right = right.cast(pa.int64()).cast(pa.timestamp("s"))
        is_rounded = pa.types.is_floating(left.type) and pa.types.is_floating(right.type)
        left, right = _plain(left), _plain(right)
        same = (left == right) | ((left != left) & (right != right))
        if is_rounded:
            same |= np.isclose(left, right, RELATIVE, ABSOLUTE)
        if not same.all():
            row = same.argmin()
            return f"row {row + 1}, column {at + 1}: {left[row]} against {right[row]}"
    return None


def _plain(column):
    """Times as microseconds, texts as texts, and numbers as floats with NaN for null."""
    if pa.types.is_timestamp(column.type):
        return column.cast(pa.timestamp("us", column.type.tz)).cast(pa.int64()).to_numpy()
    if pa.types.is_integer(column.type) or pa.types.is_floating(column.type):
        return column.cast(pa.float64(), safe=False).to_numpy()
    return column.cast(pa.float64() if pa.types.is_null(column.type) else pa.string()).to_numpy()
