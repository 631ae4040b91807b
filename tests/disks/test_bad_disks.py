"""A disk that fails or hangs costs no saved write, fills no log, and needs no operator."""

import re
import sys

import psycopg
import pytest

from harness import Load, eventually, readings, wait_until
from harness.readings import LAYOUTS, grid, row
from harness.steps.repair import assert_sound, until_held_by

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs LD_PRELOAD and /proc")


def failed(node):
    """The files whose fsync has been made to fail, in order."""
    return re.findall("failing the fsync of (.*)", node.log())


def replica_on(cluster, node):
    [replica] = [r for r in cluster.replicas() if r.node == node.number]
    return replica


def is_refused(cluster, rows):
    try:
        readings.copy(cluster, rows)
    except psycopg.errors.InsufficientResources:
        return True


@pytest.mark.parametrize("file", ["/*.segment", "/manifest.next", ""], ids=["segment", "manifest", "folder"])
def test_after_a_failed_fsync_on_every_node_at_once_each_replica_writes_anew(unstarted, fsyncs, file):
    cluster = unstarted(log_tail="1KiB").start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, grid(range(0, 5)))
    cluster.sql("CHECKPOINT")
    before = cluster.replicas()

    with fsyncs.failing(f"*/replicas/{before[0].partition}{file}"):
        readings.copy(cluster, grid(range(5, 10)))
        with pytest.raises(psycopg.Error):
            cluster.sql("CHECKPOINT")
        wait_until(lambda: all("will write anew" in n.log() for n in cluster.nodes), "all have failed")
        assert [r.flushed_index for r in cluster.replicas()] == [r.flushed_index for r in before]

    readings.copy(cluster, grid(range(10, 15)))
    cluster.settle()
    wait_until(lambda: all(r.flushed_index == r.applied_index for r in cluster.replicas()), "all have flushed")
    kept = {segment["path"] for replica in before for segment in cluster.inspect(replica)}
    assert kept.isdisjoint(path for node in cluster.nodes for path in failed(node))

    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    for layout in LAYOUTS:
        assert eventually(lambda: readings.read(cluster, layout=layout)) == sorted(grid(15))
    cluster.verify()


@pytest.mark.parametrize("files", ["replicas/*", "log/*"], ids=["store", "log"])
def test_a_node_whose_fsyncs_keep_failing_stops_and_is_rebuilt_elsewhere(up, fsyncs, files):
    cluster = up(nodes=4, grace="2s")
    cluster.sql(readings.create())
    *others, victim = cluster.nodes
    victim.kill()
    # The log's library panics when an fsync fails, which the harness would take for a bug.
    elsewhere = victim.dir / "messages"
    flags = "--config", victim.dir / "config.toml", "--log-file", elsewhere, "--buffer", "1KiB"
    process = victim.start(*flags, env=fsyncs.env)
    with Load(others) as load:
        load.advance()
        wait_until(lambda: any(r.node == victim.number and r.rows for r in cluster.replicas()), "it has rows")
        with fsyncs.failing(f"{victim.data}/{files}"):
            wait_until(lambda: process.poll() is not None, "the node has stopped")
        assert process.returncode == 1 and "the node cannot go on" in elsewhere.read_text()
        until_held_by(cluster, others)
        load.advance()
    assert_sound(cluster, load)


def test_writes_are_refused_while_merging_is_far_behind_and_resume_when_it_catches_up(unstarted, fsyncs):
    cluster = unstarted(buffer="1B").start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    saved = []

    def is_one_more_refused():
        """Each write is flushed at once, into a segment for each hour of the day."""
        rows = [row(3600 * hour + len(saved)) for hour in range(-12, 12)]
        return is_refused(cluster, rows) or saved.extend(rows)

    with fsyncs.hanging("*.segment", threads="background"):
        wait_until(is_one_more_refused, "a write is refused with 53000")
        assert readings.read(cluster) == sorted(saved)
    wait_until(lambda: not is_one_more_refused(), "writes are taken again")
    assert readings.read(cluster) == sorted(saved)
    cluster.verify()


def test_the_log_of_a_replica_that_cannot_flush_stops_growing(unstarted, fsyncs):
    cluster = unstarted(log_limit="256KiB", log_tail="1KiB").start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    saved = grid(1)
    readings.copy(cluster, saved)
    [stuck] = [cluster.node(r.node) for r in cluster.replicas() if r.leader]
    [sound, _] = [node for node in cluster.nodes if node is not stuck]

    def is_one_more_refused():
        start = len(saved) // len(grid(1))
        rows = grid(range(start, start + 50))
        return is_refused(sound, rows) or saved.extend(rows)

    def is_left_behind():
        is_one_more_refused()
        return replica_on(cluster, sound).committed_index > replica_on(cluster, stuck).committed_index + 50

    with fsyncs.hanging(f"{stuck.data}/*.segment"):
        wait_until(is_left_behind, "the other two have gone on without it")
        end = replica_on(cluster, stuck).committed_index
        for _ in range(20):
            wait_until(lambda: not is_one_more_refused(), "a write is saved")
        assert replica_on(cluster, stuck).committed_index == end
        assert readings.read(stuck) == sorted(saved)
    cluster.settle()

    with fsyncs.hanging("*.segment"):
        wait_until(is_one_more_refused, "with every replica stuck, a write is refused with 53000")
        assert eventually(lambda: readings.read(sound)) == sorted(saved)
    wait_until(lambda: not is_one_more_refused(), "writes are taken again")
    cluster.settle()
    cluster.verify()
