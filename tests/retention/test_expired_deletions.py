"""Rows that a deletion covers do not come back from the trash."""

import contextlib

import psycopg
import pytest

from harness import releases
from harness.steps.expired_deletions import ALL, EXPIRED, expire, fill, left
from harness.steps.identities import rows
from harness.steps.incomplete_copies import start_in_format_15


@pytest.fixture
def cluster(up):
    return up(keep_free="0")


@pytest.fixture
def db(up):
    with up(1, keep_free="0").connect() as connection:
        yield connection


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


COPY = "INSERT INTO t SELECT time, 'z', days FROM t WHERE tag = 'a'"


@pytest.mark.parametrize(
    ("statements", "live"),
    [
        ([COPY, "DELETE FROM t WHERE tag = 'a'"], "bz"),
        ([f"BEGIN; {COPY}; DELETE FROM t WHERE tag = 'a'; COMMIT"], "bz"),
        (["CREATE VIEW v AS TABLE t", "CREATE TABLE archive AS TABLE v", "TRUNCATE t"], ""),
        (["CREATE TEMP TABLE t AS TABLE t", "TRUNCATE t"], ""),
        (["DELETE FROM t WHERE days <= 10"], ""),
        (["BEGIN; DELETE FROM t WHERE days <= 10 AND tag = 'a'; COMMIT"], "b"),
        (["DELETE FROM t WHERE time <= (SELECT max(time) FROM t)"], ""),
    ],
)
def test_windows_that_cannot_take_a_deletion_stay_whole_and_come_back_only_if_asked_for(cluster, statements, live):
    with cluster.connect() as db:
        fill(db)
        expire(db)
        for statement, node in zip(statements, cluster.nodes, strict=False):
            with node.connect() as other:
                other.execute(statement)
        for statement in ("ALTER TABLE t SET (retention = '15 days')", "SELECT remove_retention_policy('t')"):
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="RESTORE WINDOWS OF t"):
                db.execute(statement)
        db.execute("ALTER TABLE t SET (retention = '5 days')")
        db.execute("RESTORE WINDOWS OF t")
        assert left(db) == EXPIRED | {(0, tag) for tag in live}


@pytest.mark.parametrize(
    ("statements", "deleted"),
    [
        ("DELETE FROM t WHERE days = 0 AND tag = 'a' AND time > now() - interval '1 day'", {(0, "a")}),
        ("BEGIN; DELETE FROM t WHERE days = 0; ROLLBACK", set()),
        ("BEGIN; SAVEPOINT s; DELETE FROM t WHERE days = 0; ROLLBACK TO s; COMMIT", set()),
        ("CREATE TABLE copy AS TABLE t; DELETE FROM t WHERE tag = 'other'", set()),
    ],
)
def test_a_deletion_that_means_no_expired_row_holds_up_no_longer_retention(db, statements, deleted):
    fill(db)
    expire(db)
    db.execute(statements)
    assert left(db) == ALL - deleted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a query, a write and an erasure")
def test_a_series_that_its_client_has_carried_to_a_new_tag_keeps_its_expired_rows(db):
    fill(db)
    expire(db)
    db.cursor().executemany("INSERT INTO t VALUES (%s, 'z', %s)", rows(db, "SELECT time, days FROM t WHERE tag = 'a'"))
    db.execute("DELETE FROM t WHERE tag = 'a'")
    db.execute("RESTORE WINDOWS OF t")
    assert left(db) >= EXPIRED


def test_a_statement_that_has_copied_nothing_of_a_table_spares_none_of_its_rows(db):
    fill(db)
    expire(db)
    db.execute("CREATE TABLE empty AS TABLE t WITH NO DATA")
    db.execute("INSERT INTO empty SELECT * FROM empty AS t")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        db.execute("INSERT INTO empty SELECT nothing FROM t")
    db.execute("TRUNCATE t")
    assert left(db) == set()


def test_no_window_comes_back_between_a_deletion_and_its_commit(cluster):
    with cluster.connect() as db, cluster.connect() as other:
        fill(db)
        expire(db)
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            db.execute("DELETE FROM t WHERE tag = 'a'; ALTER TABLE t RESET (retention)")
        db.execute("BEGIN; DELETE FROM t WHERE tag = 'a'")
        assert left(other) == ALL
        with pytest.raises(psycopg.errors.SerializationFailure):
            db.execute("COMMIT")


