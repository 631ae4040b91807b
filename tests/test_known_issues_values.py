"""Answers that are known to differ from PostgreSQL's. The README's known issues describe them."""

import uuid

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="there are no arrays of names, and a recursion drops the label")
@pytest.mark.parametrize(
    "value", ["ARRAY[current_user]", "* FROM (WITH RECURSIVE r(n) AS (SELECT user UNION SELECT n FROM r) SELECT n FROM r) x"]
)
def test_a_name_keeps_its_type_in_an_array_and_a_recursion(shared_cluster, postgres, value):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        [[own], [expected]] = (it.execute(f"SELECT {value}").description for it in (ours, theirs))
    assert own.type_code == expected.type_code


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DatatypeMismatch, reason="the argument is not in the plan")
def test_a_parameter_within_pg_typeof_takes_its_type_from_its_use(shared_cluster):
    with shared_cluster.connect() as connection:
        answer = psycopg.RawCursor(connection).execute("SELECT pg_typeof(CASE WHEN $1 THEN $2::text END)::text", ["t", "a"])
        assert answer.fetchall() == [("text",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text does not learn that it is to be a name")
@pytest.mark.parametrize("use", ["x = ANY('{{{}}}')", "x = lag(x, 1, '{}') OVER ()", "x = $1"])
def test_a_long_text_is_cut_wherever_it_meets_a_name(shared_cluster, postgres, use):
    query = f"SELECT {use.format('x' * 64)} FROM (SELECT repeat('x', 70)::name x) q".encode()
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        own, expected = (it.pgconn.exec_params(query, [b"x" * 64] * ("$" in use)).get_value(0, 0) for it in (ours, theirs))
    assert own == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the value is taken from the side that is no name")
@pytest.mark.parametrize(
    "query", ["SELECT nullif('{0}', 'a'::name)", "SELECT k FROM (SELECT 'a'::name k) a RIGHT JOIN (SELECT '{0}'::text k) b USING (k)"]
)
def test_a_long_text_is_cut_where_nullif_or_using_makes_it_a_name(shared_cluster, postgres, query):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        own, expected = (it.execute(query.format("x" * 64)).fetchone()[0] for it in (ours, theirs))
    assert own == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parameter is a text by then, so the literal is not read as a UUID")
def test_a_uuid_parameter_equals_a_literal_in_another_spelling(shared_cluster, postgres):
    id = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        own, expected = (it.execute(f"SELECT %s = '{id}'", [uuid.UUID(id)]).fetchone()[0] for it in (ours, theirs))
    assert own == expected


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SyntaxError, reason="only the bare word before a plain string is made a cast")
@pytest.mark.parametrize("literal", ["pg_catalog.name 'a'", "name U&'a'"])
def test_a_name_is_read_as_a_literal_in_its_rare_forms(shared_cluster, literal):
    assert shared_cluster.value(f"SELECT {literal}") == "a"
