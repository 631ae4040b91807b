"""Copies that run at a cluster's addresses may be a rehearsal or a restore. Its nodes never guess which."""

import re
import shutil
import signal

import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.command import spawn
from test_recovery import assert_everywhere, assert_refused, day, recover, restore, start_with_rows, until_whole, write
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


def test_lost_machines_that_return_after_a_restore_of_one_node_in_its_place_start_afresh(up):
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    stop_and_copy(cluster, cluster.nodes)
    *lost, restored = cluster.nodes
    restore(restored)
    restored.start()
    until_listening(restored)
    recover(restored, *lost)
    rows += write(restored, day(1))

    for node in lost:
        start_until_it_has_met_a_copy(cluster, node)
        wait_until(lambda: "without this disk" in node.log(), f"{node} has given way")
    assert_everywhere(cluster, rows)


def rehearse_alone(unstarted, original, copied, machine, *flags):
    """Recovers the copy of one node without all the others, at the address of a `machine`."""
    [copy] = unstarted(1).nodes
    copy.port, copy.peer_port = machine.port, machine.peer_port
    start_copy(copy, copied.dir / "copy", [], *flags)
    until_listening(copy)
    recover(copy, *(node for node in original.nodes if node.number != copied.number))
    return copy


def until_saved(nodes):
    """Waits until these nodes' disks have every change to the catalog so far."""
    eventually(lambda: nodes[0].sql("CREATE TABLE IF NOT EXISTS afterwards (time timestamptz, PRIMARY KEY (time))"))
    for node in nodes:
        wait_until(lambda: b"afterwards" in (node.data / "catalog").read_bytes(), f"{node} has saved its catalog")


def start_with_first_node_removed(up):
    """Returns the cluster, whose join lists still begin with that node, and its rows. Each node has a copy."""
    cluster, rows = start_with_rows(up, 4)
    until_whole(cluster)
    stop_and_copy(cluster, cluster.nodes)
    for node in cluster.nodes:
        node.start()
    until_whole(cluster)
    away, *live = cluster.nodes
    trefoil("drain", away.number, "--url", live[0].url)
    away.kill(signal.SIGTERM)
    trefoil("remove", away.number, "--url", live[0].url)
    until_saved(live)
    return cluster, rows


@pytest.mark.parametrize("end", ["every voter is up", "the copy has gone"])
def test_an_undeclared_rehearsal_of_a_removed_node_on_its_machine_needs_no_operator(up, unstarted, end):
    original, rows = start_with_first_node_removed(up)
    away, first, second, third = original.nodes
    original.kill([first, second, third], signal.SIGTERM)
    copy = rehearse_alone(unstarted, original, away, away)

    assert start_until_it_has_met_a_copy(original, first) != "without this disk"
    if end == "the copy has gone":
        copy.kill()
    else:
        third.start()
    second.start()
    for node in (first, second):
        assert eventually(lambda: readings.read(node)) == sorted(rows)


def test_an_undeclared_rehearsal_where_a_member_used_to_be_leaves_a_stopped_cluster_alone(up, unstarted):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    moved, second, third = original.nodes
    stop_and_copy(original, [moved])
    [elsewhere] = unstarted(1).nodes
    arguments = ("--config", moved.dir / "config.toml", "--base-port", elsewhere.port)
    moved.start(*arguments)
    eventually(lambda: elsewhere.value("SELECT trefoil_snapshot()"))
    for node in (second, third):
        has_it = lambda: f":{elsewhere.peer_port}".encode() in (node.data / "catalog").read_bytes()
        wait_until(has_it, f"{node} has saved the new address")
    original.kill(original.nodes, signal.SIGTERM)
    rehearse_alone(unstarted, original, moved, moved)

    assert start_until_it_has_met_a_copy(original, second) == WAITS
    third.start()
    moved.start(*arguments)
    for node in (second, third):
        assert eventually(lambda: readings.read(node)) == sorted(rows)


@pytest.mark.parametrize("flags", [[], ["--rehearsal"]])
def test_an_emptied_node_does_not_join_a_rehearsal_that_is_first_on_its_list(up, unstarted, flags):
    original, rows = start_with_first_node_removed(up)
    away, *others, emptied = original.nodes
    rows += write(emptied, day(1))
    rehearse_alone(unstarted, original, others[0], away, *flags)

    original.kill([emptied, *others] if flags else [emptied], signal.SIGTERM)
    shutil.rmtree(emptied.data)
    earlier = len(emptied.log())
    original.processes.append(spawn("node", "--config", emptied.dir / "config.toml", output=emptied.dir / "log"))
    if flags:
        # Only the flag tells it that the silent seeds may be its cluster.
        has_asked = lambda: re.search("to admit this node|joined as node", emptied.log()[earlier:])
        assert wait_until(has_asked, "it has asked the copy")[0] == "to admit this node"
        for node in others:
            node.start()
    assert eventually(lambda: readings.read(emptied)) == sorted(rows)


def start_emptied(cluster, node):
    """Returns a function that gives all that it has logged since."""
    shutil.rmtree(node.data)
    earlier = len(node.log())
    cluster.processes.append(spawn("node", "--config", node.dir / "config.toml", output=node.dir / "log"))
    return lambda: node.log()[earlier:]


def test_an_emptied_node_does_not_join_a_declared_rehearsal_while_its_other_seeds_are_not_ready(up, unstarted):
    original, _ = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    away, restored, emptied = original.nodes
    copy = rehearse_alone(unstarted, original, away, away, "--rehearsal")
    eventually(lambda: copy.value("SELECT trefoil_snapshot()"))
    restore(restored)
    restored.start()
    until_listening(restored)

    log = start_emptied(original, emptied)
    has_asked = lambda: re.search("to admit this node|joined as node", log())
    assert wait_until(has_asked, "it has asked the copy")[0] == "to admit this node"


def test_an_emptied_node_joins_its_restored_cluster_although_another_is_later_on_its_list(up):
    # Without a majority it cannot admit the node, even if the restored cluster should be slow to.
    other = up(3)
    until_whole(other)
    other.kill(other.nodes[1:])
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    stop_and_copy(cluster, cluster.nodes)
    restored, emptied, away = cluster.nodes
    restore(restored)
    restored.start()
    until_listening(restored)
    recover(restored, emptied, away)

    shutil.rmtree(emptied.data)
    seeds = f"127.0.0.1:{restored.peer_port},127.0.0.1:{other.node(1).peer_port}"
    emptied.start("--config", emptied.dir / "config.toml", "--join", seeds)
    assert eventually(lambda: readings.read(emptied)) == sorted(rows)
