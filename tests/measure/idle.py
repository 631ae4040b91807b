"""Measures the CPU that an idle cluster of 2,000 partitions uses, while they are open and once sealed.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.idle
"""

import tempfile
import time

from harness import Cluster, eventually, ports, wait_until

SHARDS, WINDOWS, SECONDS = 100, 20, 10


def cores_per_node(cluster):
    spent = lambda: eventually(lambda: cluster.value("SELECT avg(cpu_seconds) FROM system.nodes"))
    before, began = spent(), time.monotonic()
    time.sleep(SECONDS)
    return (spent() - before) / (time.monotonic() - began)


def measure(cluster, sealed):
    cluster.sql(f"CREATE TABLE t (time timestamptz, tag integer, PRIMARY KEY (time, tag)) WITH (shards = {SHARDS})")
    print(f"no partitions: {cores_per_node(cluster):.3f} cores a node")
    for day in range(WINDOWS):
        rows = f"SELECT now() - interval '{day} days', value FROM generate_series(1, 1000)"
        eventually(lambda: cluster.sql(f"INSERT INTO t {rows}"))
    unsettled = f"SELECT count(*) FROM system.replicas WHERE sealed <> {sealed} OR flushed_index < applied_index"
    wait_until(lambda: cluster.value(unsettled) == 0, "all are flushed", timeout=300)
    time.sleep(5)
    print(f"{SHARDS * WINDOWS} {'sealed' if sealed else 'open'}: {cores_per_node(cluster):.3f} cores a node")


if __name__ == "__main__":
    for seal_after, sealed in [("1h", False), ("5s", True)]:
        with tempfile.TemporaryDirectory() as dir, ports.claim() as base_port:
            cluster = Cluster(dir, base_port, 3, seal_after=seal_after)
            try:
                measure(cluster.start(), sealed)
            finally:
                cluster.close()
