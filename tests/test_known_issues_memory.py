"""Ways in which readers still take a node past its --memory. Each test is expected to fail until that is mended."""

import contextlib

import pytest

from harness import eventually, wait_until
from harness.container import MIB, status_bytes
from test_eviction import idle_cursor, with_many_series


class Uncounted(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Uncounted, reason="the batches on their way from a scan are in no share")
def test_the_rows_that_idle_cursors_have_read_ahead_are_counted(up):
    cluster = with_many_series(up, days=1)
    node = cluster.node(1)
    counted = lambda: node.value("SELECT used_bytes FROM system.memory WHERE share = 'queries'")
    uncounted = lambda: status_bytes(node, "RssAnon") - counted()
    with contextlib.ExitStack() as stack:
        # Each reads about 50 MiB ahead. The series and all else take under 200 MiB.
        for _ in range(16):
            eventually(lambda: idle_cursor(cluster, 1, stack))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: uncounted() > 400 * MIB, "the scans have read ahead")
            raise Uncounted("over 400 MiB")
