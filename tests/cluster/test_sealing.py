"""Quiet partitions are sealed and sleep. They are read without a leader, and wake for late rows."""

import random
import time

import psycopg
import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.readings import LAYOUTS, grid, row
from harness.steps.sealing import DOZING_OFF, sealed_cluster


def holders(cluster):
    """The nodes that hold the only partition, its leader first."""
    return [cluster.node(r.node) for r in sorted(cluster.replicas(), key=lambda r: not r.leader)]


def until_five_vote(cluster):
    voters = "SELECT count(*) FROM system.nodes WHERE catalog_voter"
    wait_until(lambda: cluster.value(voters) == 5, "the catalog can lose two nodes")


def test_one_replica_is_enough_to_read_a_sealed_partition_even_after_a_reboot(up):
    cluster = sealed_cluster(up, nodes=5, shards=1)
    until_five_vote(cluster)
    *lost, last = holders(cluster)
    last.kill()
    last.forget_mark()
    last.start()
    cluster.settle()
    # Its vote in the catalog's group may come a heartbeat later than its replica's.
    wait_until(lambda: not cluster.sql("SELECT * FROM system.problems WHERE kind = 'redundancy'"), "it may vote")
    cluster.kill(lost)

    assert eventually(lambda: readings.read(cluster)) == sorted(grid(5))
    with pytest.raises(psycopg.errors.CannotConnectNow):
        readings.insert(cluster, [row(99)])
    assert eventually(lambda: readings.read(cluster)) == sorted(grid(5))
    assert [r.state for r in cluster.replicas() if r.node == last.number] == ["ready"]


def test_a_lone_replica_that_missed_late_rows_does_not_answer_from_the_old_seal(up):
    cluster = sealed_cluster(up, nodes=5, shards=1)
    until_five_vote(cluster)
    *others, ignorant = holders(cluster)
    ignorant.kill()
    eventually(lambda: readings.insert(others[0], [row(99)]))
    cluster.kill(others)
    ignorant.start()

    eventually(lambda: ignorant.sql("SELECT trefoil_snapshot()"))
    with pytest.raises(psycopg.errors.CannotConnectNow):
        readings.read(ignorant)


def test_late_rows_reopen_a_partition_whose_leader_died_in_its_sleep(up):
    cluster = sealed_cluster(up, shards=1)
    pin = cluster.value("SELECT trefoil_snapshot()")
    leader = holders(cluster)[0]
    leader.kill()
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    assert eventually(lambda: readings.read(cluster)) == sorted(grid(10))

    # The old leader comes back to a partition that is sealed again, further on.
    wait_until(lambda: all(r.sealed for r in cluster.replicas()), "it is sealed again")
    time.sleep(DOZING_OFF)
    leader.start()
    for layout in LAYOUTS:
        assert eventually(lambda: readings.read(leader, layout=layout)) == sorted(grid(10))
        assert readings.read(leader, layout=layout, snapshot=pin) == sorted(grid(5))
    cluster.verify()


def test_writes_that_race_with_sealing_are_all_read_back(up):
    cluster = up(seal_after="0s")
    cluster.sql(readings.create(shards=8))
    pauses, written, seen_sealed = random.Random(1), [], 0
    for second in range(30):
        rows = grid(range(second, second + 1), sensors=1)
        eventually(lambda: readings.insert(cluster.nodes[second % 3], rows))
        written += rows
        assert readings.read(cluster.nodes[(second + 1) % 3]) == sorted(written)
        time.sleep(pauses.uniform(0, 1.2))
        seen_sealed += any(r.sealed for r in cluster.replicas())
    assert seen_sealed


def test_sleeping_partitions_are_rebuilt_when_a_node_is_lost(up):
    cluster = sealed_cluster(up, nodes=4, shards=8, grace="1s")
    cluster.node(4).kill()

    def is_mended():
        return all(r.node != 4 and r.state == "ready" for r in cluster.replicas())

    wait_until(is_mended, "the other nodes hold everything")
    assert len(cluster.replicas()) == 24 and all(r.sealed for r in cluster.replicas())
    for layout in LAYOUTS:
        assert eventually(lambda: readings.read(cluster, layout=layout)) == sorted(grid(5))
    cluster.verify()


def test_recover_is_not_fooled_by_a_sleeping_leader_without_followers(up):
    cluster = sealed_cluster(up, shards=1)
    survivor, *lost = holders(cluster)
    cluster.kill(lost)
    trefoil("recover", "--url", survivor.url, "--lost", ",".join(str(n.number) for n in lost))
    eventually(lambda: readings.copy(survivor, grid(range(5, 10))))
    assert readings.read(survivor) == sorted(grid(10))
