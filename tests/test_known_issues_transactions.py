"""Open bugs of transactions. See docs/known-issues.md."""

import contextlib

import pytest
from psycopg import errors


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t")
    shared_cluster.sql("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
    with contextlib.closing(shared_cluster.connect()) as connection:
        yield connection


@known("a read of the table saves the deletion that waits")
def test_a_deletion_that_its_transaction_has_read_back_is_undone_by_a_hang_up(one, shared_cluster):
    one.execute("BEGIN; DELETE FROM t; SELECT count(*) FROM t")
    one.close()
    assert shared_cluster.value("SELECT count(*) FROM t") == 1


@known("the snapshot is taken after the transaction's first writes")
def test_serializable_reads_its_own_update_and_not_a_later_one(one, shared_cluster):
    one.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE t SET v = v + 1")
    shared_cluster.sql("UPDATE t SET v = v + 1")
    assert one.execute("SELECT v FROM t").fetchall() == [(1,)]


@known("an answer of over 1 GiB is saved in batches, and their keys are not compared first")
def test_an_insert_of_over_a_gibibyte_with_a_key_twice_saves_nothing(one):
    one.execute("ALTER TABLE t ADD note text")
    rows = "SELECT 2 + g % 140000, 0, repeat('x', 8000) FROM generate_series(0, 140000) g"
    with contextlib.suppress(errors.UniqueViolation, errors.StatementCompletionUnknown):
        one.execute(f"INSERT INTO t {rows}")
    assert one.execute("SELECT count(*) FROM t").fetchone() == (1,)


@known("a deletion that waits compares values, and not whether they were written again")
def test_a_row_that_is_sent_again_outlives_an_idle_transactions_deletion(one, shared_cluster):
    one.execute("BEGIN; DELETE FROM t")
    shared_cluster.sql("INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET v = excluded.v")
    with contextlib.suppress(errors.SerializationFailure):
        one.execute("COMMIT")
    assert shared_cluster.value("SELECT count(*) FROM t") == 1
