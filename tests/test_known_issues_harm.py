"""Ways in which a node still passes its --memory, or another limit. Each test is expected to fail until that is mended."""

import base64
import contextlib
import os
import re
import time
from pathlib import Path

import adbc_driver_manager
import numpy as np
import psycopg
import pyarrow as pa
import pytest

from harness import PATIENCE, eventually, flight
from harness.container import MEMORY, MIB
from harness.waiting import is_passing
from test_failing_calls import fsyncs
from test_large_writes import NOTES, copy


class OverBudget(Exception):
    pass


class NotHeldBack(Exception):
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


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="what large loads leave behind is not held to the budget")
def test_one_clients_large_loads_in_a_row_fit_three_of_the_smallest_nodes(up):
    cluster = up(memory=MEMORY)
    cluster.sql(f"{NOTES} WITH (shards = 16)")
    notes = [base64.b64encode(os.urandom(420)).decode() for _ in range(100_000)]
    for version in range(36):
        with contextlib.suppress(psycopg.OperationalError):
            copy(cluster.node(1), "t", "".join(f"2026-06-01 00:00:00.{n:06}\t{n % 1000}\t{version}{note}\n" for n, note in enumerate(notes)))
        # Not by a query, which a node in this state may refuse.
        status = Path(f"/proc/{cluster.node(1).pid}/status").read_text()
        if (peak := int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024) > 512 * MIB:
            raise OverBudget(f"{peak // MIB} MiB after {version + 1} loads")


@pytest.mark.xfail(strict=True, raises=NotHeldBack, reason="a backlog is measured in the log, where these writes are tiny")
def test_large_overwrites_are_held_back_while_most_replicas_are_far_behind(unstarted, fsyncs):
    limit, rows, note_bytes, saved = 16 * MIB, 1000, 20_000, 0
    cluster = unstarted(log_limit=limit, buffer="16KiB").start(fsyncs.env)
    cluster.sql(f"{NOTES} WITH (shards = 1)")
    eventually(lambda: cluster.sql("INSERT INTO t VALUES ('2026-06-01', 1, '')"))
    cluster.settle()
    # These two stop applying within the first write, however fast the host is and whichever node leads.
    with fsyncs.hanging("*/node-[23]/*.segment"):
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            note = f"g || repeat('{saved % 10}', {note_bytes})"
            try:
                cluster.sql(f"INSERT INTO t SELECT timestamptz '2026-06-01', g, {note} FROM generate_series(1, {rows}) g")
                saved += 1
            except psycopg.Error as error:
                # A busy host may refuse one write, so a refusal does not show that they are held back.
                if not is_passing(error):
                    raise
            slow = [it for it in eventually(lambda: cluster.replicas("t")) if it.node != 1]
            # The log has entries of its own, too.
            owed = min(saved, *(it.committed_index - it.applied_index if it.applied_index else 0 for it in slow))
            if (backlog := owed * rows * note_bytes) > 10 * limit:
                raise NotHeldBack(f"two replicas of three have yet to apply {owed} writes, or {backlog // MIB} MiB")
