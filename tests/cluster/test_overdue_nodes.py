"""A node that has been silent for ten seconds, or for a shorter `grace`, loses its votes, until it is back."""

import errno
import signal
import time

import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.readings import grid
from harness.relays import Relays
from harness.steps.old_disks import assert_all_there, assert_refuses, back_up, problems, reboot
from harness.steps.overdue_nodes import SHARDS, fill_disk, give_node_3_a_small_disk, lose_the_third_node
from harness.steps.recovery import day, write


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=["power cut", "clean stop"])
@pytest.mark.parametrize("is_sealed", [False, True], ids=["open", "sealed"])
def test_two_survivors_come_back_from_a_reboot_and_give_the_third_its_votes_back(
    up, how, is_sealed
):
    cluster = lose_the_third_node(up, is_sealed)
    *survivors, lost = cluster.nodes
    cluster.kill(survivors, how)
    reboot(survivors)
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    assert eventually(lambda: readings.read(cluster)) == sorted(grid(10))

    lost.start()
    trefoil("status", "--wait", "--url", cluster.url)
    assert_all_there(cluster, grid(10))
    survivors[0].kill()
    eventually(lambda: readings.copy(cluster, grid(range(10, 11))))


def test_two_nodes_go_on_after_a_reboot_long_before_the_third_is_due_to_be_rebuilt(up):
    cluster = lose_the_third_node(up, grace="1h")
    cluster.kill(cluster.nodes[:2])
    reboot(cluster.nodes[:2])
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    assert eventually(lambda: readings.read(cluster)) == sorted(grid(10))


def test_an_overdue_node_makes_no_majority_with_a_survivor_that_may_have_forgotten(up):
    cluster = lose_the_third_node(up)
    forgetful, holder, overdue = cluster.nodes
    restore = back_up(forgetful, with_mark=True)
    eventually(lambda: readings.copy(holder, grid(range(5, 10))))
    cluster.kill([forgetful, holder])
    restore()
    forgetful.start()
    overdue.start()
    assert_refuses(overdue)
    assert_refuses(forgetful)


@pytest.mark.parametrize("remedy", ["it returns", "an operator gives it up"])
def test_if_a_survivor_fails_before_the_third_votes_again_the_cluster_waits_for_it(up, remedy):
    cluster = lose_the_third_node(up)
    survivor, failed, overdue = cluster.nodes
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    failed.kill()
    overdue.start()
    assert_refuses(overdue)
    wait_until(
        lambda: any("recover --lost 2" in problem.message for problem in problems(survivor)),
        "it says what to do",
    )
    if remedy == "it returns":
        failed.start()
    else:
        trefoil("recover", "--lost", 2, "--url", survivor.url)
    assert eventually(lambda: readings.read(overdue)) == sorted(grid(10))


def test_a_restart_gives_an_overdue_node_no_grace_in_a_new_window(up):
    cluster = lose_the_third_node(up)
    survivors = cluster.nodes[:2]
    cluster.kill(survivors)
    for node in survivors:
        node.configure(grace="1h")
    reboot(survivors)
    write(cluster, day(1))
    wait_until(lambda: all(it.voter == (it.node != 3) for it in cluster.replicas()), "it has no vote there either")


@pytest.mark.parametrize("trouble", ["full", "hung"])
def test_a_node_keeps_its_votes_while_another_cannot_save(unstarted, fsyncs, trouble):
    cluster = unstarted(grace="2s").start(fsyncs.env)
    sound, useless, away = cluster.nodes
    cluster.sql(readings.create(shards=SHARDS))
    readings.copy(cluster, grid(5))
    trefoil("status", "--wait", "--url", cluster.url)
    log = f"{useless.data}/log/*"
    with fsyncs.failing(log, "write", errno.ENOSPC) if trouble == "full" else fsyncs.hanging(log):
        write(sound, grid(range(5, 10)))
        away.kill()
        # Nothing shows that its grace is over, since nothing is to come of that.
        time.sleep(6)
        away.start()
        write(sound, grid(range(10, 15)))
        assert eventually(lambda: readings.read(sound)) == sorted(grid(15))


