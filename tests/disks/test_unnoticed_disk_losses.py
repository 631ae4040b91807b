"""What old and lost disks can still do. Each test fails, and docs/guarantees.md states its limit."""

import shutil
import signal
from contextlib import suppress

import psycopg

from harness import eventually, readings, wait_until
from harness.known_issues import StillBroken, known_issue
from harness.readings import grid
from harness.steps.lapses import write_lost_by_a_partition
from harness.steps.old_disks import (
    back_up,
    lose_a_write_unnoticed,
    lose_one_and_reboot_the_rest,
    lose_writes_to_two_bad_disks,
    reboot,
    snapshot_volume,
    wipe,
    write_in_turn,
)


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
def test_a_volume_that_is_rolled_back_in_a_power_cut_that_empties_another_is_noticed(cluster):
    _, _, survivor = lose_writes_to_two_bad_disks(cluster, snapshot_volume)
    expect_all_or_nothing(survivor, grid(10))


@known_issue("all three disks are just as they would be had two been moved during a power cut")
def test_two_copies_that_were_made_while_the_third_node_was_away_are_noticed(cluster):
    *copied, survivor = cluster.nodes
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    survivor.kill()
    cluster.kill(copied)
    for node in copied:
        shutil.copytree(node.data, node.dir / "copy")
    for node in copied:
        node.start()
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    cluster.kill(copied)
    for node in copied:
        wipe(node)()
        (node.dir / "copy").rename(node.data)
    reboot(cluster.nodes)
    expect_all_or_nothing(survivor, grid(10))


@known_issue("the catalog has forgotten nothing, and nobody who is up has heard of the lost write")
def test_a_snapshot_keeps_its_answer_or_is_refused_when_only_a_partition_loses_a_write_unnoticed(unstarted):
    with write_lost_by_a_partition(unstarted(nodes=4), with_mark=True) as (ignorant, pin, table):
        with suppress(psycopg.errors.SnapshotTooOld):
            found = eventually(lambda: readings.read(ignorant, table, snapshot=pin))
            if found != sorted(grid(10)):
                raise StillBroken(f"{len(found)} of the snapshot's {len(grid(10))} rows")


@known_issue("each survivor could be an old disk, and only the lost node could say that it is not")
def test_two_sound_survivors_of_a_lost_node_come_back_from_a_power_cut_within_its_grace(cluster):
    lose_one_and_reboot_the_rest(cluster)
    try:
        wait_until(lambda: [readings.read(cluster)], "it answers", timeout=10)
    except TimeoutError:
        raise StillBroken("they wait for the lost node, for its replacement or for an operator") from None


@known_issue("receipts are held in memory, so none is left once both survivors have stopped")
def test_two_sound_survivors_of_a_lost_node_come_back_from_a_clean_stop_and_a_reboot_of_both(cluster):
    *survivors, lost = cluster.nodes
    cluster.sql(readings.create())
    lost.kill()
    eventually(lambda: readings.copy(cluster, grid(5)))
    cluster.kill(survivors, signal.SIGTERM)
    reboot(survivors)
    try:
        wait_until(lambda: [readings.read(cluster)], "it answers", timeout=10)
    except TimeoutError:
        raise StillBroken("they wait for the lost node, for its replacement or for an operator") from None
