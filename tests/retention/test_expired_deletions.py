"""The trash is frozen. A window that has missed a change never returns to its table, and loses none of its rows."""

import psycopg
import pytest

from harness import eventually, trefoil, wait_until
from harness.steps.expired_deletions import ALL, EXPIRED, expire, fill, left, trashed
from harness.steps.final_buckets import assert_refused, run
from harness.steps.identities import rows
from harness.steps.users import new_user, refused

LIVE = ALL - EXPIRED
COPY = "INSERT INTO t SELECT time, 'z', days FROM t WHERE tag = 'a'"


@pytest.fixture
def cluster(up):
    return up(keep_free="0")


@pytest.fixture
def db(db):
    fill(db)
    expire(db)
    return db


@pytest.mark.parametrize(
    ("statements", "live"),
    [
        ("TRUNCATE t", set()),
        ("BEGIN; TRUNCATE t; COMMIT", set()),
        ("DELETE FROM t WHERE tag = 'a'", {(0, "b")}),
        ("DELETE FROM t WHERE tag = 'old'", LIVE),
        ("DELETE FROM t WHERE upper(tag) = 'A'", {(0, "b")}),
        ("DELETE FROM t WHERE days > 0", LIVE),
        ("DELETE FROM t WHERE tag NOT IN (SELECT tag FROM t)", LIVE),
        ("DELETE FROM t WHERE time <= (SELECT max(time) FROM t)", set()),
        ("UPDATE t SET days = days + 1", {(1, "a"), (1, "b")}),
        (f"{COPY}; DELETE FROM t WHERE tag = 'a'", {(0, "b"), (0, "z")}),
        ("CREATE TABLE archive AS TABLE t; TRUNCATE t", set()),
        ("BEGIN; DELETE FROM t WHERE tag = 'a'; ALTER TABLE t RESET (retention); COMMIT", {(0, "b")}),
        ("BEGIN; ALTER TABLE t RESET (retention); DELETE FROM t WHERE tag = 'a'; COMMIT", {(0, "b")}),
    ],
)
def test_windows_that_have_missed_a_statement_stay_whole_and_do_not_return(db, statements, live):
    db.execute(statements)
    assert rows(db, "SELECT outdated FROM system.trash") == [(True,)] * 2
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="RESTORE WINDOWS OF t AS"):
        db.execute("RESTORE WINDOWS OF t")
    assert left(db) == live
    assert trashed(db) == EXPIRED


@pytest.mark.parametrize(
    ("statements", "gone"),
    [
        ("BEGIN; TRUNCATE t; ROLLBACK", set()),
        ("BEGIN; SAVEPOINT s; UPDATE t SET days = 1; ROLLBACK TO s; COMMIT", set()),
        ("DELETE FROM t WHERE days = 0 AND tag = 'a' AND time > now() - interval '1 day'", {(0, "a")}),
        ("UPDATE t SET days = 0 WHERE time > now() - interval '1 day'", set()),
        ("DELETE FROM t WHERE time < now() - interval '15 days'", {row for row in ALL if row[0] == 20}),
        ("CREATE TABLE archive AS TABLE t; TRUNCATE archive", set()),
        ("ALTER TABLE t ADD note text; ALTER TABLE t RENAME note TO remark; ALTER TABLE t DROP remark", set()),
    ],
)
def test_a_window_that_has_missed_nothing_returns(db, statements, gone):
    db.execute(statements)
    assert left(db) == ALL - gone


def test_a_series_that_its_client_has_carried_to_a_new_tag_keeps_its_expired_rows(db):
    db.cursor().executemany("INSERT INTO t VALUES (%s, 'z', %s)", rows(db, "SELECT time, days FROM t WHERE tag = 'a'"))
    db.execute("DELETE FROM t WHERE tag = 'a'")
    assert rows(db, "SELECT sum(rows) FROM system.trash") == [(len(EXPIRED),)]
    assert trashed(db) == EXPIRED


@pytest.mark.parametrize("copy", ["UPDATE t SET w = days", "INSERT INTO t (time, tag, w) SELECT time, tag, days FROM t"])
@pytest.mark.parametrize("end", ["DROP days", "RENAME days TO former"])
def test_a_replaced_column_is_not_null_in_windows_that_come_back(db, copy, end):
    run(db, "ALTER TABLE t ADD w bigint", copy, f"ALTER TABLE t {end}", "ALTER TABLE t RENAME w TO days")
    assert left(db) == LIVE
    assert trashed(db) == EXPIRED
    assert [column.name for column in db.execute("TABLE old").description] == ["time", "tag", "days", "w"]


