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


@known("a refresh saves the deletion that waits")
def test_a_deletion_that_a_refresh_has_read_is_undone_by_a_hang_up(one, shared_cluster):
    one.execute("CREATE MATERIALIZED VIEW m AS TABLE t")
    one.execute("BEGIN; DELETE FROM t; REFRESH MATERIALIZED VIEW m")
    one.close()
    assert shared_cluster.value("SELECT count(*) FROM t") == 1


@known("the snapshot is taken after the transaction's first writes")
def test_repeatable_read_reads_its_own_update_and_not_a_later_one(one, shared_cluster):
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET v = v + 1")
    shared_cluster.sql("UPDATE t SET v = v + 1")
    assert one.execute("SELECT v FROM t").fetchall() == [(1,)]


@known("a deletion of over 100,000 rows is saved before the rows that replace them")
def test_a_large_reload_whose_new_rows_are_refused_at_the_commit_keeps_the_old(one):
    one.execute("DROP TABLE t; CREATE TABLE t (time timestamptz, k int, v int, PRIMARY KEY (time, k))")
    one.execute("INSERT INTO t SELECT '2026-03-01Z', g, 0 FROM generate_series(0, 110000) g")
    one.execute("BEGIN; DELETE FROM t WHERE k > 0; INSERT INTO t VALUES ('2026-03-01 00:00:00.0000001Z', 0, 1)")
    with pytest.raises((errors.StatementCompletionUnknown, errors.DataException)):
        one.execute("COMMIT")
    assert one.execute("SELECT count(*) FROM t").fetchone() == (110_001,)


@known("only so many keys of a long answer are remembered")
def test_an_insert_with_a_key_twice_after_four_million_rows_saves_nothing(up):
    one = up(1, memory="2GiB").connect()
    one.execute("CREATE TABLE t (a bigint, b bigint, c bigint, PRIMARY KEY (a))")
    rows = "SELECT coalesce(nullif(g, 6000000), 5900000), g, g FROM generate_series(1::bigint, 6000000) g"
    with pytest.raises((errors.UniqueViolation, errors.StatementCompletionUnknown)):
        one.execute(f"INSERT INTO t {rows}")
    assert one.execute("SELECT count(*) FROM t").fetchone() == (0,)


@known("what an UPDATE reads of its own table is not checked at the commit")
def test_two_serializable_updates_do_not_both_miss_the_others_row(one, shared_cluster):
    one.execute("DROP TABLE IF EXISTS skewed")
    one.execute("CREATE TABLE skewed (k int PRIMARY KEY, v int)")
    with contextlib.closing(shared_cluster.connect()) as two, contextlib.suppress(errors.SerializationFailure):
        for connection, own, others in (one, "t", "skewed"), (two, "skewed", "t"):
            connection.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO {own} VALUES (7, 7); UPDATE {others} SET v = 0")
        one.execute("COMMIT")
        two.execute("COMMIT")
    assert shared_cluster.value("SELECT count(*) FROM (TABLE t UNION ALL TABLE skewed) rows WHERE v = 7") < 2
