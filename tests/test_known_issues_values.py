"""Answers that are known to differ from PostgreSQL's. The README's known issues describe them."""

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name and a regtype are sent as text")
@pytest.mark.parametrize("value", ["current_user", "'a'::name", "pg_typeof(1)"])
def test_a_value_of_one_of_the_catalogs_types_is_described_as_that_type(shared_cluster, postgres, value):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        [[own], [expected]] = (it.execute(f"SELECT {value}").description for it in (ours, theirs))
    assert own.type_code == expected.type_code


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its text is taken as it was sent")
@pytest.mark.parametrize(
    "oid, text",
    [(2950, b"A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"), (3802, b'{"b":1,"a":2}'), (869, b"10.0.0.1"), (18, b"abc"), (19, b"x" * 70)],
    ids=["uuid", "jsonb", "inet", "char", "name"],
)
def test_a_parameter_of_a_type_that_is_held_as_text_is_spelled_as_in_postgres(shared_cluster, postgres, oid, text):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        own, expected = (it.pgconn.exec_params(b"SELECT $1::text", [text], [oid]).get_value(0, 0) for it in (ours, theirs))
    assert own == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cbrt is correctly rounded, and glibc's is not")
def test_cbrt_has_the_last_digit_that_postgres_has_on_glibc(shared_cluster):
    assert shared_cluster.value("SELECT cbrt(2)") == 1.2599210498948734


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they fail with another SQLSTATE than 0A000")
@pytest.mark.parametrize(
    "query",
    [
        *("SHOW session_authorization", "SELECT system_user", "SELECT * FROM current_user"),
        "SELECT pg_catalog.current_user()",
        *("SELECT U&'d!0061t' UESCAPE '!'", "SELECT timestamptz '2020-07-01 00:00 WIB'"),
        "SELECT date '5874897-01-01' IN (now(), localtimestamp)",
    ],
)
def test_a_rare_form_that_postgres_takes_is_answered_or_refused_as_unsupported(shared_cluster, query):
    with shared_cluster.connect(options="-c timezone=Asia/Jakarta") as connection:
        try:
            connection.execute(query)
        except psycopg.Error as error:
            assert error.sqlstate == "0A000"