def test_a_restored_table_knows_the_column_that_was_added_to_replace_another(node, tmp_path):
    with node.connect() as db:
        fill(db)
        db.execute("ALTER TABLE t ADD w bigint")
        trefoil("backup", tmp_path / "place", "--url", node.url)
        run(db, "DROP TABLE t", "PURGE TRASH", f"RESTORE FROM '{tmp_path}/place'")
        expire(db)
        run(db, "INSERT INTO t (time, tag, w) SELECT time, tag, days FROM t", "ALTER TABLE t DROP days")
        assert rows(db, "SELECT outdated FROM system.trash") == [(True,)] * 2


def test_no_window_returns_between_a_deletion_and_its_commit(db, node):
    db.execute("BEGIN; DELETE FROM t WHERE tag = 'a'")
    with node.connect() as other:
        assert left(other) == ALL
    assert_refused(db, "COMMIT", "40001")
    assert left(db) == ALL


def test_windows_return_at_the_commit_of_a_longer_retention(db):
    db.execute("BEGIN; ALTER TABLE t RESET (retention)")
    assert set(rows(db, "SELECT days, tag FROM t")) == LIVE
    db.execute("COMMIT")
    assert set(rows(db, "SELECT days, tag FROM t")) == ALL


def test_an_aggregate_shows_in_a_transaction_what_its_commit_leaves(node):
    with node.connect() as db:
        fill(db)
        db.execute("""CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
            SELECT time_bucket('1 day', time) AS day, tag, max(days) AS days FROM t GROUP BY 1, 2""")
        expire(db)
        run(db, "BEGIN", "ALTER TABLE t RESET (retention)", "DELETE FROM t WHERE tag = 'a'")
        during = set(rows(db, "SELECT days, tag FROM daily"))
        db.execute("COMMIT")
        assert during == set(rows(db, "SELECT days, tag FROM daily")) == ALL - {(0, "a")}
        assert left(db) == {(0, "b")}


def test_new_rows_take_the_time_of_an_outdated_window_and_every_snapshot_keeps_its_answer(cluster):
    history = []

    def note(expected):
        assert set(rows(db, "SELECT days, tag FROM t")) == expected
        history.append((*rows(db, "SELECT trefoil_snapshot()")[0], expected))

    with cluster.connect() as db:
        fill(db)
        note(ALL)
        expire(db)
        run(db, "UPDATE t SET days = 0", "ALTER TABLE t RESET (retention)")
        note(LIVE)
        db.execute("INSERT INTO t SELECT now() - d * interval '1 day', 'new', d FROM (VALUES (10), (20)) a (d)")
        note(LIVE | (new := {(10, "new"), (20, "new")}))
        expire(db)
        note(LIVE)
        assert trashed(db) == EXPIRED | new
        assert left(db) == LIVE | new
    cluster.node(3).kill()
    cluster.node(3).start()
    for snapshot, expected in history:
        assert set(eventually(lambda at=snapshot: cluster.node(3).sql("SELECT days, tag FROM t", snapshot=at))) == expected
    cluster.verify()


def test_the_status_names_outdated_windows_that_the_retention_covers(db, node):
    def warns():
        return "RESTORE WINDOWS OF t AS" in trefoil("status", "--url", node.url).stdout

    db.execute("TRUNCATE t")
    assert not warns()
    left(db)
    wait_until(warns, "the status warns")
    db.execute("PURGE TRASH OF t")
    wait_until(lambda: not warns(), "the warning ends")
    assert_refused(db, "RESTORE WINDOWS OF t AS old", "42P01")


def test_the_copy_is_an_ordinary_table_of_its_transaction(db):
    assert_refused(db, "RESTORE WINDOWS OF t AS t", "42P07")
    run(db, "BEGIN", "RESTORE WINDOWS OF t AS old", "ROLLBACK")
    assert trashed(db) == EXPIRED
    run(db, "INSERT INTO old VALUES ('2000-01-01', 'older', 0)", "DELETE FROM old WHERE days = 10")
    assert rows(db, "SELECT count(*) FROM old") == [(4,)]
    assert left(db) == ALL


def test_only_an_admin_makes_a_copy_or_reads_one_that_policies_hid(up):
    cluster = up(1, secure=True, keep_free="0")
    writer = new_user(cluster, "writer", node=1)
    with cluster.connect() as db:
        fill(db)
        expire(db)
        writer.run("postgres", "DELETE FROM t WHERE tag = 'old'")
        with refused("42501"):
            writer.run("postgres", "RESTORE WINDOWS OF t AS old")
        db.execute("CREATE POLICY own ON t USING (tag = 'a'); ALTER TABLE t ENABLE ROW LEVEL SECURITY")
        assert trashed(db) == EXPIRED
        assert left(db) == LIVE
    assert writer.run("postgres", "TABLE old") == []
