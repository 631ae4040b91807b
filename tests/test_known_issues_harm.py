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
    for k in range(8):
        eventually(lambda: cluster.sql(f"INSERT INTO t VALUES ('2026-06-01', {k}, %s)", [os.urandom(31 * MIB).hex()]))
    cluster.sql("CHECKPOINT")
    check_peak(cluster)


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a scan holds the series of all its partitions at once")
def test_a_scan_of_many_partitions_with_many_series_stays_within_the_budget(up):
    cluster = up(1, memory="8GiB")
    node = cluster.node(1)
    node.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    for day in range(1, 9):
        node.sql(f"INSERT INTO t SELECT '2026-06-0{day}', lpad(g::text, 2000) FROM generate_series(1, 30000) g")
    node.sql("CHECKPOINT")
    node.kill()
    node.start("--config", node.dir / "config.toml", "--memory", MEMORY)
    eventually(lambda: node.sql("SELECT time, k FROM t WHERE k LIKE '%12345'"))
    check_peak(cluster)
