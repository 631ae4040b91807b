"""Steps of `writes/test_concurrent_writes.py` that other tests share."""

from harness import wait_until


def leader_and_another(cluster):
    """The leader of the only partition, and a node that leads neither that nor the catalog."""
    [[leader]] = wait_until(lambda: cluster.sql("SELECT node FROM system.replicas WHERE leader"), "it has a leader")
    busy = {leader, cluster.value("SELECT min(node) FROM system.nodes WHERE catalog_leader")}
    return cluster.node(leader), next(node for node in cluster.nodes if node.number not in busy)


def leader_and_sender(cluster):
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v text, w int) WITH (shards = 1)")
    cluster.sql("INSERT INTO t VALUES ('2026-03-01', 'first')")
    leader, sender = leader_and_another(cluster)
    sender.sql("INSERT INTO t VALUES ('2026-03-01', 'second')")
    return leader, sender
