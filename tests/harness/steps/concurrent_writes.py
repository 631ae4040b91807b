"""Steps of `writes/test_concurrent_writes.py` that other tests share."""

from harness import wait_until


def leader_and_sender(cluster):
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v text, w int) WITH (shards = 1)")
    cluster.sql("INSERT INTO t VALUES ('2026-03-01', 'first')")
    [[leader]] = wait_until(lambda: cluster.sql("SELECT node FROM system.replicas WHERE leader"), "it has a leader")
    busy = {leader, cluster.value("SELECT min(node) FROM system.nodes WHERE catalog_leader")}
    sender = next(node for node in cluster.nodes if node.number not in busy)
    sender.sql("INSERT INTO t VALUES ('2026-03-01', 'second')")
    return cluster.node(leader), sender
