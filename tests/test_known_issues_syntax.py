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
@pytest.mark.parametrize("sql", ["WITH recursive AS (SELECT 1) TABLE recursive", "SELECT ARRAY[1]::int ARRAY[1]"])
def test_a_rare_form_of_syntax_is_answered_or_refused_as_unsupported(shared_cluster, postgres, sql):
    compare(shared_cluster, postgres, sql)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="queries of the catalog do not follow collations")
@pytest.mark.parametrize("value", ["upper('é'::name::text)", r"'é'::name ~ '\w'", """upper('é'::name COLLATE "default")"""])
def test_only_ascii_has_letters_in_the_c_collation(shared_cluster, postgres, value):
    compare(shared_cluster, postgres, f"SELECT {value} FROM pg_namespace WHERE nspname = 'public'")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a zone with no offset is held as UTC")
def test_an_offset_of_zero_is_not_called_utc(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for connection in (ours, theirs):
            connection.execute("SET TIME ZONE 0")
        verdict = judge(*(reply(it, "SELECT to_char(now(), 'TZ')") for it in (ours, theirs)))
    assert verdict.kind != DIFFERENT, verdict.detail
