"""Nodes die, freeze and come back. No saved write is lost, and no answer is wrong."""

import contextlib
import os
import random

import psycopg
import pytest

from harness import Load, eventually, readings, wait_until
from harness.readings import LAYOUTS, ORDERS, grid, row
from harness.steps.faults import assert_whole


@pytest.mark.parametrize("number", [1, 2, 3])
def test_with_any_one_node_killed_writes_and_queries_go_on_and_it_catches_up(cluster, number):
    cluster.sql(readings.create())
    victim = cluster.node(number)
    others = [node for node in cluster.nodes if node is not victim]
    with Load(cluster.nodes) as load:
        load.advance()
        victim.kill()
        load.advance(through=others)
        for node in others:
            load.check(node)

        victim.start()
        eventually(lambda: load.check(victim))
        load.advance()
    assert_whole(cluster, load)


def test_a_table_can_be_created_and_written_while_a_node_is_dead(cluster):
    victim = cluster.catalog_leader()
    victim.kill()
    eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    cluster.sql(readings.create())
    eventually(lambda: readings.copy(cluster, grid(5)))

    victim.start()
    cluster.settle()
    for layout in LAYOUTS:
        assert readings.read(victim, layout=layout) == sorted(grid(5))
    cluster.verify()


def test_a_paused_leader_is_replaced_and_tells_no_old_news_when_it_wakes(cluster):
    cluster.sql(readings.create())
    victim = cluster.catalog_leader()
    others = [node for node in cluster.nodes if node is not victim]
    with Load(cluster.nodes) as load:
        load.advance()
        with victim.paused():
            load.advance(through=others)
            for node in others:
                load.check(node)
        eventually(lambda: load.check(victim))
        load.advance()
    assert_whole(cluster, load)


def test_with_two_replicas_of_a_partition_down_its_writes_are_refused_and_others_go_on(up):
    # Five nodes, so that the catalog keeps its majority and only some partitions lose theirs.
    cluster = up(nodes=5)
    cluster.sql(readings.create(shards=10))
    rows = [row(0, turbine, value=1.0) for turbine in range(0, 120, 2)]
    readings.insert(cluster, rows)
    cluster.settle()

    # Writing one site again shows which partition holds it.
    before = {(r.partition, r.node): r.rows for r in cluster.replicas()}
    rows.append(row(1, turbine=0, value=1.0))
    readings.insert(cluster, rows[-1:])
    cluster.settle()
    holders = [r for r in cluster.replicas() if r.rows != before.get((r.partition, r.node), 0)]
    assert len(holders) == 3
    survivor, *victims = [cluster.node(r.node) for r in sorted(holders, key=lambda r: not r.leader)]

    cluster.kill(victims)
    wait_until(
        lambda: not any(r.leader for r in cluster.replicas() if r.partition == holders[0].partition),
        "the partition's leader has noticed that it is alone",
    )
    eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    for node in {survivor, *cluster.running()[:2]}:
        with pytest.raises(psycopg.errors.CannotConnectNow):
            readings.insert(node, [row(2, turbine=0, value=-1.0)])
    # It can tell that it has every write only if the catalog's leader lived. See the next two tests.
    with contextlib.suppress(psycopg.errors.CannotConnectNow):
        values = survivor.sql("SELECT value FROM readings WHERE site = 's000'")
        assert [value for (value,) in values] == [1.0] * sum("s000" in saved for saved in rows)

    candidates = iter(range(2, 120, 2))

    def another_site_takes_a_write():
        again = row(0, next(candidates), value=1.0)
        readings.insert(survivor, [again])
        return True

    wait_until(another_site_takes_a_write, "a partition that has a majority takes a write")

    victims[0].start()
    rows.append(row(3, turbine=0, value=1.0))
    eventually(lambda: readings.insert(survivor, rows[-1:]))
    victims[1].start()
    cluster.settle()
    for layout in LAYOUTS:
        assert readings.read(cluster, layout=layout) == sorted(rows)
    cluster.verify()


def one_partition_on_five_nodes(up):
    """The cluster, and the partition's holders: the catalog's leader first, if it is one of them."""
    cluster = up(nodes=5)
    cluster.sql(readings.create(shards=1))
    readings.insert(cluster, [row(0)])
    cluster.settle()
    voters = "SELECT count(*) FROM system.nodes WHERE catalog_voter"
    wait_until(lambda: cluster.value(voters) == 5, "the catalog can lose two nodes")
    leader = cluster.catalog_leader()
    return cluster, sorted((cluster.node(r.node) for r in cluster.replicas()), key=lambda n: n is not leader)


def test_a_lone_replica_that_has_the_last_write_answers_without_any_leader_of_its_own(up):
    cluster, (survivor, *victims) = one_partition_on_five_nodes(up)
    readings.insert(survivor, [row(1)])
    cluster.settle()
    cluster.kill(victims)
    for node in cluster.running():
        assert readings.read(node) == [row(0), row(1)]


