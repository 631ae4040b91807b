"""Rare forms that are known to go otherwise than in PostgreSQL. The README's known issues describe them."""

import pytest

from differential.verdict import DIFFERENT, Failure, judge, reply


def compare(cluster, postgres, sql, after=()):
    with cluster.connect() as ours, postgres.connect() as theirs:
        for step in after:
            ours.execute(step)
            theirs.execute(step)
        own, expected = reply(ours, sql), reply(theirs, sql)
    if isinstance(expected, Failure):
        raise ValueError(expected)
    verdict = judge(own, expected)
    assert verdict.kind != DIFFERENT, verdict.detail


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parser lacks the form, and nothing tells it from a mistake")
@pytest.mark.parametrize(
    "sql",
    [
        "WITH recursive AS (SELECT 1) TABLE recursive",
        "SELECT ARRAY[1]::int ARRAY[1]",
        "WITH x AS (SELECT 1) SELECT 1 or FROM x",
        "WITH x AS (SELECT 1) SELECT 1 like FROM x",
    ],
)
def test_a_rare_form_of_syntax_is_answered_or_refused_as_unsupported(shared_cluster, postgres, sql):
    compare(shared_cluster, postgres, sql)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="queries of the catalog do not follow collations")
@pytest.mark.parametrize("value", ["upper('é'::name::text)", r"'é'::name ~ '\w'", """upper('é'::name COLLATE "default")"""])
def test_only_ascii_has_letters_in_the_c_collation(shared_cluster, postgres, value):
    compare(shared_cluster, postgres, f"SELECT {value} FROM pg_namespace WHERE nspname = 'public'")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="drivers are told a name that they all know")
def test_an_offset_of_zero_is_not_shown_as_utc(shared_cluster, postgres):
    compare(shared_cluster, postgres, "SHOW TimeZone", after=["SET TIME ZONE 0"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a transaction does not fix its mode at its first query")
@pytest.mark.parametrize(
    "steps",
    [
        "BEGIN READ ONLY; SET TRANSACTION READ WRITE",
        "BEGIN; SET default_transaction_read_only = on",
        "SET default_transaction_read_only = on; BEGIN; SET default_transaction_read_only = off",
    ],
)
def test_a_transaction_is_read_only_when_it_is_in_postgresql(shared_cluster, postgres, steps):
    outcomes = []
    for server in (shared_cluster, postgres):
        with server.connect() as connection:
            for sql in steps.split(";"):
                connection.execute(sql)
            outcomes.append(getattr(reply(connection, "DROP TABLE IF EXISTS never_made"), "sqlstate", None))
    assert outcomes[0] == outcomes[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rollback ends a transaction as a commit does, for cursors")
def test_a_rollback_closes_the_held_cursors_of_its_transaction(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT 1; ROLLBACK")
        assert isinstance(reply(connection, "FETCH held"), Failure)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parser reads the word as the start of a clause, and forgets it")
@pytest.mark.parametrize("word", ["global", "with"])
def test_a_stray_word_after_a_table_is_a_syntax_error(shared_cluster, word):
    with shared_cluster.connect() as connection:
        assert isinstance(reply(connection, f"SELECT 1 FROM unnest(ARRAY[1]) x {word}"), Failure)
