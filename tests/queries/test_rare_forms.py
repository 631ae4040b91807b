"""Rare forms are answered as in PostgreSQL, or refused as unsupported."""

import pytest
from psycopg.pq import DiagnosticField

from differential.verdict import DIFFERENT, Failure, judge, reply


def compare(cluster, postgres, sql):
    with cluster.connect() as ours, postgres.connect() as theirs:
        own, expected = reply(ours, sql), reply(theirs, sql)
    if isinstance(expected, Failure):
        raise ValueError(expected)
    verdict = judge(own, expected)
    assert verdict.kind != DIFFERENT, verdict.detail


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


def test_an_element_of_a_parameter_of_names_is_answered_or_refused_as_unsupported(shared_cluster):
    with shared_cluster.connect() as connection:
        result = connection.pgconn.exec_params(b"SELECT 'a'::text = $1[1]", [b"{a}"], [1003])
    assert result.error_field(DiagnosticField.SQLSTATE) in (None, b"0A000")


def test_an_operand_beside_a_constant_null_is_not_computed(shared_cluster):
    assert shared_cluster.sql("SELECT div(log(n::numeric, 2), array_lower(ARRAY[1], 2)) FROM generate_series(0, 1) n") == [(None,)] * 2
