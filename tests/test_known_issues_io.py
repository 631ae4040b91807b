"""Open bugs in how a node meets errors of its disk. Each test fails at its last assertion until the bug is fixed."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from test_failing_calls import fsyncs, pytestmark
from test_failing_log import one_partition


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
