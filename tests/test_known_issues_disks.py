"""What old and lost disks can still do. Each test fails until its bug is mended."""

import re
import shutil
from contextlib import suppress

import psycopg
import pytest

from harness import eventually, faketime, readings, wait_until
from harness.readings import grid
from test_old_disks import (
    alone_without_its_list_of_peers,
    back_up,
    grow_from_one_node,
    lose_a_write_unnoticed,
    lose_one_and_reboot_the_rest,
    problems,
    reboot,
    wipe,
    write_in_turn,
)


class StillBroken(AssertionError):
    """Raised only by the check that shows the bug, so that a broken set-up fails the test."""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=StillBroken, reason=reason)


def expect_all_or_nothing(node, rows):
    """A node that refuses for this long is taken to be waiting for an operator, which would be right."""
    try:
        [found] = wait_until(lambda: [readings.read(node)], "it answers", timeout=40)
    except TimeoutError:
        return
    if found != sorted(rows):
        raise StillBroken(f"{len(found)} of {len(rows)} saved rows")


@known_issue("the two nodes that are up hold and hear just what they would after an honest restart")
def test_a_disk_and_mark_that_were_copied_while_a_node_was_away_lose_no_write_while_the_third_is_down(cluster):
    lose_a_write_unnoticed(cluster)
    expect_all_or_nothing(cluster.node(3), grid(10))


@known_issue("all three disks are just as they would be after a power cut that emptied one")
def test_two_bad_disks_are_noticed_even_if_the_copy_was_made_while_the_third_node_was_away(cluster):
    emptied, old, survivor = cluster.nodes
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    survivor.kill()
    restore = back_up(old)
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    cluster.kill([emptied, old])
    wipe(emptied)()
    restore()
    reboot(cluster.nodes)
    expect_all_or_nothing(survivor, grid(10))


def forget_a_snapshot_and_come_back_late(cluster):
    """Returns a snapshot of `grid(10)` that no disk knows of."""
    emptied, old, survivor = cluster.nodes
    stamp = lambda: eventually(lambda: cluster.value("SELECT trefoil_snapshot()"))
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    survivor.kill()
    restore = back_up(old)
    copied = stamp()
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    pin = wait_until(lambda: (now := stamp()) > copied + 4_000_000 and now, "no copy's ceiling is this high")
    cluster.kill([emptied, old])
    wipe(emptied)()
    restore()
    for node in cluster.nodes:
        node.forget_mark()
        node.start(env=faketime.env("+15m"))
    wait_until(lambda: stamp() > pin, "stamps have passed the snapshot again")
    return pin


@known_issue("after a long outage stamps go on from the old ceiling, so those of the forgotten time are issued again")
def test_a_snapshot_from_a_forgotten_time_keeps_its_answer_or_is_refused_even_after_a_long_outage(up):
    # A slow election can skip the very stamp by chance, so one refusal proves nothing.
    for _ in range(4):
        cluster = up()
        pin = forget_a_snapshot_and_come_back_late(cluster)
        with suppress(psycopg.errors.SnapshotTooOld):
            found = eventually(lambda: readings.read(cluster.node(3), snapshot=str(pin)))
            if found != sorted(grid(10)):
                raise StillBroken(f"{len(found)} of the snapshot's {len(grid(10))} rows")
        cluster.close()


@known_issue("nothing is left that tells this start from a first one")
def test_a_founder_without_a_join_list_that_loses_its_list_of_peers_too_founds_no_rival(up):
    cluster = up(nodes=1)
    founder, other = cluster.node(1), cluster.add_node()
    wait_until(lambda: len(cluster.sql("SELECT * FROM system.nodes WHERE catalog_voter")) == 2, "both vote")
    cluster.kill([founder, other])
    shutil.rmtree(founder.data)
    (founder.dir / "peers").unlink()
    earlier = len(founder.log())
    reboot([founder])
    decided = lambda: re.search("founding a new|waiting for a cluster", founder.log()[earlier:])
    if wait_until(decided, "it has decided")[0] == "founding a new":
        raise StillBroken("it founded a rival")


@known_issue("a cluster of one node counts as empty if it has no tables and only its first user, whatever was done to that")
def test_a_new_cluster_whose_first_user_has_a_new_password_is_not_given_up_when_an_earlier_one_calls(up):
    cluster, _ = grow_from_one_node(up)
    with alone_without_its_list_of_peers(cluster, wipe(cluster.node(1))) as founder:
        eventually(lambda: founder.value("SELECT trefoil_snapshot()"))
        eventually(lambda: founder.sql("ALTER USER trefoil PASSWORD 'a-long-enough-password'"))
    has_given_way = lambda: "its own cluster is empty" in founder.log()
    wait_until(lambda: has_given_way() or "other_cluster" in [it.kind for it in problems(founder)], "it has decided")
    if has_given_way():
        raise StillBroken("it gave up the password that it had saved")


@known_issue("each survivor could be an old disk, and only the lost node could say that it is not")
@pytest.mark.parametrize("after", [0, 8], ids=["at once", "long after its grace"])
def test_two_sound_survivors_of_a_lost_node_come_back_from_a_power_cut(up, after):
    cluster = up(grace="2s")
    lose_one_and_reboot_the_rest(cluster, after)
    try:
        wait_until(lambda: [readings.read(cluster)], "it answers", timeout=10)
    except TimeoutError:
        raise StillBroken("they wait for the lost node, for its replacement or for an operator") from None
