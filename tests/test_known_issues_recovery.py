"""What a restore from copies still gets wrong. None of it deletes a disk."""

import re

import pytest

from harness import eventually, readings, wait_until
from harness.command import spawn
from test_recovery import day, recover, start_with_rows, until_whole, write
from test_recovery_losses import start_copy, stop_and_copy, until_listening


class GaveWay(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=GaveWay, reason="it is just what a real recovery without that node looks like")
def test_a_rehearsal_at_a_members_address_leaves_alone_a_stopped_node_that_it_names_as_lost(cluster, unstarted):
    until_whole(cluster)
    stop_and_copy(cluster, cluster.nodes)
    first, second, away = cluster.nodes
    [copy] = unstarted(1).nodes
    copy.port, copy.peer_port = away.port, away.peer_port
    start_copy(copy, away.dir / "copy", [])
    until_listening(copy)
    recover(copy, first, second)

    cluster.processes.append(spawn("node", "--config", first.dir / "config.toml", output=first.dir / "log"))
    wait_until(lambda: re.search("stay apart|without this disk", first.log()), "it has met the copy")
    if "without this disk" in first.log():
        raise GaveWay("the original has retired its disk")


class ServedApart(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=ServedApart, reason="it is just what a rehearsal at a member's address looks like")
def test_old_machines_that_return_after_a_restore_of_all_nodes_elsewhere_do_not_serve_their_old_rows(up, unstarted):
    original, rows = start_with_rows(up, 3)
    until_whole(original)
    stop_and_copy(original, original.nodes)
    *old, reused = original.nodes
    restored = unstarted(3)
    restored.node(3).port, restored.node(3).peer_port = reused.port, reused.peer_port
    for node, copy in zip(original.nodes, restored.nodes):
        start_copy(copy, node.dir / "copy", [copy.peer_port for copy in restored.nodes])
    until_whole(restored)
    rows += write(restored.node(1), day(1))

    for node in old:
        original.processes.append(spawn("node", "--config", node.dir / "config.toml", output=node.dir / "log"))
        wait_until(lambda: re.search("stay apart|without this disk", node.log()), f"{node} has met a restored node")
    if sorted(eventually(lambda: readings.read(old[0]))) != sorted(rows):
        raise ServedApart("an old machine has answered without the later rows")
