"""Nodes are lost, replaced, added and drained under load, and the cluster mends itself."""

import signal
from collections import Counter

import psycopg
import pytest

from harness import Load, eventually, readings, trefoil, wait_until
from harness.readings import LAYOUTS, ORDERS, grid, row
from harness.steps.repair import assert_sound, until_held_by


def voters(cluster):
    return {r.node for r in cluster.sql("SELECT node FROM system.nodes WHERE catalog_voter")}


def test_a_lost_nodes_replicas_are_rebuilt_elsewhere_in_their_own_orders(up):
    cluster = up(nodes=6, grace="2s", log_tail="1KiB")
    cluster.sql(readings.create(shards=12))
    victim = cluster.catalog_leader()
    others = [node for node in cluster.nodes if node is not victim]
    with Load(others) as load:
        load.advance()
        cluster.sql("CHECKPOINT")
        before = {(r.partition, r.node) for r in cluster.replicas()}
        victim.kill()
        until_held_by(cluster, others)
        wait_until(lambda: voters(cluster) == {n.number for n in others}, "its vote is replaced")
        load.advance()
    assert_sound(cluster, load)

    cluster.sql("CHECKPOINT")
    rebuilt = [r for r in cluster.replicas() if (r.partition, r.node) not in before]
    assert len({r.node for r in rebuilt}) > 2, "the work is spread"
    for replica in rebuilt:
        assert all(s["order"] == ORDERS[replica.layout] for s in cluster.inspect(replica))

    # Redundancy is really back: another node can go.
    others[0].kill()
    eventually(lambda: load.check(others[1]))


def test_on_three_nodes_the_rebuild_starts_when_a_replacement_joins(up):
    cluster = up(grace="1s")
    cluster.sql(readings.create())
    with Load(cluster.nodes[1:]) as load:
        load.advance()
        cluster.node(1).kill()
        load.advance()
        assert {r.node for r in cluster.replicas()} == {1, 2, 3}
        cluster.add_node()
        until_held_by(cluster, cluster.nodes[1:])
        wait_until(lambda: voters(cluster) == {2, 3, 4}, "the replacement votes")
    assert_sound(cluster, load)


def test_new_nodes_take_an_even_share_of_each_layout_and_of_the_leads(cluster):
    cluster.sql(readings.create(shards=12))
    with Load(cluster.nodes) as load:
        load.advance()
        for _ in range(3):
            cluster.add_node()

        def is_even():
            replicas = cluster.replicas()
            shares = Counter((r.node, r.layout) for r in replicas if r.state == "ready")
            shares += Counter((r.node, "leads") for r in replicas if r.leader)
            return len(replicas) == 36 and len(shares) == 6 * 4 and max(shares.values()) <= 3

        wait_until(is_even, "every node has its share")
        assert load.failures() == 0
    assert_sound(cluster, load)


def test_a_drained_node_holds_nothing_and_can_be_stopped(up):
    cluster = up(nodes=4)
    cluster.sql(readings.create(shards=8))
    leaving = cluster.catalog_leader()
    others = [node for node in cluster.nodes if node is not leaving]
    with Load(others) as load:
        load.advance()
        trefoil("drain", leaving.number, "--url", others[0].url)
        wait_until(lambda: not any((leaving.data / "replicas").iterdir()), "its files are gone")
        leaving.kill()
        load.advance()
        assert load.failures() == 0
    until_held_by(cluster, others)
    assert_sound(cluster, load)

    with pytest.raises(psycopg.errors.InvalidParameterValue):
        cluster.sql(f"DRAIN NODE {others[0].number}")


def test_verify_passes_while_replicas_move(up):
    cluster = up(nodes=4)
    cluster.sql(readings.create(shards=48))
    readings.copy(cluster, grid(20))
    # Each comparison then waits for this node, so that replicas move before their turn.
    (cluster.node(1).data / "apply-delay").write_text("500")
    cluster.sql("DRAIN NODE 4")

    def has_ended():
        rows = cluster.sql("SELECT * FROM trefoil_verify()")
        assert [row for row in rows if row.outcome != "ok"] == []
        assert len(rows) == 3 * 48
        return all(row.node != 4 for row in rows)

    wait_until(has_ended, "the drain has ended")


def test_a_drain_that_is_called_off_gives_the_node_its_share_back(up):
    cluster = up(nodes=4)
    cluster.sql(readings.create(shards=8))
    node = cluster.node(4)

    def held():
        return [r for r in cluster.replicas() if r.node == node.number]

    with Load(cluster.nodes) as load:
        load.advance()
        share = len(held())
        cluster.sql(f"DRAIN NODE {node.number}")
        wait_until(lambda: len(held()) < share, "the drain is under way")
        trefoil("drain", node.number, "--undo", "--url", cluster.url)
        assert cluster.value(f"SELECT state FROM system.nodes WHERE node = {node.number}") == "up"
        wait_until(lambda: sum(r.state == "ready" for r in held()) >= share - 1, "it has its share")
        until_held_by(cluster, cluster.nodes)
        load.advance()
        assert load.failures() == 0
    assert_sound(cluster, load)


