"""Rare forms that are known to go otherwise than in PostgreSQL. docs/known-issues.md describes them."""

import pytest
from psycopg.errors import BadCopyFileFormat
from psycopg.pq import DiagnosticField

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the planner takes the catalog's names for texts")
def test_the_planner_cuts_a_literal_that_shares_a_type_with_a_name_of_the_catalog(shared_cluster, postgres):
    answers = []
    for server, kind in ((shared_cluster, ""), (postgres, "TEMPORARY")):
        with server.connect() as connection:
            connection.execute(f"CREATE {kind} TABLE {'z' * 63} (time timestamptz, site text, PRIMARY KEY (time, site))")
            sql = f"SELECT count(*) FROM pg_class WHERE relname = coalesce('{'z' * 70}', relname) AND NOT EXISTS (SELECT FROM {'z' * 63})"
            answers.append(connection.execute(sql).fetchall())
    assert answers[0] == answers[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a declared varchar is held as a declared text is")
def test_a_varchar_parameter_before_a_name_is_cut(shared_cluster):
    with shared_cluster.connect() as connection:
        sql = b"SELECT length(coalesce($1, nspname)) FROM pg_namespace"
        assert connection.pgconn.exec_params(sql, [b"x" * 70], [1043]).get_value(0, 0) == b"63"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a parameter's decoder cuts a name without the catalog")
def test_a_table_with_a_long_name_is_found_by_a_parameter_of_type_name(shared_cluster):
    name = "w" * 72
    with shared_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {name} (time timestamptz PRIMARY KEY) WITH (shards = 1)")
        found = connection.pgconn.exec_params(b"SELECT relname FROM pg_class WHERE relname = $1", [name.encode()], [19])
    if found.error_message:
        raise ValueError(found.error_message)
    assert found.ntuples == 1


@pytest.mark.xfail(strict=True, raises=BadCopyFileFormat, reason="the CR is taken for a part of the line's end")
def test_a_line_of_text_may_end_in_an_escaped_cr(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE notes (time timestamptz PRIMARY KEY, note text) WITH (shards = 1)")
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write(b"2026-10-07\ta\\\r\n")
        assert connection.execute("SELECT note FROM notes").fetchone() == ("a\r",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the subscript is refused before the array's type is")
def test_an_element_of_a_parameter_of_names_is_answered_or_refused_as_unsupported(shared_cluster):
    with shared_cluster.connect() as connection:
        result = connection.pgconn.exec_params(b"SELECT 'a'::text = $1[1]", [b"{a}"], [1003])
    assert result.error_field(DiagnosticField.SQLSTATE) in (None, b"0A000")
