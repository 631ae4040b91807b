"""The trash, aggregates and backups of earlier releases lose nothing by the upgrade, and bring back no deleted row."""

import pytest

from harness import releases, trefoil
from harness.steps import expired_deletions as windows
from harness.steps.final_buckets import (
    DAYS,
    LATE,
    QUERY,
    READINGS,
    assert_live,
    create,
    expire,
    refreshed,
    rows,
    run,
    states,
)

RECOMPUTE = f"ALTER MATERIALIZED VIEW daily COMPUTE FROM '2000-01-01' AS {DAYS}"


@pytest.fixture(params=[releases.of_format_15, releases.of_format_17], ids=["15", "17"])
def old(request, up):
    with request.param():
        cluster = up(keep_free="0")
    cluster.release = request.param
    return cluster


def test_rows_that_were_deleted_before_the_upgrade_do_not_come_back_after_it(old):
    with old.connect() as db:
        windows.fill(db)
        windows.expire(db)
        run(db, "CREATE TABLE archive AS TABLE t", "DELETE FROM t WHERE tag = 'a'")
    releases.upgrade(old)
    with old.connect() as db:
        db.execute("DELETE FROM t WHERE tag = 'old'")
        assert windows.left(db) == {(0, "b")}
        assert windows.trashed(db) == windows.EXPIRED


def test_an_aggregates_windows_that_expired_before_the_upgrade_keep_their_buckets(old):
    with old.connect() as db:
        before = create(db, options=", time_window = '1 day'")
        expire(db, "daily")
        expire(db)
    releases.upgrade(old)
    with old.connect() as db:
        run(db, "PURGE TRASH OF r", "RESTORE WINDOWS OF daily AS older")
        assert rows(db, "TABLE older UNION ALL TABLE daily") == before


@pytest.mark.parametrize("drop", ["DROP MATERIALIZED VIEW daily", "DROP TABLE r CASCADE"])
def test_an_aggregate_in_the_trash_follows_its_table_again(old, drop):
    with old.connect() as db:
        create(db)
        run(db, *([drop, LATE] if "VIEW" in drop else [LATE, drop]))
    releases.upgrade(old)
    with old.connect() as db:
        run(db, "RESTORE TABLE daily", *["RESTORE TABLE r"] * ("CASCADE" in drop))
        assert rows(db) == rows(db, DAYS)
        assert_live(db)


def test_one_that_has_missed_an_expiry_there_has_its_stored_rows(old):
    with old.connect() as db:
        before = create(db)
        run(db, "DROP MATERIALIZED VIEW daily", LATE)
        expire(db)
    releases.upgrade(old)
    with old.connect() as db:
        db.execute("RESTORE TABLE daily")
        assert (rows(db), states(db)) == (before, {"final"})


def test_one_that_had_gone_on_to_a_new_table_keeps_following_that(old):
    with old.connect() as db:
        create(db)
        run(db, "DROP TABLE r CASCADE", READINGS, "RESTORE TABLE daily", "INSERT INTO r VALUES (now(), 'T1', 1)")
        before = rows(db)
    releases.upgrade(old, how=9)
    with old.connect() as db:
        assert rows(db) == before
        db.execute("INSERT INTO r VALUES (now(), 'T2', 1)")
        assert rows(db) == before + rows(db, DAYS)[-1:]


def test_an_aggregate_from_a_backup_follows_later_corrections_once_it_is_told_its_table(old, tmp_path):
    with old.connect() as db:
        before = create(db)
    with old.release():
        trefoil("backup", tmp_path / "backups", "--url", old.url)
    releases.upgrade(old)
    with old.connect() as db:
        expire(db)
        run(db, "ALTER TABLE r RESET (retention)", "DROP MATERIALIZED VIEW daily", "UPDATE r SET kw = 0")
        trefoil("restore", tmp_path / "backups", "--url", old.url, "--table", "daily")
        assert (rows(db), states(db)) == (before, {"final"})
        db.execute(RECOMPUTE)
        assert refreshed(db) == rows(db, DAYS)
        assert_live(db)


def test_the_upgrade_computes_the_live_buckets_of_an_aggregate_of_format_15_again(up):
    with releases.of_format_15():
        old = up(keep_free="0")
    with old.connect() as db:
        before = create(db)
        assert "stored" in states(db)
    releases.upgrade(old)
    with old.connect() as db:
        assert "stored" not in states(db)
        assert rows(db) == refreshed(db) == before == rows(db, QUERY.format("'1 day', time"))
