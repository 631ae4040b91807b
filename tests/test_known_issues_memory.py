"""Ways in which readers still take a node past its --memory. Each test is expected to fail until that is mended."""

import contextlib

import psycopg
import pytest

from harness import eventually
from harness.container import MIB
from test_eviction import DAYS, late_rows, restart, with_many_series


class OverBudget(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a scan that began while a replica was awake keeps its series, in no share")
def test_idle_cursors_do_not_keep_the_series_of_partitions_that_were_being_written(up):
    cluster = with_many_series(up)
    restart(cluster.node(1))
    with contextlib.ExitStack() as cursors:
        for day in range(1, DAYS + 1):
            eventually(lambda: cluster.sql(late_rows([day])))
            eventually(lambda: cluster.sql(f"SELECT time FROM t WHERE time = '2026-06-{day:02} 00:01'"))
            connection = cursors.enter_context(cluster.connect())
            # A node that is near its budget may refuse it.
            with contextlib.suppress(psycopg.OperationalError):
                query = f"SELECT k FROM t WHERE time >= '2026-06-{day:02}' AND time < '2026-06-{day + 1:02}'"
                connection.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; FETCH 1 FROM c")
            # Past its budget, it may refuse anything.
            if (peak := eventually(lambda: cluster.value("SELECT peak_memory_bytes FROM system.nodes"))) > 512 * MIB:
                raise OverBudget(f"{peak // MIB} MiB")
