"""Frames that are packed, and in no segment yet, are as safe as any other saved rows."""

import errno
import shutil
import signal

import pytest

from harness import readings, wait_until
from harness.fsync import Power
from harness.readings import LAYOUTS, grid
from harness.releases import current, previous
from harness.steps.backup import backup, restore
from harness.steps.corruption import flip
from harness.steps.failing_calls import pytestmark, rows_served  # noqa: F401

#: A few seconds of these rows fill a buffer, and the log keeps nothing that a replica has saved.
SIZES = {"block_rows": 64, "buffer": "32KiB", "log_tail": "1KiB"}


def packs(node):
    return sorted(node.data.rglob("*.pack"))


def write(cluster, seconds):
    """A second at a time, and then a correction."""
    rows = grid(seconds, turbines=24, sensors=10)
    for start in range(0, len(rows), 240):
        readings.copy(cluster, rows[start : start + 240])
    rows[7] = rows[7]._replace(value=-1.0)
    readings.copy(cluster, [rows[7]])
    return rows


def packed(cluster):
    """Saves rows on both sides of the end of a spell, and waits until only packs are needed for them."""
    cluster.sql(readings.create(shards=1))
    rows = write(cluster, range(280, 320))
    until_saved(cluster)
    assert all(len(packs(node)) > 1 for node in cluster.nodes)
    return sorted(rows)


def until_saved(cluster):
    query = "SELECT count(*) FROM system.replicas WHERE flushed_index < committed_index"
    wait_until(lambda: cluster.value(query) == 0, "every replica has saved its rows")


def assert_whole(cluster, rows):
    cluster.settle()
    for layout in {replica.layout for replica in cluster.replicas()}:
        assert readings.read(cluster, layout=layout) == rows, layout


def test_packed_rows_outlast_a_power_cut_and_end_in_segments(unstarted, fsyncs):
    cluster = unstarted(**SIZES)
    powers = [Power(node) for node in cluster.nodes]
    rows = packed(cluster.start(fsyncs.env))
    cluster.kill(cluster.nodes)
    for power in powers:
        power.cut()
    assert rows_served(cluster, fsyncs) == rows
    rows = sorted(rows + write(cluster, range(320, 330)))
    assert_whole(cluster, rows)
    cluster.sql("CHECKPOINT")
    wait_until(lambda: not any(packs(node) for node in cluster.nodes), "the packs are removed")
    assert_whole(cluster, rows)
    cluster.verify()


@pytest.mark.parametrize("call, error", [("fsync", errno.EIO), ("write", errno.ENOSPC), ("create", errno.EMFILE)])
def test_a_pack_that_could_not_be_written_loses_no_row(unstarted, fsyncs, call, error):
    cluster = unstarted(nodes=1, **SIZES)
    power = Power(cluster.node(1))
    rows = packed(cluster.start(fsyncs.env))
    with fsyncs.failing("*.pack", call, error, times=1) as failed:
        rows = sorted(rows + write(cluster, range(320, 325)))
        wait_until(failed, "the call has failed")
    until_saved(cluster)
    power.cut()
    assert rows_served(cluster, fsyncs) == rows


def test_an_only_replica_comes_back_after_its_packs_could_not_be_read_for_a_while(unstarted, fsyncs):
    cluster = unstarted(nodes=1, **SIZES).start(fsyncs.env)
    rows, node = packed(cluster), cluster.node(1)
    node.kill()
    with fsyncs.failing("*.pack", "read"):
        node.start(env=fsyncs.env)
        wait_until(lambda: "cannot salvage" in node.log(), "it has given up once")
    assert rows_served(cluster, fsyncs) == rows


def test_a_replica_whose_pack_is_damaged_copies_a_peer(up):
    cluster = up(**SIZES)
    rows, node = packed(cluster), cluster.node(2)
    node.kill(signal.SIGKILL)
    flip(packs(node)[0])
    node.start()
    wait_until(lambda: "copied partition" in node.log(), "it is replaced")
    assert_whole(cluster, rows)
    assert {replica.layout for replica in cluster.replicas()} == set(LAYOUTS)


@pytest.mark.parametrize("release", [current, previous])
def test_an_emptied_node_gets_the_packed_rows_without_its_peers_writing_a_segment(unstarted, fsyncs, release):
    with release():
        cluster = unstarted(**SIZES).start()
    rows, (*donors, emptied) = packed(cluster), cluster.nodes
    for node in donors:
        node.kill(signal.SIGTERM)
        node.start(env=fsyncs.env)
        cluster.settle()
    with fsyncs.hanging("*.segment"):
        emptied.kill()
        shutil.rmtree(emptied.data)
        with release():
            emptied.start()
        wait_until(lambda: "copied partition" in emptied.log(), "it has a copy")
    wait_until(lambda: len(cluster.replicas()) == 3 and {it.state for it in cluster.replicas()} == {"ready"}, "it counts")
    assert_whole(cluster, sorted(rows + write(cluster, range(320, 325))))
    cluster.verify()


def test_a_backup_and_a_transaction_have_the_packed_rows(up, tmp_path):
    cluster = up(**SIZES)
    rows = packed(cluster)
    with cluster.connect() as connection, connection.transaction():
        connection.execute("UPDATE readings SET value = 5 WHERE sensor = 'x003'")
        connection.execute("DELETE FROM readings WHERE turbine = 't002'")
        rows = [it._replace(value=5.0) if it.sensor == "x003" else it for it in rows if it.turbine != "t002"]
        assert sorted(connection.execute("SELECT * FROM readings").fetchall()) == rows
    backup(cluster, tmp_path / "place")
    target = up(nodes=1)
    restore(target, tmp_path / "place")
    assert readings.read(target) == rows
    assert_whole(cluster, rows)
