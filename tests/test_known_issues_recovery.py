"""What a restore from copies still gets wrong. None of it deletes a disk."""

import re

import pytest

from harness import wait_until
from harness.command import spawn
from test_recovery import recover, until_whole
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
