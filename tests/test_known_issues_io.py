"""Open bugs in how a node meets errors of its disk. Each test fails at its last assertion until the bug is fixed."""

import contextlib
import errno
import shutil

import psycopg
import pytest

from harness import eventually, readings, wait_until
from harness.readings import grid
from test_failing_calls import CHURNING, fsyncs, pytestmark, revive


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
