"""Ways in which a node still passes its --memory. Each test is expected to fail until that is mended."""

import os

import pytest

from harness import eventually
from harness.container import MEMORY, MIB

KEY = "time timestamptz, k int, PRIMARY KEY (time, k)"


class OverBudget(Exception):
    pass


def check_peak(cluster):
    peak = eventually(lambda: cluster.value("SELECT peak_memory_bytes FROM system.nodes"))
    if peak > 512 * MIB:
        raise OverBudget(f"{peak // MIB} MiB")


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a long row is copied many times, whatever the budget")
def test_the_longest_rows_fit_the_smallest_node(up):
    cluster = up(1, memory=MEMORY)
    cluster.sql(f"CREATE TABLE t ({KEY}, note text)")
    for k in range(24):
        eventually(lambda: cluster.sql(f"INSERT INTO t VALUES ('2026-06-01', {k}, %s)", [os.urandom(31 * MIB).hex()]))
        if k % 8 == 7:
            eventually(lambda: cluster.sql("CHECKPOINT"))
        check_peak(cluster)