@pytest.mark.parametrize("catalog_leader_restarts", [False, True])
def test_a_lone_replica_that_missed_a_write_refuses_to_answer(up, catalog_leader_restarts):
    cluster, (*holders, ignorant) = one_partition_on_five_nodes(up)
    assert readings.read(ignorant) == [row(0)]
    ignorant.kill()
    eventually(lambda: readings.insert(holders[0], [row(1)]))
    cluster.kill(holders)
    ignorant.start()
    if catalog_leader_restarts:
        eventually(lambda: ignorant.sql("SELECT trefoil_snapshot()"))
        leader = eventually(cluster.catalog_leader)
        leader.kill()
        leader.start()

    eventually(lambda: ignorant.sql("SELECT trefoil_snapshot()"))
    with pytest.raises(psycopg.errors.CannotConnectNow):
        readings.read(ignorant)


def test_the_last_node_of_three_refuses_writes_and_fresh_reads(cluster):
    cluster.sql(readings.create())
    readings.insert(cluster, [row(0)])
    survivor = cluster.catalog_leader()
    victims = [node for node in cluster.nodes if node is not survivor]
    cluster.kill(victims)

    with pytest.raises(psycopg.errors.CannotConnectNow):
        readings.read(survivor)
    with pytest.raises(psycopg.errors.CannotConnectNow):
        readings.insert(survivor, [row(1)])

    for victim in victims:
        victim.start()
    cluster.settle()
    assert eventually(lambda: readings.read(survivor)) == [row(0)]


def test_after_kill_9_of_every_node_under_load_every_acknowledged_row_is_there(cluster):
    cluster.sql(readings.create())
    with Load(cluster.nodes) as load:
        # The first time all rows are in the log. Later, some are in segments as well.
        for _ in range(3):
            load.advance()
            cluster.kill(cluster.nodes)
            cluster.stop()
            cluster.start()
            eventually(lambda: load.check(cluster))
            load.advance()
            cluster.sql("CHECKPOINT")
    assert_whole(cluster, load)


def test_a_follower_behind_the_truncated_log_copies_a_checkpoint_and_sorts_it_its_own_way(up):
    cluster = up(log_tail="1KiB")
    cluster.sql(readings.create(shards=1))
    rows = grid(10)
    readings.copy(cluster, rows)
    cluster.settle()
    pinned, pinned_rows = cluster.value("SELECT trefoil_snapshot()"), sorted(rows)
    behind = next(r for r in cluster.replicas() if r.rows and not r.leader)
    victim = cluster.node(behind.node)
    victim.kill()

    rows[0] = rows[0]._replace(value=-1.0)
    eventually(lambda: readings.insert(cluster, rows[:1]))
    for first in range(10, 110, 10):
        rows += grid(range(first, first + 10))
        readings.copy(cluster, grid(range(first, first + 10)))

    def log_is_truncated():
        cluster.sql("CHECKPOINT")
        peers = [r for r in cluster.replicas() if r.partition == behind.partition]
        return all(r.first_index > behind.applied_index + 2 for r in peers if r.node != behind.node)

    wait_until(log_is_truncated, "no peer has the entries that the follower lacks")
    victim.start()
    cluster.settle()

    stored = []
    for segment in cluster.inspect(behind, rows=len(rows) + 1):
        assert segment["order"] == ORDERS[behind.layout]
        in_segment = readings.stored_rows(segment)
        assert in_segment == readings.sorted_for(segment, in_segment)
        stored += in_segment
    assert set(stored) >= set(rows)
    assert readings.read(victim, layout=behind.layout) == sorted(rows)
    assert readings.read(victim, layout=behind.layout, snapshot=pinned) == pinned_rows
    cluster.verify()


def test_a_storm_of_kills_and_pauses_under_load_breaks_no_promise(up):
    seed = int(os.environ.get("STORM_SEED", 1))
    chance = random.Random(seed)
    # With so little log kept, a node that returns often has to copy a checkpoint.
    cluster = up(nodes=chance.choice([3, 5]), log_tail="16KiB")
    cluster.sql(readings.create())
    with Load(cluster.nodes) as load:
        load.advance()
        for _ in range(12):
            victim = chance.choice([cluster.catalog_leader(), *cluster.nodes])
            others = [node for node in cluster.nodes if node is not victim]
            fault = chance.choice(["kill", "pause", "kill and restart at once"])
            print(f"seed {seed}: {fault} {victim}")
            if fault == "pause":
                with victim.paused():
                    load.advance(through=others)
            else:
                victim.kill()
                if fault == "kill":
                    load.advance(through=others)
                    eventually(lambda: others[0].sql("CHECKPOINT"))
                victim.start()
            # The next fault may come before this node has caught up.
            eventually(lambda: load.check(victim))
        load.advance()
    assert_whole(cluster, load)
