"""Ways in which a node still passes its --memory, or another limit. Each test is expected to fail until that is mended."""

import contextlib
import time

import adbc_driver_manager
import psycopg
import pytest

from harness import PATIENCE, eventually, flight
from harness.container import MEMORY, MIB, status_bytes
from harness.waiting import is_passing
from test_budget import largest_write
from test_failing_calls import fsyncs
from test_large_writes import NOTES


class OverBudget(Exception):
    pass


class NotHeldBack(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a log entry is copied several times, whatever the budget")
def test_the_largest_writes_fit_three_of_the_smallest_nodes(up):
    """A leader that also received the write holds its parts, its entry, the log's batch and two packets: 625 MiB."""
    cluster = up(memory=MEMORY)
    cluster.sql(f"{NOTES} WITH (shards = 1)")
    for second in range(9):
        # A busy host may have it refused, which takes the memory all the same.
        with contextlib.suppress(adbc_driver_manager.Error):
            flight.ingest(cluster.nodes[second % 3], "t", largest_write(second))
        if (peak := max(status_bytes(node, "VmHWM") for node in cluster.nodes)) > 512 * MIB:
            raise OverBudget(f"{peak // MIB} MiB")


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
