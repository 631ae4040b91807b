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


@known("a query saves the changes that are too large to be shown to it")
def test_a_large_reload_that_was_read_back_is_undone_by_a_hang_up(one, shared_cluster):
    one.execute("ALTER TABLE t ADD note text")
    one.execute("BEGIN; DELETE FROM t; INSERT INTO t SELECT g, 0, repeat('x', 100000) || g FROM generate_series(2, 200) g")
    one.execute("SELECT count(*) FROM t")
    one.close()
    assert shared_cluster.sql("SELECT k FROM t") == [(1,)]


@known("tables are saved one after another")
def test_tables_that_exchange_values_lose_none_if_the_second_refuses_its_share(one, shared_cluster):
    one.execute("CREATE TABLE u (k int, v int, time timestamptz DEFAULT '2026-03-01Z', PRIMARY KEY (time, k))")
    one.execute("INSERT INTO u VALUES (1, 5)")
    one.execute("BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 5); UPDATE u SET v = 0")
    one.execute("INSERT INTO u VALUES (2, 1, '2026-03-01 00:00:00.0000001Z')")
    shared_cluster.sql("INSERT INTO u VALUES (2, 2)")
    with pytest.raises(errors.StatementCompletionUnknown):
        one.execute("COMMIT")
    assert (0,) in shared_cluster.sql("SELECT v FROM t UNION SELECT v FROM u")


@known("to run the refresh again would show it the later write")
def test_a_transaction_that_writes_after_its_refresh_commits_beside_another_refresh(one, shared_cluster):
    one.execute("CREATE MATERIALIZED VIEW m AS TABLE t")
    one.execute("BEGIN; REFRESH MATERIALIZED VIEW m; DELETE FROM t")
    shared_cluster.sql("REFRESH MATERIALIZED VIEW m")
    with contextlib.suppress(errors.SerializationFailure):
        one.execute("COMMIT")
    assert shared_cluster.value("SELECT count(*) FROM t") == 0


@known("only so many of a transaction's first rows are held against its snapshot")
def test_repeatable_read_reads_its_own_large_update_and_not_a_later_one(one, shared_cluster):
    one.execute("INSERT INTO t SELECT generate_series(2, 110000), 0")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET v = v + 1")
    shared_cluster.sql("UPDATE t SET v = v + 1")
    with contextlib.suppress(errors.FeatureNotSupported):
        assert one.execute("SELECT DISTINCT v FROM t").fetchall() == [(1,)]


@known("each statement before the first read has its own snapshot")
def test_two_updates_in_repeatable_read_meet_the_same_rows(one, shared_cluster):
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET v = v + 1")
    shared_cluster.sql("INSERT INTO t VALUES (2, 0)")
    one.execute("UPDATE t SET v = v + 10; COMMIT")
    assert shared_cluster.value("SELECT v FROM t WHERE k = 2") == 0


@known("its first batches are saved before a partition sees the last")
def test_a_long_insert_with_too_many_series_at_its_end_saves_nothing(up):
    one = up(1, memory="1GiB").connect()
    one.execute("CREATE TABLE t (time timestamptz, k bigint, v bigint, PRIMARY KEY (time, k))")
    rows = "SELECT to_timestamp(1772323200 + g / 1000::float8), greatest(g, 4000000), g FROM generate_series(1::bigint, 8000000) g"
    with pytest.raises(errors.OperationalError, match="series"):
        one.execute(f"INSERT INTO t {rows}")
    assert one.execute("SELECT count(*) FROM t").fetchone() == (0,)