def test_a_rebooted_node_gets_its_votes_back_beside_a_full_disk(cluster):
    (sound, rebooted, _), small = cluster.nodes, give_node_3_a_small_disk(cluster)
    cluster.sql(readings.create(shards=SHARDS))
    readings.copy(cluster, grid(5))
    trefoil("status", "--wait", "--url", cluster.url)
    fill_disk(small)

    def is_behind():
        write(sound, grid(range(5, 10)))
        applied = {(it.partition, it.node): it.applied_index or 0 for it in cluster.replicas()}
        return any(index > applied[partition, 3] + 20 for (partition, _), index in applied.items())

    wait_until(is_behind, "it takes no entries")
    rebooted.kill()
    reboot([rebooted])
    write(sound, grid(range(10, 15)))
    assert eventually(lambda: readings.read(rebooted)) == sorted(grid(15))


def test_a_program_that_keeps_filling_the_disk_does_not_get_the_logs_reserve(up):
    cluster = up(wal_size="64MiB")
    filler = fill_disk(give_node_3_a_small_disk(cluster))
    ballast = filler.parent / "log" / "ballast"
    half = ballast.stat().st_size // 2
    for number in range(40):
        eventually(lambda: cluster.sql(f"CREATE SCHEMA IF NOT EXISTS s{number}"))
        # Between two batches, as a rule.
        time.sleep(0.1)
        with pytest.raises(OSError, match="No space"), filler.open("ab") as file:
            file.write(bytes(1 << 20))
    wait_until(lambda: ballast.stat().st_size > half // 8, "some of it is left", 10)


def test_a_sleeping_replica_notices_that_its_disk_has_room_again(up):
    cluster = up(seal_after="1s")
    small = give_node_3_a_small_disk(cluster)
    cluster.sql(readings.create(shards=SHARDS))
    readings.copy(cluster, grid(5))
    wait_until(lambda: all(it.sealed for it in cluster.replicas()), "all are sealed")
    # Nothing shows that a group has fallen asleep, which takes it a few seconds.
    time.sleep(4)

    def is_full():
        return any("node 3 has no room" in problem.message for problem in problems(cluster))

    filler = fill_disk(small)
    wait_until(is_full, "it has no room")
    filler.unlink()
    wait_until(lambda: not is_full(), "it has room again")


def test_a_node_that_only_its_leader_cannot_reach_keeps_its_votes(unstarted):
    cluster, grace = unstarted(), 8
    with Relays(cluster, "--grace", f"{grace}s") as relays:
        cluster.sql(readings.create(shards=SHARDS))
        readings.copy(cluster, grid(5))
        trefoil("status", "--wait", "--url", cluster.url)
        leader = cluster.catalog_leader()
        far, near = (node for node in cluster.nodes if node is not leader)
        relays.severed |= {(leader.number, far.number), (far.number, leader.number)}
        wait_until(lambda: any("cannot reach node" in it.message for it in problems(near)), "the link is cut")
        time.sleep(grace + 1)
        leader.kill()
        eventually(lambda: readings.copy(near, grid(range(5, 10))))
        assert eventually(lambda: readings.read(far)) == sorted(grid(10))


def test_a_node_that_returns_beside_a_cut_link_gets_its_votes_back(unstarted):
    cluster = unstarted()
    with Relays(cluster, "--grace", "8s") as relays:
        cluster.sql(readings.create(shards=SHARDS))
        readings.copy(cluster, grid(5))
        trefoil("status", "--wait", "--url", cluster.url)
        leader = cluster.catalog_leader()
        far, near = (node for node in cluster.nodes if node is not leader)

        def count(step):
            return sum(node.log().count(f"group=0 step={step}") for node in cluster.nodes)

        demotions = count("Demote")
        relays.cut.add(far.number)
        wait_until(lambda: count("Demote") > demotions, "it has no vote")
        promotions = count("Promote")
        relays.severed |= {(leader.number, far.number), (far.number, leader.number)}
        relays.cut.clear()
        wait_until(lambda: count("Promote") > promotions, "it has its vote back")
        wait_until(lambda: near.value("SELECT bool_and(voter) FROM system.replicas"), "it votes in all partitions")
