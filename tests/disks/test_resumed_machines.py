"""A machine is resumed from a snapshot, so that its mark goes back in time with its disk."""

import psycopg
import pytest

from harness import eventually, readings, wait_until
from harness.readings import grid
from harness.steps.old_disks import assert_refuses, back_up, problems, write_in_turn
from harness.steps.resumed_machines import start_with_a_clock_that_has_lost


def save_rows_that_only_node_2_keeps(cluster):
    """Leaves all three down. Node 1 has gone back to after node 3 last heard from it."""
    forgetful, holder, ignorant = cluster.nodes
    cluster.sql(readings.create(shards=6))
    write_in_turn(cluster, range(5))
    ignorant.kill()
    restore = back_up(forgetful, with_mark=True)
    eventually(lambda: readings.copy(holder, grid(range(5, 10))))
    cluster.kill([holder, forgetful])
    restore()


def test_a_machine_whose_clock_has_lost_time_waits_for_the_holder_that_is_down(cluster):
    forgetful, holder, ignorant = cluster.nodes
    save_rows_that_only_node_2_keeps(cluster)
    start_with_a_clock_that_has_lost(3, forgetful, cluster)
    ignorant.start()
    wait_until(lambda: "starts over without its mark" in forgetful.log(), "it has noticed")
    wait_until(
        lambda: any("recover --lost" in problem.message for problem in problems(ignorant)),
        "it waits as after a reboot",
    )
    assert_refuses(ignorant)

    holder.start()
    assert eventually(lambda: readings.read(ignorant)) == sorted(grid(10))
    assert not any("without its mark" in node.log() for node in (holder, ignorant))


def test_a_fork_that_only_a_node_without_a_vote_can_see_stops_every_node(up):
    cluster = up(nodes=4)
    query = "SELECT node FROM system.nodes WHERE NOT catalog_voter"
    [[number]] = wait_until(lambda: len(found := cluster.sql(query)) == 1 and found, "three vote")
    witness = cluster.node(number)
    forgetful, holder, ignorant = (node for node in cluster.nodes if node is not witness)
    ignorant.kill()
    restore = back_up(forgetful, with_mark=True)
    eventually(lambda: witness.value("SELECT trefoil_snapshot()"))
    witness.sql(readings.create("lost"))
    with witness.paused():
        cluster.kill([holder, forgetful])
        restore()
        forgetful.start()
        ignorant.start()
        eventually(lambda: ignorant.value("SELECT trefoil_snapshot()"))
        for table in ("readings", "other"):
            ignorant.sql(readings.create(table))

    for node in (forgetful, ignorant):
        wait_until(lambda it=node: "the group has forked" in it.log(), f"{node} has stopped")
    for node in (witness, forgetful, ignorant):
        with pytest.raises(psycopg.errors.CannotConnectNow):
            node.sql("SELECT trefoil_snapshot()")
    assert "forked" in {problem.kind for problem in problems(ignorant)}
