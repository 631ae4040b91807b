"""What recoveries still get wrong, or need an operator for. See docs/known-issues.md."""

import shutil

import psycopg
import pytest

from harness import eventually, readings, releases, wait_until
from harness.known_issues import StillBroken, known_issue
from harness.steps.incomplete_copies import lose_the_holders_of_a_swapped_table, start_in_format_15
from harness.steps.old_disks import reboot, wipe
from harness.steps.overdue_nodes import lose_the_third_node
from harness.steps.recovery import until_whole
from harness.steps.replacements import start_old_machines_out_of_reach


class ServedApart(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=ServedApart, reason="no message reaches the old machines")
def test_old_machines_that_no_node_of_their_replacement_reaches_do_not_serve_their_old_rows(up, unstarted):
    original, _, rows = start_old_machines_out_of_reach(up, unstarted)
    if eventually(lambda: readings.read(original)) != sorted(rows):
        raise ServedApart("an old machine has answered without the later rows")


def assert_serves_soon(node):
    try:
        wait_until(lambda: node.value("SELECT trefoil_snapshot()"), "it serves", 15)
    except TimeoutError as error:
        raise StillBroken("it waits") from error


@known_issue("it has the same bytes as an old copy would")
def test_a_directory_that_was_just_moved_needs_no_operator_beside_an_emptied_disk(cluster):
    moved, other, emptied = cluster.nodes
    until_whole(cluster)
    wait_until((moved.data / "inode").exists, "it knows its files")
    cluster.kill(cluster.nodes)
    shutil.copytree(moved.data.rename(moved.dir / "original"), moved.data)
    wipe(emptied)()
    reboot(cluster.nodes)
    assert_serves_soon(other)


@known_issue("one of two voters is no majority")
def test_a_disk_that_is_emptied_after_a_demotion_needs_no_operator(up):
    survivor, emptied, overdue = lose_the_third_node(up).nodes
    emptied.kill()
    wipe(emptied)()
    emptied.start(), overdue.start()
    assert_serves_soon(survivor)


def test_a_table_that_is_swapped_right_after_the_upgrade_is_refused_if_its_survivor_lacks_it(up):
    releases.upgrade(cluster := start_in_format_15(up, 5))
    survivor = lose_the_holders_of_a_swapped_table(cluster)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        eventually(lambda: survivor.sql("TABLE t"))
