"""Open bugs in how a node meets errors of its disk. Each test fails at its last assertion until the bug is fixed."""

import contextlib
import errno
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.readings import grid
from test_failing_calls import filled, fsyncs, pytestmark
from test_failing_log import one_partition


class HeldUp(AssertionError):
    pass


class CalledReady(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the write is saved, and there is no memory to apply it in")
def test_queries_go_on_while_flushes_hang_after_a_write_that_outgrows_the_buffers(unstarted, fsyncs):
    cluster, count = unstarted(nodes=1, buffer="16KiB", memory="512MiB").start(fsyncs.env), None
    write = one_partition(cluster, "t")
    # After this, only the next write can begin a flush.
    cluster.sql("CHECKPOINT")
    with ThreadPoolExecutor(1) as thread, fsyncs.hanging("*.segment") as hung:
        thread.submit(write, 65_000)
        wait_until(hung, "its first part is being flushed")
        with contextlib.suppress(psycopg.OperationalError):
            count = cluster.value("SELECT count(*) FROM t")
    assert count == 65_000


@pytest.mark.xfail(strict=True, raises=HeldUp, reason="a restore waits for the download of every replica")
def test_one_node_whose_disk_hangs_holds_up_no_restore(unstarted, fsyncs, tmp_path):
    cluster = unstarted().start(fsyncs.env)
    filled(cluster)
    cluster.settle()
    trefoil("backup", tmp_path / "backups", "--url", cluster.url)
    restore = "restore", tmp_path / "backups", "--table", "readings", "--as", "again", "--url", cluster.url
    with ThreadPoolExecutor(1) as thread, fsyncs.hanging("*/node-3/*.segment") as hung:
        restoring = thread.submit(trefoil, *restore)
        wait_until(hung, "the third node is syncing a file")
        has_ended = bool(wait([restoring], timeout=20).done)
    restoring.result()
    if not has_ended:
        raise HeldUp


@pytest.mark.xfail(strict=True, raises=CalledReady, reason="its leader says nothing of a short lag")
def test_a_replica_whose_log_has_had_no_room_for_one_write_is_not_ready(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    cluster.sql(readings.create(shards=1))
    eventually(lambda: readings.copy(cluster, grid(1)))

    def is_called_ready():
        cluster.settle()
        full = cluster.node(max(it.node for it in cluster.replicas() if not it.leader))
        state = lambda: next(it.state for it in cluster.replicas() if it.node == full.number)
        with fsyncs.failing(f"{full.data}/log/*.raftlog", "write", errno.ENOSPC) as failed:
            eventually(lambda: readings.copy(cluster, grid(range(1, 2))))
            wait_until(failed, "its log has had no room")
            try:
                wait_until(lambda: state() != "ready", "it is not called ready", timeout=5)
            except TimeoutError:
                return True

    # A busy host may make it look far behind, or out of reach.
    if any(is_called_ready() for _ in range(8)):
        raise CalledReady
