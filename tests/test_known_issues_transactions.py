"""Open bugs of transactions. See docs/known-issues.md."""

import contextlib

import pytest
from psycopg import errors


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t CASCADE")
    shared_cluster.sql("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
    with contextlib.closing(shared_cluster.connect()) as connection:
        yield connection


@known("the snapshot is taken after the transaction's first writes")
def test_repeatable_read_reads_its_own_update_and_not_a_later_one(one, shared_cluster):
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET v = v + 1")
    shared_cluster.sql("UPDATE t SET v = v + 1")
    assert one.execute("SELECT v FROM t").fetchall() == [(1,)]


@known("only so many keys of a long answer are remembered")
def test_an_insert_with_a_key_twice_after_four_million_rows_saves_nothing(up):
    one = up(1, memory="2GiB").connect()
    one.execute("CREATE TABLE t (a bigint, b bigint, c bigint, PRIMARY KEY (a))")
    rows = "SELECT coalesce(nullif(g, 6000000), 5900000), g, g FROM generate_series(1::bigint, 6000000) g"
    with pytest.raises((errors.UniqueViolation, errors.StatementCompletionUnknown)):
        one.execute(f"INSERT INTO t {rows}")
    assert one.execute("SELECT count(*) FROM t").fetchone() == (0,)
