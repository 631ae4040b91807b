"""Without `--rehearsal`, a restore and a rehearsal can look the same. None of this deletes a disk."""

import contextlib
import signal

import pytest

from harness import eventually, readings, wait_until
from test_recovery import day, recover, start_with_rows, until_whole, write
from test_recovery_losses import start_copy, stop_and_copy, until_listening
from test_rehearsals import (
    WAITS,
    rehearse_alone,
    restore_with_one_address_reused,
    start_emptied,
    start_until_it_has_met_a_copy,
    start_with_first_node_removed,
)


class ServedApart(AssertionError):
    pass


class Disturbed(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=ServedApart, reason="it is just what a rehearsal looks like")
@pytest.mark.parametrize("place", ["a new machine", "a removed machine"])
def test_old_machines_that_return_after_a_restore_at_no_members_address_do_not_serve_their_old_rows(up, unstarted, place):
    if place == "a new machine":
        original, rows = start_with_rows(up, 3)
        until_whole(original)
        stop_and_copy(original, original.nodes)
        [machine], old = unstarted(1).nodes, original.nodes
    else:
        original, rows = start_with_first_node_removed(up)
        machine, *old = original.nodes
        original.kill(old, signal.SIGTERM)
    restored = rehearse_alone(unstarted, original, old[0], machine)
    later = write(restored, day(1))

    for node in old:
        node.start()
    if not set(later) <= set(eventually(lambda: readings.read(old[0]))):
        raise ServedApart("an old machine has answered without the later rows")


@pytest.mark.xfail(strict=True, raises=Disturbed, reason="it is just what a real restore looks like")
def test_an_undeclared_rehearsal_at_a_members_address_does_not_make_a_stopped_cluster_wait(up, unstarted):
    original, _, _ = restore_with_one_address_reused(up, unstarted)
    if start_until_it_has_met_a_copy(original, original.node(1)) == WAITS:
        raise Disturbed("the original waits for an operator")


@pytest.mark.xfail(strict=True, raises=Disturbed, reason="it is just what a real restore looks like")
def test_an_undeclared_rehearsal_at_most_voters_addresses_leaves_alone_a_node_that_it_names_as_lost(up, unstarted):
    original, _ = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    first, *away = original.nodes
    copies = unstarted(2).nodes
    for node, copy in zip(away, copies):
        copy.port, copy.peer_port = node.port, node.peer_port
        start_copy(copy, node.dir / "copy", [it.peer_port for it in away])
        until_listening(copy)
    recover(copies[0], first)
    for copy in copies:
        eventually(lambda: copy.value("SELECT trefoil_snapshot()"))
    start_until_it_has_met_a_copy(original, first)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: "without this disk" in first.log(), "it has given way")
        raise Disturbed("the original has retired its disk")


@pytest.mark.xfail(strict=True, raises=Disturbed, reason="it is just what a real restore looks like")
def test_an_undeclared_rehearsal_whose_join_list_names_real_nodes_leaves_alone_one_that_it_names_as_lost(up, unstarted):
    original, _ = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    first, second, away = original.nodes
    [copy] = unstarted(1).nodes
    copy.port, copy.peer_port = away.port, away.peer_port
    start_copy(copy, away.dir / "copy", [node.peer_port for node in original.nodes])
    until_listening(copy)
    recover(copy, first, second)
    eventually(lambda: copy.value("SELECT trefoil_snapshot()"))

    start_until_it_has_met_a_copy(original, first)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: "without this disk" in first.log(), "it has given way")
        raise Disturbed("the original has retired its disk")


@pytest.mark.xfail(strict=True, raises=Disturbed, reason="it is just what a real restore looks like")
def test_an_emptied_node_does_not_join_an_undeclared_rehearsal_while_its_other_seeds_are_down(up, unstarted):
    original, _ = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    away, _, emptied = original.nodes
    copy = rehearse_alone(unstarted, original, away, away)
    eventually(lambda: copy.value("SELECT trefoil_snapshot()"))

    log = start_emptied(original, emptied)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: "joined as node" in log(), "it has joined the only seed that is up")
        raise Disturbed("the emptied node has joined the copy")
