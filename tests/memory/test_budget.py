"""`--memory` is divided into shares, and a node stays within it."""

import base64
import contextlib
import os
from pathlib import Path

import adbc_driver_manager
import numpy as np
import psycopg
import pyarrow as pa
import pytest

from harness import eventually, flight, trefoil, wait_until
from harness.container import MEMORY, MIB, check_peaks, status_bytes
from harness.steps.large_writes import NOTES, copy

FAULT = Path(__file__).parents[2] / "scripts/fault.sh"


def largest_write(second, count=1400):
    """Rows that come to 125 MiB in the log, since hardly a text comes twice in one part."""
    rows = np.arange(count, dtype="int32")
    notes = pa.DictionaryArray.from_arrays(rows % 170, [base64.b64encode(os.urandom(70_000)).decode() for _ in range(170)])
    times = pa.array(np.full(len(rows), 1_780_272_000 + second), pa.timestamp("s", "UTC"))
    return pa.table({"time": times, "k": rows, "note": notes})


@pytest.mark.peak_memory
def test_the_largest_writes_fit_three_of_the_smallest_nodes(unstarted, fsyncs):
    """A node holds an entry's call, the entry and the log's batch, and earlier entries if a replica lags."""
    cluster = unstarted(memory=MEMORY).start(fsyncs.env)
    cluster.sql(NOTES)
    flight.ingest(cluster.node(1), "t", largest_write(0, 1))
    saved = 1
    with fsyncs.hanging("*/node-3/*.raftlog"):
        for second in range(1, 7):
            # A busy host may have it refused for now, which takes the memory all the same.
            with contextlib.suppress(adbc_driver_manager.OperationalError):
                flight.ingest(cluster.nodes[second % 2], "t", largest_write(second))
                saved += 1400
            check_peaks(cluster, 416 * MIB)
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t")) == saved > 1


def test_a_node_keeps_nothing_of_an_entry_that_it_has_read_back_from_its_log(up):
    node = up(1, memory="768MiB").node(1)
    node.sql(NOTES)
    # A busy host may leave its outcome unknown.
    with contextlib.suppress(adbc_driver_manager.Error):
        flight.ingest(node, "t", largest_write(0))
    wait_until(lambda: node.value("SELECT count(*) FROM t") == 1400, "the write has been applied")
    eventually(lambda: node.sql("CHECKPOINT"))
    wait_until(lambda: status_bytes(node, "RssAnon") < 120 * MIB, "the node holds less than the entry")


@pytest.mark.peak_memory
def test_one_clients_large_loads_in_a_row_fit_three_of_the_smallest_nodes(up):
    cluster = up(memory=MEMORY)
    cluster.sql(NOTES.replace("shards = 1", "shards = 16"))
    notes = [base64.b64encode(os.urandom(420)).decode() for _ in range(100_000)]
    for version in range(6):
        with contextlib.suppress(psycopg.OperationalError):
            copy(cluster.node(1), "t", "".join(f"2026-06-01 00:00:00.{n:06}\t{n % 1000}\t{version}{note}\n" for n, note in enumerate(notes)))
    check_peaks(cluster)


@pytest.mark.peak_memory
def test_a_small_node_stays_within_its_memory_while_history_is_loaded_and_a_node_is_lost(up):
    """With memory to spare, the same load takes about 600 MiB of the fullest node."""
    cluster = up(4, memory="512MiB", threads=2, grace="1s")
    fleet = ["--turbines", 400, "--history", "5m", "--panel-rate", 60, "--analyst-rate", 1]
    times = ["--warmup", "1s", "--duration", "2s", "--check-time", "1s"]
    trefoil("bench", "--url", cluster.url, *fleet, *times, "--scenario", "loss", "--fault-command", f"{FAULT} {cluster.dir}")

    nodes = cluster.sql("SELECT * FROM system.nodes WHERE state = 'up'")
    assert len(nodes) == 3 and max(node.peak_memory_bytes for node in nodes) <= 512 * MIB
    assert {node.max_replicas for node in nodes} == {1092}
    rows = cluster.sql("SELECT * FROM system.memory WHERE node = %s", [nodes[0].node])
    shares = {row.share: row for row in rows if row.cache is None}
    assert 511 * MIB < sum(share.budget_bytes for share in shares.values()) <= 512 * MIB
    for name in ["tiles", "indexes", "plans"]:
        caches = [row for row in rows if row.share == name and row.cache]
        assert 0 < sum(cache.used_bytes for cache in caches) <= shares[name].budget_bytes, name


def test_a_budget_that_cannot_work_is_refused_before_anything_starts(tmp_path):
    for flags, why in [(["--memory", "100MiB"], "at least 512MiB"), (["--memory", "1GiB", "--query-memory", "2GiB"], "comes out of")]:
        done = trefoil("up", "--dir", tmp_path, *flags, check=False)
        assert done.returncode != 0 and why in done.stderr
    assert not list(tmp_path.glob("node-*"))
