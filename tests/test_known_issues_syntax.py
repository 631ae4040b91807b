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
    "sql", ["SELECT 1 end", "SELECT * FROM (SELECT 1) partition", "SELECT true BETWEEN 1 > 2 AND true", "SELECT * FROM CAST(1 AS int)"]
)
def test_a_rare_form_of_syntax_is_answered_or_refused_as_unsupported(shared_cluster, postgres, sql):
    compare(shared_cluster, postgres, sql)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every letter is one, and has a case, in any collation")
@pytest.mark.parametrize("sql", ["SELECT upper('é'::name)", r"""SELECT 'é' COLLATE "C" ~ '\w'"""])
def test_only_ascii_has_letters_in_the_c_collation(shared_cluster, postgres, sql):
    compare(shared_cluster, postgres, sql)