def test_nothing_is_moved_for_a_node_that_is_back_within_the_grace_time(up):
    cluster = up(nodes=4, grace="1h")
    cluster.sql(readings.create(shards=8))
    victim = cluster.catalog_leader()
    others = [node for node in cluster.nodes if node is not victim]

    def placement():
        return {(r.partition, r.node, r.layout) for r in cluster.replicas()}

    with Load(others) as load:
        load.advance()
        before = placement(), voters(cluster)
        victim.kill()
        wait_until(lambda: f"node {victim.number} does not answer" in cluster.catalog_leader().log(), "it is missed")
        # Far more rounds of planning than a rebuild takes to begin.
        load.advance(batches=200)
        assert placement() == before[0]
        victim.start()
        load.advance()
    assert_sound(cluster, load)
    assert (placement(), voters(cluster)) == before
    assert not any("has built a replica" in log for log in cluster.logs().values())


def test_a_single_node_becomes_redundant_when_two_more_join(up):
    cluster = up(nodes=1)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(20))
    cluster.add_node()
    cluster.add_node()
    until_held_by(cluster, cluster.nodes)
    wait_until(lambda: len(voters(cluster)) == 3, "all three vote")
    for layout in LAYOUTS:
        assert readings.read(cluster, layout=layout) == sorted(grid(20))
    cluster.verify()


def test_replicas_of_a_partition_sit_in_different_zones(up):
    cluster = up(nodes=1)
    zones = {1: None} | {cluster.add_node("--zone", zone).number: zone for zone in "aabb"}
    wait_until(lambda: len(voters(cluster)) == 5, "all have joined")
    cluster.sql(readings.create(shards=6))
    readings.copy(cluster, grid(2))
    cluster.settle()
    assert set(Counter((r.partition, zones[r.node]) for r in cluster.replicas()).values()) == {1}


def test_a_lost_zone_costs_no_write_and_is_rebuilt_in_the_other_two_until_it_returns(unstarted):
    cluster = unstarted(nodes=6, grace="2s").start()
    zones = dict(zip(range(1, 7), "aabbcc"))
    cluster.stop()
    for node in cluster.nodes:
        with (node.dir / "config.toml").open("a") as config:
            print(f"zone = '{zones[node.number]}'", file=config)
    cluster.start()
    wait_until(lambda: dict(cluster.sql("SELECT node, zone FROM system.nodes")) == zones, "all have zones")
    cluster.sql(readings.create(shards=6))
    lost, others = cluster.nodes[:2], cluster.nodes[2:]

    def is_spread():
        replicas = cluster.replicas()
        places = Counter((r.partition, zones[r.node]) for r in replicas if r.state == "ready")
        return len(places) == len(replicas) == 18

    with Load(others[::2]) as load:
        load.advance()
        assert is_spread()
        cluster.kill(lost)
        load.advance()
        until_held_by(cluster, others)
        for node in lost:
            node.start()
        wait_until(is_spread, "each partition is in three zones again")
    assert_sound(cluster, load)


def test_a_rolling_restart_fails_no_request_on_the_other_nodes(up):
    cluster = up(nodes=4)
    cluster.sql(readings.create(shards=8))
    for node in cluster.nodes:
        others = [other for other in cluster.nodes if other is not node]
        eventually(lambda: cluster.sql("DROP TABLE readings;" + readings.create(shards=8)))
        with Load(others) as load:
            load.advance()
            node.kill(signal.SIGTERM)
            load.check(others[0])
            load.advance()
            node.start()
            load.advance()
            assert load.failures() == 0
        cluster.settle()


def test_after_two_of_three_nodes_are_gone_for_good_recover_carries_on(cluster):
    cluster.sql(readings.create())
    rows = grid(10)
    readings.copy(cluster, rows)
    cluster.settle()
    survivor, *lost = cluster.nodes
    assert trefoil("recover", "--lost", "2,3", "--url", survivor.url, check=False).returncode != 0

    cluster.kill(lost)
    with pytest.raises(psycopg.errors.CannotConnectNow):
        survivor.sql("SELECT count(*) FROM readings")
    trefoil("recover", "--lost", "2,3", "--url", survivor.url)
    rows.append(row(99, value=1.0))
    eventually(lambda: readings.insert(survivor, rows[-1:]))

    # One comes back after all, and must start afresh. The other is replaced.
    lost[0].start()
    replacement = cluster.add_node()
    until_held_by(cluster, [survivor, lost[0], replacement])
    for layout in LAYOUTS:
        assert readings.read(survivor, layout=layout) == sorted(rows)
    cluster.verify()
