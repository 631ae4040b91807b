"""What no share counts stays small, so that a small node has room left for its queries."""

import contextlib
import random
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import eventually, metrics, wait_until
from harness.waiting import PATIENCE

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")

TABLE = "CREATE TABLE {} (time timestamptz, k int, v float8, PRIMARY KEY (time, k)) WITH (shards = 1, time_window = '1 day')".format
DAY = "timestamptz '2024-01-01Z' + d * interval '1 day'"
#: What docs/memory.md sets aside for a replica, and a third more.
REPLICA_BYTES = 128 << 10
REPLICAS = 400
#: A generous figure for the rest of an idle node's heap.
EMPTY_BYTES = 20 << 20


def threads(node):
    names = Counter()
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            names[(thread / "comm").read_text().strip()] += 1
    return names


def test_an_idle_replica_takes_about_what_is_set_aside_for_it(up):
    node = up(1, memory="1GiB", threads=2).node(1)
    node.sql(TABLE("t"))
    for first in range(0, REPLICAS, 20):
        eventually(lambda: node.sql(f"INSERT INTO t SELECT {DAY}, 1, 1 FROM generate_series({first}, {first + 19}) g(d)"))
    assert node.value("SELECT count(*) FROM system.replicas") == REPLICAS
    most = EMPTY_BYTES + REPLICAS * REPLICA_BYTES
    wait_until(lambda: metrics.total([node], "heap_bytes", state="live") < most, "the heap is as small as it should be")


def test_a_slow_disk_does_not_multiply_the_threads_that_keep_memory_for_scans(unstarted, fsyncs):
    node = unstarted(1, memory="1GiB", threads=2).start(env=fsyncs.env).node(1)
    node.sql(TABLE("t"))
    node.sql(f"""INSERT INTO t SELECT {DAY} + m * interval '10 minutes', k, 2
                 FROM generate_series(0, 7) a(d), generate_series(0, 143) b(m), generate_series(1, 20) c(k)""")
    node.sql("CHECKPOINT")

    def scan(_):
        assert eventually(lambda: node.value(f"SELECT sum(v) FROM t WHERE v > {random.random()}")) == 8 * 144 * 20 * 2

    def scanning_once_many_have_waited():
        list(pool.map(scan, range(4)))
        names = threads(node)
        scanning = sum(names[it] for it in ("query", "scan", "analyst"))
        return scanning + names["fetch"] > 40 and scanning

    with fsyncs.slowing("*.segment"), ThreadPoolExecutor(4) as pool:
        assert wait_until(scanning_once_many_have_waited, "many reads have waited at once") < 30


def test_the_threads_of_a_burst_of_long_statements_end_although_more_trickle_in(up):
    node = up(1, memory="8GiB", threads=2).node(1)
    node.sql(TABLE("t"))
    insert = "INSERT INTO t VALUES " + ", ".join(f"('2024-01-01Z', {k}, 1)" for k in range(10_000))
    together = threading.Barrier(40)

    def write_at_once(_):
        with node.connect() as connection:
            together.wait(PATIENCE)
            eventually(lambda: connection.execute(insert))

    def are_few_after_another():
        node.sql(insert)
        return threads(node)["query"] < 12

    with ThreadPoolExecutor(together.parties) as pool:
        for _ in range(3):
            list(pool.map(write_at_once, range(together.parties)))
    wait_until(are_few_after_another, "only a few threads are left")
