"""Queries whose outcome is still not PostgreSQL's. Each test fails, and will say so once it no longer does."""

import contextlib

import psycopg
import pytest


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.DivisionByZero, reason="a correlated subquery is run for every outer row"
)
def test_case_protects_a_correlated_subquery(shared_cluster):
    sql = """SELECT CASE WHEN n <> 0 THEN (SELECT max(g / n) FROM generate_series(1, 4) g) END
        FROM (VALUES (0), (2)) v(n)"""
    assert shared_cluster.sql(sql) == [(None,), (2,)]


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.CardinalityViolation, reason="a correlated subquery is run for every outer row"
)
def test_coalesce_protects_a_correlated_subquery_of_several_rows(shared_cluster):
    sql = "SELECT coalesce(known, (SELECT g FROM generate_series(1, 4) g WHERE g <= n)) FROM (VALUES (7, 2), (NULL, 1)) v(known, n)"
    assert shared_cluster.sql(sql) == [(7,), (1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a correlated subquery is run once for each outer value")
def test_a_correlated_subquery_draws_anew_for_each_outer_row(shared_cluster):
    sql = """SELECT count(DISTINCT (SELECT max(random()) FROM generate_series(1, 4) g WHERE g > n))
        FROM (SELECT i % 2 AS n FROM generate_series(1, 100) i) v"""
    assert shared_cluster.value(sql) > 90


@pytest.mark.xfail(strict=True, raises=psycopg.errors.ProgramLimitExceeded, reason="each use of a CTE repeats its scans")
def test_a_query_that_expands_to_too_many_scans_is_answered_or_unsupported(shared_cluster):
    shared_cluster.sql("CREATE TABLE scanned (time timestamptz, site text, n int, PRIMARY KEY (time, site))")
    every = " UNION ALL ".join(["SELECT n FROM scanned"] * 101)
    uses = ", ".join(f"(SELECT max(n) + {n} FROM every)" for n in range(10))
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        shared_cluster.sql(f"WITH every AS ({every}) SELECT {uses}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal keys and equal aggregates are computed once")
@pytest.mark.parametrize(
    "sql",
    [
        """SELECT count(*) = 36 FROM
            (SELECT floor(random() * 6) AS a, floor(random() * 6) AS b FROM generate_series(1, 9999) GROUP BY 1, 2) AS dice""",
        "SELECT sum(random()) <> sum(random()) FROM generate_series(1, 9999)",
    ],
    ids=["keys", "aggregates"],
)
def test_random_values_that_are_written_alike_are_drawn_apart(shared_cluster, sql):
    assert shared_cluster.value(sql)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedFunction, reason="a subquery types parameters by itself")
def test_a_parameter_that_is_a_time_stays_one_in_a_subquery(shared_cluster):
    sql = """SELECT count(*) FROM (VALUES (now())) v(t)
        WHERE t >= $1 AND EXISTS (SELECT FROM generate_series(1, 2) WHERE t < $1 + interval '1 day')"""
    with shared_cluster.connect() as connection:
        assert psycopg.RawCursor(connection).execute(sql, ["2020-01-01"]).fetchall() == [(0,)]
