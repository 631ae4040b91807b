"""Measures what the past costs a node that holds thousands of sealed replicas: its memory, its open
files, a restart, and an aggregate over all of them.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.history [SHARDS [DAYS [SERIES]]]
"""

import os
import re
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, eventually, ports, wait_until

SHARDS, DAYS, SERIES = [*map(int, sys.argv[1:]), *[32, 90, 64_000][len(sys.argv) - 1 :]]
PANEL = "SELECT date_bin('1 day', time, '2000-01-01'), avg(value) FROM t WHERE sensor = {} GROUP BY 1"


def usage(node):
    proc = Path(f"/proc/{node.pid}")
    memory = int(re.search(r"RssAnon:\s+(\d+)", (proc / "status").read_text())[1]) // 1024
    read = int(re.search(r"rchar: (\d+)", (proc / "io").read_text())[1]) / 1e6
    cpu = sum(map(int, (proc / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    return f"{memory} MiB, {len(os.listdir(proc / 'fd'))} open files, {read:.0f} MB read, {cpu:.1f} CPU-s"


def load(cluster):
    cluster.sql(f"""
        CREATE TABLE t (time timestamptz, source bigint, sensor bigint, value float8, PRIMARY KEY (time, source, sensor))
        WITH (shard_by = 'source', shards = {SHARDS}, layouts = 'a (time), b (source, time), c (sensor, time)')""")
    for day in range(DAYS):
        rows = f"SELECT now() - interval '{day} days', value / 100, value % 100, value FROM generate_series(0, {SERIES - 1})"
        eventually(lambda: cluster.sql(f"INSERT INTO t {rows}"))
    unsettled = "SELECT count(*) FROM system.replicas WHERE NOT sealed OR flushed_index < applied_index"
    wait_until(lambda: cluster.value(unsettled) == 0, "all are sealed", timeout=600)


def measure(cluster):
    load(cluster)
    time.sleep(65)
    print(f"{SHARDS * DAYS} replicas a node, a minute after the last write: {usage(cluster.node(1))}")
    node = cluster.node(1)
    node.kill()
    began = time.monotonic()
    node.start()
    ready = "SELECT count(*) FROM system.replicas WHERE node = 1 AND state = 'ready'"
    wait_until(lambda: cluster.value(ready) == SHARDS * DAYS, "all are ready", timeout=600)
    print(f"restarted in {time.monotonic() - began:.1f} s: {usage(node)}")
    for name, sensor in [("first", 1), ("again", 1), ("again", 1), ("another sensor", 2)]:
        began = time.monotonic()
        assert len(cluster.sql(PANEL.format(sensor))) == DAYS
        print(f"{name}: {1e3 * (time.monotonic() - began):.0f} ms; {usage(node)}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as dir, ports.claim() as base_port:
        cluster = Cluster(dir, base_port, 3, seal_after="5s")
        try:
            measure(cluster.start())
        finally:
            cluster.close()
