"""Answers that are known to differ from PostgreSQL's. The README's known issues describe them."""

import contextlib

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name that is merged with other values becomes text")
@pytest.mark.parametrize("value", ["coalesce(current_user, 'a')", "current_user UNION SELECT 'a'", "ARRAY[current_user]"])
def test_a_name_keeps_its_type_among_other_values(shared_cluster, postgres, value):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        [[own], [expected]] = (it.execute(f"SELECT {value}").description for it in (ours, theirs))
    assert own.type_code == expected.type_code


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PostgreSQL rounds after each part")
def test_the_epoch_of_an_interval_has_the_last_digit_that_postgres_has(shared_cluster):
    assert shared_cluster.value("SELECT date_part('epoch', interval '1 year 2 mons 3 days 04:05:06.789')") == 37015506.789000005


@pytest.mark.xfail(strict=True, raises=psycopg.errors.NumericValueOutOfRange, reason="a numeric has fewer digits here")
def test_a_numeric_that_only_postgres_can_hold_is_answered_or_unsupported(shared_cluster):
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        shared_cluster.value("SELECT power(10::numeric, 20000) > 0")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DatatypeMismatch, reason="the argument is not in the plan")
def test_a_parameter_within_pg_typeof_takes_its_type_from_its_use(shared_cluster):
    with shared_cluster.connect() as connection:
        answer = psycopg.RawCursor(connection).execute("SELECT pg_typeof(CASE WHEN $1 THEN $2::text END)::text", ["t", "a"])
        assert answer.fetchall() == [("text",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text does not learn that it is to be a name")
@pytest.mark.parametrize(
    "use", ["x = ANY('{{{}}}')", "x = lag(x, 1, '{}') OVER ()", "x = (SELECT x WHERE false UNION SELECT '{}')", "x = $1"]
)
def test_a_long_text_is_cut_wherever_it_meets_a_name(shared_cluster, postgres, use):
    query = f"SELECT {use.format('x' * 64)} FROM (SELECT repeat('x', 70)::name x) q".encode()
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        own, expected = (it.pgconn.exec_params(query, [b"x" * 64] * ("$" in use)).get_value(0, 0) for it in (ours, theirs))
    assert own == expected
