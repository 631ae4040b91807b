"""Ways in which a node still passes its --memory. Each test is expected to fail until that is mended."""

import base64
import contextlib
import os

import adbc_driver_manager
import numpy as np
import pyarrow as pa
import pytest

from harness import eventually, flight
from harness.container import MEMORY, MIB


class OverBudget(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a log entry is copied several times, whatever the budget")
def test_the_largest_writes_fit_the_smallest_node(up):
    node, rows = up(1, memory=MEMORY).node(1), np.arange(1400, dtype="int32")
    node.sql("CREATE TABLE t (time timestamptz, k int, note text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    # They come to 125 MiB in the log, since hardly a text comes twice in one part.
    notes = pa.DictionaryArray.from_arrays(rows % 170, [base64.b64encode(os.urandom(70_000)).decode() for _ in range(170)])
    for second in range(8):
        times = pa.array(np.full(len(rows), 1_780_272_000 + second), pa.timestamp("s", "UTC"))
        # A busy host may have it refused, which takes the memory all the same.
        with contextlib.suppress(adbc_driver_manager.Error):
            flight.ingest(node, "t", pa.table({"time": times, "k": rows, "note": notes}))
        if (peak := eventually(lambda: node.value("SELECT peak_memory_bytes FROM system.nodes"))) > 512 * MIB:
            raise OverBudget(f"{peak // MIB} MiB")
