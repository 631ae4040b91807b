"""What a sealed, unloaded replica costs a node. Not a test: see journal/replica-limit.md.

usage: measure/replicas.py DIR NODES REPLICAS...
"""

import os
import sys
import time

from harness import Cluster, eventually, ports, wait_until

SHARDS = 256
#: A replica unloads a minute after its last flush.
UNLOADED_AFTER = 70


def figures(node):
    query = f"SELECT memory_bytes, cpu_seconds FROM system.nodes WHERE node = {node.number}"
    return wait_until(lambda: [it for it in node.sql(query) if it.memory_bytes], "it reports")[0]


def cpu_seconds(node):
    user, system = open(f"/proc/{node.pid}/stat").read().split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def report(cluster, when):
    node = cluster.node(1)
    before = cpu_seconds(node)
    time.sleep(10)
    idle = cpu_seconds(node)
    for _ in range(20):
        node.sql("ALTER TABLE other SET (shards = 1)")
        time.sleep(0.5)
    change = (cpu_seconds(node) - idle - (idle - before)) / 20
    print(
        f"{when}: {figures(node).memory_bytes >> 20} MiB, {(idle - before) * 10:.1f}% of a core idle,"
        f" {change * 1000:.0f} ms for a change of the catalog,"
        f" {len(os.listdir(f'/proc/{node.pid}/fd'))} open files",
        flush=True,
    )


def main(dir, nodes, *sizes):
    with ports.claim() as port:
        cluster = Cluster(dir, port, int(nodes), seal_after="2s", max_replicas=1_000_000)
        try:
            cluster.start()
            for table in ["t", "other"]:
                columns = "time timestamptz, id bigint, value float8, PRIMARY KEY (time, id)"
                cluster.sql(f"CREATE TABLE {table} ({columns}) WITH (shards = {SHARDS})")
            report(cluster, "no replicas")
            days = 0
            for size in map(int, sizes):
                while days * SHARDS < size:
                    days += 1
                    rows = f"SELECT now() - interval '{days} days', n, 1.0 FROM generate_series(1, 2000) s(n)"
                    eventually(lambda: cluster.sql(f"INSERT INTO t {rows}"))
                time.sleep(UNLOADED_AFTER)
                report(cluster, f"{days * SHARDS} replicas")
            node = cluster.node(1)
            node.kill()
            node.start()
            started = f"SELECT replicas FROM system.nodes WHERE node = {node.number}"
            wait_until(lambda: node.value(started) == days * SHARDS, "all have started", 900)
            print(f"a restart takes {cpu_seconds(node):.0f} CPU-seconds", flush=True)
            time.sleep(UNLOADED_AFTER)
            report(cluster, "after the restart")
        finally:
            cluster.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
