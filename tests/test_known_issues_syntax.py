"""Rare forms that are known to go otherwise than in PostgreSQL. The README's known issues describe them."""

import pytest

from differential.verdict import DIFFERENT, Failure, judge, reply


def compare(cluster, postgres, sql):
    with cluster.connect() as ours, postgres.connect() as theirs:
        own, expected = reply(ours, sql), reply(theirs, sql)
    if isinstance(expected, Failure):
        raise ValueError(expected)
    verdict = judge(own, expected)
    assert verdict.kind != DIFFERENT, verdict.detail


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parser lacks the form, and nothing tells it from a mistake")
@pytest.mark.parametrize(
    "sql",
    [
        "WITH unnest AS (SELECT 1) SELECT * FROM unnest",
        "SELECT * FROM (SELECT 1) semi",
        "SELECT OPERATOR(pg_catalog.-) 1",
        "SELECT 1 OPERATOR(pg_catalog.=) ANY (ARRAY[1])",
        "SELECT normalize('a', NFC)",
        "SELECT 1 FETCH FIRST +1 ROWS ONLY",
        "SELECT ALL",
    ],
)
def test_a_rare_form_of_syntax_is_answered_or_refused_as_unsupported(shared_cluster, postgres, sql):
    compare(shared_cluster, postgres, sql)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the names of tables can be longer than PostgreSQL's")
@pytest.mark.parametrize("value", ["length(repeat('x', 70)::name)", f"n = '{'x' * 70}'"], ids=["cast", "literal"])
def test_a_query_of_the_catalog_cuts_a_name_as_postgresql_does(shared_cluster, postgres, value):
    compare(shared_cluster, postgres, f"SELECT {value} FROM (SELECT repeat('x', 63)::name AS n FROM pg_namespace LIMIT 1) q")
