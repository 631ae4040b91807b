"""Answers that are known to differ from PostgreSQL's. The README's known issues describe them."""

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
