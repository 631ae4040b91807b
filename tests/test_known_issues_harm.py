"""Ways in which a node still passes its --memory, or saves half a statement. Each test is expected to fail until that is mended."""

import contextlib
import os

import psycopg
import pytest

from harness import eventually
from harness.container import MEMORY, MIB

KEY = "time timestamptz, k int, PRIMARY KEY (time, k)"


class OverBudget(Exception):
    pass


class Torn(Exception):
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


@pytest.mark.xfail(strict=True, raises=Torn, reason="rows that take over 80 MiB in memory are saved as several writes")
def test_a_small_copy_into_one_partition_of_a_wide_table_is_all_or_nothing(up):
    cluster = up(1, memory=MEMORY)
    cluster.sql(f"CREATE TABLE t ({KEY}, {', '.join(f'v{n} float8' for n in range(12))})")
    # Its 18 MB have more series than the node has room for.
    rows = 1_000_000
    with contextlib.suppress(psycopg.OperationalError), cluster.connect() as connection:
        with connection.cursor().copy("COPY t (time, k) FROM STDIN") as sink:
            sink.write("".join(f"2026-06-01\t{k}\n" for k in range(rows)))
    if (saved := eventually(lambda: cluster.value("SELECT count(*) FROM t"))) not in (0, rows):
        raise Torn(f"{saved} of {rows} rows were saved")
