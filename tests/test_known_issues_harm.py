"""Ways in which a node still passes its --memory or a time-out, or saves half a statement. Each test is expected to fail until that is mended."""

import contextlib
import os
import time

import psycopg
import pytest

from harness import eventually
from harness.container import MEMORY, MIB

KEY = "time timestamptz, k int, PRIMARY KEY (time, k)"
DAYS = 10


class OverBudget(Exception):
    pass


class Torn(Exception):
    pass


class Overran(Exception):
    pass


def with_many_series(up):
    """The smallest node, with dormant partitions whose series take 120 MB each."""
    cluster = up(1, memory="8GiB")
    node = cluster.node(1)
    node.sql("CREATE TABLE t (time timestamptz, k text, PRIMARY KEY (time, k))")
    for day in range(1, DAYS + 1):
        node.sql(f"INSERT INTO t SELECT '2026-06-{day:02}', lpad(g::text, 2000) FROM generate_series(1, 30000) g")
    node.sql("CHECKPOINT")
    node.kill()
    node.start("--config", node.dir / "config.toml", "--memory", MEMORY)
    return cluster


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


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a scan holds the series of all its partitions at once")
def test_a_scan_of_many_partitions_with_many_series_stays_within_the_budget(up):
    cluster = with_many_series(up)
    for _ in range(5):
        # A node that is over its budget may refuse the rest of the query.
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            eventually(lambda: cluster.sql("SELECT time, k FROM t WHERE k LIKE '%12345'"))
        check_peak(cluster)


@pytest.mark.xfail(strict=True, raises=Overran, reason="the last steps of a cached plan cannot be interrupted")
def test_a_time_out_stops_a_cached_plan_in_its_last_steps(up):
    cluster = up(1)
    cluster.sql(f"CREATE TABLE t ({KEY})")
    cluster.sql("INSERT INTO t SELECT timestamptz '2026-06-01' + g * interval '1 ms', g FROM generate_series(1, 19000) g")
    ages = ", ".join(f"age(max(time), timestamptz '{year}-01-01')" for year in range(1001, 1201))
    with cluster.connect() as connection:

        def seconds(limit):
            connection.execute(f"SET statement_timeout = {round(1000 * limit)}")
            began = time.monotonic()
            connection.execute(f"SELECT k FROM t GROUP BY k HAVING greatest({ages}) IS NULL")
            return time.monotonic() - began

        # The time-out is seen if the plan is not cached yet, or if a busy host delays the scan before those steps.
        for _ in range(30):
            limit = eventually(lambda: seconds(0)) / 3
            with contextlib.suppress(psycopg.errors.QueryCanceled):
                if (took := seconds(limit)) > 2 * limit:
                    raise Overran(f"it was answered after {took:.2f} s, with a time-out of {limit:.2f} s")


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a write loads all the series of a dormant partition, and nothing limits that")
def test_late_rows_for_many_partitions_with_many_series_stay_within_the_budget(up):
    cluster = with_many_series(up)
    for day in range(1, DAYS + 1):
        eventually(lambda: cluster.sql(f"INSERT INTO t VALUES ('2026-06-{day:02} 00:01', '{1:2000}')"))
        eventually(lambda: cluster.sql("CHECKPOINT"))
        check_peak(cluster)


@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a replaced row keeps all its numbers in memory until it is merged, in no share")
def test_overwriting_a_wide_table_stays_within_the_budget(up):
    cluster = up(1, memory=MEMORY)
    cluster.sql(f"CREATE TABLE t ({KEY}, {', '.join(f'v{n} float8' for n in range(254))})")
    for version in range(12):
        rows = f"SELECT timestamptz '2026-06-01' + g * interval '1 ms', 0, {version} FROM generate_series(1, 160000) g"
        # It may be held back, and refused half way.
        with contextlib.suppress(psycopg.OperationalError):
            cluster.sql(f"INSERT INTO t (time, k, v253) {rows}")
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
