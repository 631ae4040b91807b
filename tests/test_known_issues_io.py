"""Open bugs in how a node meets errors of its disk. Each test fails at its last assertion until the bug is fixed."""

import contextlib
import errno
import shutil

import psycopg
import pytest

from harness import eventually, readings, wait_until
from harness.readings import grid
from test_failing_calls import CHURNING, fsyncs, pytestmark, revive


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lasting read error is not told from a passing one")
def test_a_node_whose_log_can_never_be_read_is_rebuilt_without_an_operator(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    node = cluster.node(3)
    node.kill()
    with fsyncs.failing(f"{node.data}/log/*.raftlog", "read"):
        revive(cluster, fsyncs)
        wait_until(lambda: not node.is_running() or "start afresh" in node.log(), "it has decided")
    assert "start afresh" in node.log()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log waits only for room and for its own descriptors")
@pytest.mark.parametrize("files, call, error", [("*.raftlog", "write", errno.EIO), ("*/log", "open", errno.EMFILE)])
def test_a_node_outlives_one_failed_call_of_its_log(unstarted, fsyncs, files, call, error):
    cluster = unstarted(nodes=1, **CHURNING).start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    node = cluster.node(1)

    def is_saved():
        with contextlib.suppress(psycopg.Error):
            readings.copy(node, grid(10))
            return True

    with fsyncs.failing(files, call, error, times=1) as failed:
        wait_until(lambda: failed() or (is_saved() and failed()), "the call has failed")
    wait_until(lambda: not node.is_running() or is_saved(), "it has ended, or saves again")
    assert node.is_running()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a flush that finds no room holds writers back at once")
def test_queries_go_on_while_no_flush_of_a_partition_ends(unstarted, fsyncs):
    cluster = unstarted(nodes=1, buffer="16KiB").start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    eventually(lambda: readings.copy(cluster, grid(1)))
    count = None
    with fsyncs.hanging("*.segment"):
        # Each is more than the buffer takes.
        for start in range(100, 400, 100):
            with contextlib.suppress(psycopg.errors.InsufficientResources):
                readings.copy(cluster, grid(range(start, start + 100)))
        with contextlib.suppress(psycopg.errors.CannotConnectNow):
            count = cluster.value("SELECT count(*) FROM readings")
    assert count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node that retires its disk does not wait for room")
def test_a_node_that_must_retire_a_full_disk_waits_for_room(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    node = cluster.node(3)
    node.kill()
    shutil.rmtree(node.data / "log")
    with fsyncs.failing(node.data / "retired.new", "create", errno.ENOSPC) as failed:
        revive(cluster, fsyncs)
        wait_until(failed, "it has found no room for its note")
        wait_until(lambda: not node.is_running() or len(failed()) > 1, "it has ended, or tried again")
    assert len(failed()) > 1
