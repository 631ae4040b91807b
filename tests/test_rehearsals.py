"""Copies that run at a cluster's addresses may be a rehearsal or a restore. Its nodes never guess which."""

import re

import pytest

from harness import eventually, readings, wait_until
from harness.command import spawn
from test_recovery import assert_everywhere, assert_refused, day, recover, start_with_rows, until_whole, write
from test_recovery_losses import problems, start_copy, stop_and_copy, until_listening

WAITS = "waiting for an operator"


def start_until_it_has_met_a_copy(cluster, node):
    """Returns what it has decided. A node that gives way may exit, so this does not wait for its ports."""
    earlier = len(node.log())
    cluster.processes.append(spawn("node", "--config", node.dir / "config.toml", output=node.dir / "log"))
    verdict = lambda: re.search(f"{WAITS}|stay apart|without this disk", node.log()[earlier:])
    return wait_until(verdict, f"{node} has met a copy")[0]


def restore_with_one_address_reused(up, unstarted):
    """Returns the stopped cluster, the restored one, and the rows of both."""
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    restored = unstarted(3)
    restored.node(3).port, restored.node(3).peer_port = original.node(3).port, original.node(3).peer_port
    for node, copy in zip(original.nodes, restored.nodes):
        start_copy(copy, node.dir / "copy", [copy.peer_port for copy in restored.nodes])
    until_whole(restored)
    return original, restored, rows


def test_old_machines_that_return_after_a_restore_of_all_nodes_elsewhere_do_not_serve_their_old_rows(up, unstarted):
    original, restored, rows = restore_with_one_address_reused(up, unstarted)
    first, second, _ = original.nodes
    rows += write(restored.node(1), day(1))

    assert start_until_it_has_met_a_copy(original, first) == WAITS
    until_listening(first)
    assert_refused(first, "empty this node's disk")
    # The first has to remember it, and to tell the second.
    first.kill()
    restored.node(3).kill()
    first.start()
    assert start_until_it_has_met_a_copy(original, second) == WAITS
    until_listening(second)
    wait_until(lambda: first.sql("SELECT 1 FROM system.nodes WHERE catalog_leader"), "together they have a leader")
    for node in (first, second):
        assert_refused(node, WAITS)
        assert problems(node, "recovery_disputed")
    assert eventually(lambda: readings.read(restored)) == sorted(rows)


@pytest.mark.parametrize("member", ["comes back", "is lost"])
def test_a_cluster_that_waits_because_of_an_undeclared_rehearsal_goes_on_at_an_operators_word(up, unstarted, member):
    original, rehearsal, rows = restore_with_one_address_reused(up, unstarted)
    *live, away = original.nodes
    for node in live:
        assert start_until_it_has_met_a_copy(original, node) == WAITS
        until_listening(node)

    if member == "comes back":
        rehearsal.kill(rehearsal.nodes)
        away.start()
    else:
        recover(live[0], away)
        assert eventually(lambda: readings.read(rehearsal)) == sorted(rows)
    rows += write(live[0], day(1))
    for node in live:
        assert eventually(lambda: readings.read(node)) == sorted(rows)
        assert not list(node.data.glob("former-*"))
    wait_until(lambda: not problems(live[0], "recovery_disputed"), "the problem has gone")


@pytest.mark.parametrize("flags, verdict", [([], WAITS), (["--rehearsal"], "stay apart")])
def test_a_rehearsal_at_a_members_address_leaves_alone_a_stopped_node_that_it_names_as_lost(up, unstarted, flags, verdict):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    first, second, away = original.nodes
    [copy] = unstarted(1).nodes
    copy.port, copy.peer_port = away.port, away.peer_port
    start_copy(copy, away.dir / "copy", [], *flags)
    until_listening(copy)
    recover(copy, first, second)

    assert start_until_it_has_met_a_copy(original, first) == verdict
    copy.kill()
    away.start()
    second.start()
    until_listening(first)
    assert_everywhere(original, rows)
    assert original.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_a_declared_rehearsal_in_a_members_place_does_not_join_the_running_cluster(up, unstarted):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    *live, away = original.nodes
    stop_and_copy(original, [away])
    later = write(live[0], day(1))
    [copy] = unstarted(1).nodes
    copy.port, copy.peer_port = away.port, away.peer_port
    start_copy(copy, away.dir / "copy", [node.peer_port for node in original.nodes], "--rehearsal")

    assert_refused(copy, "node 1 does not answer")
    recover(copy, *live)
    assert eventually(lambda: readings.read(copy)) == sorted(rows)
    assert eventually(lambda: readings.read(live[0])) == sorted(rows + later)
