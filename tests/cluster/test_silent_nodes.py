"""A new window that must take a silent node takes the one that has left last."""

import contextlib
import time

from harness import eventually
from harness.steps.self_healing import fill, voters_and_others

HOLDERS = "SELECT node FROM system.replicas WHERE table_name = 't'"


def takes_the_dead_node(cluster):
    voters, [dead] = voters_and_others(cluster)
    leader = cluster.catalog_leader()
    away, third = (node for node in voters if node is not leader)
    with contextlib.ExitStack() as for_good:
        with leader.paused(), third.paused():
            # Like a machine without power, it closes no connection, and so takes longer to be missed.
            for_good.enter_context(dead.paused())
            time.sleep(3)
            away.kill()
        fill(leader, shards=8)
        return dead.number in {it.node for it in eventually(lambda: leader.sql(HOLDERS))}


def test_a_new_window_takes_the_node_that_has_left_last_although_the_leader_stood_still(up):
    assert not takes_the_dead_node(up(nodes=4))
