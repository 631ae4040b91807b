"""What a restore from copies still gets wrong. None of it deletes a disk."""

import re
import shutil
import signal

import pytest

from harness import eventually, readings, wait_until
from harness.command import spawn
from test_recovery import back_up, day, recover, restore_all, start_with_rows, until_whole, voters_first, write
from test_recovery_losses import problems, start_copy, until_listening


class RowsLeftOut(AssertionError):
    pass


class GaveWay(AssertionError):
    pass


def expect_rows(node, rows):
    found = eventually(lambda: readings.read(node))
    if found != sorted(rows):
        wait_until(lambda: problems(node, "kept_disk"), "what was left out is kept")
        raise RowsLeftOut(f"{len(found)} of {len(rows)} rows")


@pytest.mark.xfail(strict=True, raises=RowsLeftOut, reason="a damaged replica yields to a sound one that is behind it")
def test_a_restore_keeps_the_later_writes_in_the_log_of_a_damaged_replica(cluster):
    cluster.sql(readings.create(shards=1))
    rows = write(cluster, day(0))
    cluster.sql("CHECKPOINT")
    until_whole(cluster)
    *early, late = cluster.nodes
    for node in early:
        back_up(node)
    rows += write(cluster, day(0, second=1))
    until_whole(cluster)
    back_up(late)
    [manifest] = (late.dir / "copy").glob("replicas/*/manifest")
    with open(manifest, "r+b") as file:
        file.seek(40)
        file.write(b"rot")

    restore_all(cluster)
    expect_rows(late, rows)


@pytest.mark.xfail(strict=True, raises=RowsLeftOut, reason="only a catalog says which window a replica belongs to")
def test_a_recovery_keeps_a_window_that_only_replicas_remember(up):
    cluster, _ = start_with_rows(up, 4)
    until_whole(cluster)
    *lost, survivor = voters_first(cluster)
    back_up(survivor)
    write(cluster, day(1))
    until_whole(cluster)
    held = sum(replica.rows for replica in cluster.replicas() if replica.node == survivor.number)
    cluster.kill(cluster.nodes)
    # A node saves its copy of the catalog a little after its log.
    shutil.copy(survivor.dir / "copy" / "catalog", survivor.data)
    survivor.start()
    until_listening(survivor)
    recover(survivor, *lost)

    if (found := eventually(lambda: survivor.value("SELECT count(*) FROM readings"))) != held:
        wait_until(lambda: problems(survivor, "kept_disk"), "what was left out is kept")
        raise RowsLeftOut(f"{found} of {held} rows")


@pytest.mark.xfail(strict=True, raises=GaveWay, reason="a node that starts cannot tell a rehearsal from a restore")
def test_a_rehearsal_at_a_members_address_leaves_a_stopped_cluster_alone(cluster, unstarted):
    until_whole(cluster)
    cluster.kill(cluster.nodes, signal.SIGTERM)
    first, _, away = cluster.nodes
    rehearsal = unstarted(3)
    rehearsal.node(3).port, rehearsal.node(3).peer_port = away.port, away.peer_port
    for node, copy in zip(cluster.nodes, rehearsal.nodes):
        shutil.copytree(node.data, node.dir / "copy")
        start_copy(copy, node.dir / "copy", [copy.peer_port for copy in rehearsal.nodes])
    until_whole(rehearsal)

    # It exits as soon as it has given way, since its number is taken.
    cluster.processes.append(spawn("node", "--config", first.dir / "config.toml", output=first.dir / "log"))
    wait_until(lambda: re.search("stay apart|without this disk", first.log()), "it has met the copy")
    if "without this disk" in first.log():
        raise GaveWay("the original has retired its disk")
