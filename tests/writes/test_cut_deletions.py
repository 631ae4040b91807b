"""A DELETE needs only a majority of its partitions' replicas, and some way to them."""

from harness import eventually, wait_until
from harness.relays import Relays


def test_a_deletion_goes_round_a_cut_link_to_its_leader(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE TABLE t (time timestamptz, k int, PRIMARY KEY (time, k)) WITH (shards = 1)")
        cluster.sql("INSERT INTO t VALUES ('2026-03-01Z', 1)")
        cluster.settle()
        [[leader]] = wait_until(lambda: cluster.sql("SELECT node FROM system.replicas WHERE leader"), "it has a leader")
        far = next(it for it in cluster.nodes if it.number != leader)
        relays.severed |= {(leader, far.number), (far.number, leader)}
        # Its own replica now lags, and cannot count.
        eventually(lambda: far.sql("INSERT INTO t VALUES ('2026-03-01Z', 2)"))
        far.sql("DELETE FROM t")
        assert eventually(lambda: cluster.node(leader).sql("SELECT count(*) FROM t")) == [(0,)]
