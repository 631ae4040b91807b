"""Rows that a restore from copies still leaves out, although a copy holds them. It sets them aside."""

import shutil

import pytest

from harness import eventually, readings, wait_until
from test_recovery import back_up, day, recover, restore_all, start_with_rows, until_whole, voters_first, write
from test_recovery_losses import problems, until_listening


class RowsLeftOut(AssertionError):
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