def test_a_deletion_after_a_longer_retention_in_one_transaction_takes_the_expired_rows(db):
    fill(db)
    expire(db)
    db.execute("BEGIN; ALTER TABLE t RESET (retention); DELETE FROM t WHERE tag = 'a'; COMMENT ON TABLE t IS 'b'; COMMIT")
    assert left(db) == {row for row in ALL if row[1] != "a"}


@pytest.mark.parametrize("retention", ["RESET (retention)", "SET (retention = '30 days')"])
@pytest.mark.parametrize(
    "statements",
    [
        "CREATE TABLE n AS TABLE t; TRUNCATE t; INSERT INTO t TABLE n",
        "INSERT INTO t VALUES (now() - interval '10 days', 'z', 10); DELETE FROM t WHERE tag = 'a'",
    ],
)
def test_a_statement_that_would_miss_the_rows_that_its_transaction_brings_back_is_refused(db, retention, statements):
    fill(db)
    expire(db)
    with pytest.raises(psycopg.errors.FeatureNotSupported), db.transaction():
        db.execute(f"ALTER TABLE t {retention}")
        db.execute(statements)
    assert left(db) == ALL


@pytest.mark.parametrize(("retention", "days"), [("RESET (retention)", 20), ("SET (retention = '15 days')", 10)])
def test_all_queries_see_the_rows_that_their_transaction_brings_back(db, retention, days):
    def check(expected):
        for setting in "plan_cache = on", "plan_cache = off", "distribute = on", "distribute = auto":
            db.execute(f"SET trefoil.{setting}")
            for _ in range(3):
                assert set(rows(db, "SELECT days, tag FROM t")) == expected
                assert rows(db, "SELECT count(*) FROM t") == [(len(expected),)]

    fill(db)
    expire(db)
    db.execute(f"BEGIN; ALTER TABLE t {retention}")
    back = {row for row in ALL if row[0] <= days}
    check(back)
    db.execute("INSERT INTO t VALUES (now() - interval '10 days', 'z', 10)")
    check(back | {(10, "z")})
    db.execute("ROLLBACK")
    check({(0, "a"), (0, "b")})


def test_final_buckets_follow_a_deletion_only_once_their_rows_are_back(db):
    fill(db)
    db.execute("""CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 day', time) AS day, tag, max(days) AS days FROM t GROUP BY 1, 2""")
    expire(db)
    db.execute("DELETE FROM t WHERE tag = 'old'")
    assert set(rows(db, "SELECT days, tag FROM daily")) == ALL
    assert left(db) == set(rows(db, "SELECT days, tag FROM daily")) == {(days, tag) for days in (0, 10, 20) for tag in "ab"}


def test_rows_that_a_copy_before_the_upgrade_has_missed_are_kept_after_it(up):
    cluster = start_in_format_15(lambda nodes: up(nodes, keep_free="0"), 3)
    with cluster.connect() as db:
        fill(db)
        expire(db)
        db.execute("CREATE TABLE archive AS TABLE t")
    releases.upgrade(cluster)
    with cluster.connect() as db:
        db.execute("TRUNCATE t")
        db.execute("RESTORE WINDOWS OF t")
        assert set(rows(db, "SELECT days, tag FROM t UNION ALL SELECT days, tag FROM archive")) == ALL


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format 15 has no record of the deletion")
def test_rows_that_were_deleted_before_the_upgrade_do_not_come_back_after_it(up):
    cluster = start_in_format_15(lambda nodes: up(nodes, keep_free="0"), 3)
    with cluster.connect() as db:
        fill(db)
        expire(db)
        db.execute("DELETE FROM t WHERE tag = 'a'")
    releases.upgrade(cluster)
    with cluster.connect() as db:
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            db.execute("ALTER TABLE t SET (retention = '1 year')")
        assert rows(db, "SELECT days FROM t WHERE tag = 'a'") == []


@pytest.mark.xfail(strict=True, raises=psycopg.errors.ObjectNotInPrerequisiteState, reason="format 15 has no record of copies")
def test_a_deletion_after_the_upgrade_reaches_the_older_trash_of_a_table_that_was_never_copied(up):
    cluster = start_in_format_15(lambda nodes: up(nodes, keep_free="0"), 3)
    with cluster.connect() as db:
        fill(db)
        expire(db)
    releases.upgrade(cluster)
    with cluster.connect() as db:
        db.execute("DELETE FROM t WHERE tag = 'a'")
        db.execute("ALTER TABLE t RESET (retention)")
        assert not rows(db, "SELECT 1 FROM t WHERE tag = 'a'")
