"""Rows that a deletion covers do not come back from the trash."""

import pytest

from harness import wait_until
from test_identities import rows

ROW_BY_ROW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="expired rows may have missed an update")
ALL = {(days, tag) for days in (0, 10, 20) for tag in "ab"} | {(20, "old")}


@pytest.fixture
def cluster(up):
    return up(keep_free="0")


@pytest.fixture
def db(up):
    with up(1, keep_free="0").connect() as connection:
        yield connection


def fill(db):
    db.execute("CREATE TABLE t (time timestamptz, tag text, days int, PRIMARY KEY (time, tag)) WITH (time_window = '1 day', shards = 2)")
    for days, tag in ALL:
        db.execute(f"INSERT INTO t VALUES (now() - interval '{days} days', '{tag}', {days})")


def expire(db):
    db.execute("ALTER TABLE t SET (retention = '3 days')")
    wait_until(lambda: rows(db, "SELECT count(*) FROM t") == [(2,)], "two windows have expired")


def left(db):
    db.execute("ALTER TABLE t SET (retention = '1 year')")
    return set(rows(db, "SELECT days, tag FROM t"))


@pytest.mark.parametrize(
    ("statements", "is_deleted"),
    [
        ("TRUNCATE t", lambda *_: True),
        ("BEGIN; TRUNCATE t; COMMIT", lambda *_: True),
        ("BEGIN; TRUNCATE t; ROLLBACK", lambda *_: False),
        ("BEGIN; DELETE FROM t WHERE time < now() - interval '15 days'; COMMIT", lambda days, _: days == 20),
        ("DELETE FROM t WHERE tag = 'other'", lambda *_: False),
        ("BEGIN; DELETE FROM t WHERE tag = 'other'; SELECT * FROM t; ROLLBACK", lambda *_: False),
        ("BEGIN; DELETE FROM t WHERE tag = 'a'; DELETE FROM t WHERE days = 10; ROLLBACK", lambda *_: False),
        ("DELETE FROM t WHERE tag = 'a'; DELETE FROM t WHERE tag = 'old'", lambda _, tag: tag != "b"),
        ("DELETE FROM t WHERE tag = 'a'; INSERT INTO t VALUES (now(), 'a', 0)", lambda days, tag: tag == "a" and days),
        ("BEGIN; DELETE FROM t WHERE tag = 'old'; SELECT * FROM t; ROLLBACK", lambda *_: False),
        pytest.param("DELETE FROM t WHERE days <= 10", lambda days, _: days <= 10, marks=ROW_BY_ROW),
    ],
)
def test_a_longer_retention_brings_back_no_deleted_row(db, statements, is_deleted):
    fill(db)
    expire(db)
    db.execute(statements)
    assert left(db) == {row for row in ALL if not is_deleted(*row)}


@pytest.mark.parametrize(
    ("condition", "is_deleted"),
    [
        ("tag = 'a'", lambda _, tag: tag == "a"),
        ("upper(tag) = 'A'", lambda _, tag: tag == "a"),
        ("tag IN (SELECT tag FROM t WHERE days = 0)", lambda _, tag: tag != "old"),
    ],
)
def test_a_deletion_reaches_the_trash_and_counts_only_the_rows_that_were_seen(cluster, condition, is_deleted):
    with cluster.connect() as db:
        fill(db)
        expire(db)
        deleted = {row for row in ALL if is_deleted(*row)}
        assert db.execute(f"DELETE FROM t WHERE {condition}").rowcount == sum(days == 0 for days, _ in deleted)
        assert left(db) == ALL - deleted
    cluster.verify()


@pytest.mark.parametrize("condition", ["days > 0", "time < (SELECT min(time) FROM t)", "tag NOT IN (SELECT tag FROM t)"])
def test_a_condition_that_would_mean_something_else_there_leaves_the_trash_alone(db, condition):
    fill(db)
    expire(db)
    db.execute("UPDATE t SET days = 0")
    assert db.execute(f"DELETE FROM t WHERE {condition}").rowcount == 0
    assert left(db) == ALL


def test_final_buckets_follow_a_deletion_only_once_their_rows_are_back(db):
    fill(db)
    db.execute("""CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 day', time) AS day, tag, max(days) AS days FROM t GROUP BY 1, 2""")
    expire(db)
    db.execute("DELETE FROM t WHERE tag = 'old'")
    assert set(rows(db, "SELECT days, tag FROM daily")) == ALL
    assert left(db) == set(rows(db, "SELECT days, tag FROM daily")) == {(days, tag) for days in (0, 10, 20) for tag in "ab"}
