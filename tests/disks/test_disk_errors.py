"""Open bugs in how a node meets errors of its disk. Each test fails at its last assertion until the bug is fixed."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually, listing, readings, trefoil, wait_until
from harness.fsync import Power
from harness.readings import grid
from harness.steps.failing_calls import pytestmark  # noqa: F401
from harness.steps.failing_log import one_partition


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


def one_partition_backed_up_and_dropped(cluster, place):
    cluster.sql(readings.create(shards=1))
    eventually(lambda: readings.copy(cluster, grid(2)))
    cluster.settle()
    trefoil("backup", place, "--url", cluster.url)
    eventually(lambda: cluster.sql("DROP TABLE IF EXISTS readings"))


def restore(cluster, place):
    """Its failure is no `AssertionError`, which would pass for the bug."""
    done = trefoil("restore", place, "--url", cluster.url, check=False)
    if done.returncode != 0:
        pytest.fail(done.stdout + done.stderr)


def test_a_power_cut_just_after_a_restore_leaves_no_fetched_files_behind(unstarted, fsyncs, tmp_path):
    cluster = unstarted(nodes=1)
    node, power = cluster.node(1), Power(cluster.node(1))
    fetched = lambda: listing(node.data, "replicas/*/from-backup")
    one_partition_backed_up_and_dropped(cluster.start(fsyncs.env), tmp_path / "backups")
    with ThreadPoolExecutor(1) as thread, contextlib.ExitStack() as until_the_cut:
        with fsyncs.hanging("*/from-backup", calls="unlink") as removing:
            restoring = thread.submit(restore, cluster, tmp_path / "backups")
            wait_until(removing, "the files are installed, and their folder is being removed")
            # A flush or a merge would make the removal durable by the way.
            until_the_cut.enter_context(fsyncs.hanging("*/replicas/*/manifest.next"))
        restoring.result()
        wait_until(lambda: not fetched(), "the folder is gone")
        power.cut()
    node.start()
    wait_until(lambda: readings.read(cluster) == sorted(grid(2)), "the restored rows are served")
    eventually(lambda: cluster.sql("CHECKPOINT"))
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not fetched(), "the folder is gone again", timeout=3)
    assert not fetched()
