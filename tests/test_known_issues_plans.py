"""Queries whose outcome is still not PostgreSQL's. Each test fails, and will say so once it no longer does."""

import psycopg
import pytest


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.DivisionByZero, reason="a correlated subquery is run for every outer row"
)
def test_case_protects_a_correlated_subquery(shared_cluster):
    sql = """SELECT CASE WHEN n <> 0 THEN (SELECT max(g / n) FROM generate_series(1, 4) g) END
        FROM (VALUES (0), (2)) v(n)"""
    assert shared_cluster.sql(sql) == [(None,), (2,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="outer values are grouped, which makes -0 into 0")
def test_a_correlated_subquery_sees_the_sign_of_an_outer_zero(shared_cluster):
    sql = "SELECT (SELECT max(x::text || g) FROM generate_series(1, 2) g) FROM (VALUES ('-0'::float8), (1)) v(x)"
    assert shared_cluster.sql(sql) == [("-02",), ("12",)]
