"""Queries whose outcome is still not PostgreSQL's. Each test fails, and will say so once it no longer does."""

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=psycopg.errors.OutOfMemory, reason="a sort with a limit keeps its rows in memory")
def test_a_sort_with_a_large_limit_spills(up):
    cluster = up(1, query_memory=64 * 2**20)
    sql = "SELECT n, lpad(md5(n::text), 200) FROM generate_series(1, 500000) n ORDER BY 2 LIMIT 1 OFFSET 499998"
    assert len(cluster.sql(sql)) == 1


@pytest.mark.xfail(strict=True, raises=psycopg.errors.OutOfMemory, reason="all of a union's scans are read at once")
def test_a_union_of_many_large_scans_fits_a_small_query_memory(up):
    cluster = up(threads=4, query_memory=64 * 2**20)
    cluster.sql("CREATE TABLE t (time timestamptz, site text, note text, PRIMARY KEY (time, site)) WITH (shards = 3)")
    for first in range(0, 600_000, 100_000):
        rows = f"generate_series({first}, {first + 99_999}) n"
        cluster.sql(f"INSERT INTO t SELECT to_timestamp(n / 100), 's' || n % 100, md5(n::text) FROM {rows}")
    # All 120 replies are asked for at once, and there is room for seven. Three scans are usually too many.
    union = " UNION ".join(f"SELECT note || {n} FROM t" for n in range(40))
    for node in cluster.nodes:
        assert node.value(f"SELECT count(*) FROM ({union}) x") == 40 * 600_000


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DivisionByZero, reason="the subquery is computed for every row")
@pytest.mark.parametrize("form", ["n = 0 OR {} > 0", "(SELECT CASE WHEN n <> 0 THEN {} > 0 ELSE true END)"])
def test_any_earlier_test_protects_a_correlated_subquery(shared_cluster, form):
    test = form.format("(SELECT max(g / n) FROM generate_series(1, 4) g)")
    assert shared_cluster.value(f"SELECT bool_and({test}) FROM (VALUES (0), (2)) v(n)")
