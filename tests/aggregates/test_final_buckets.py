"""A bucket that cannot be computed again is kept, whatever becomes of its table and of either retention."""

import time

import pytest

from harness import releases, trefoil, wait_until
from harness.steps.final_buckets import (
    LATE,
    QUERY,
    READINGS,
    assert_live,
    assert_refused,
    create,
    expire,
    refreshed,
    rows,
    run,
    upgrade,
)
from harness.steps.http import post

BY_DAY = "'1 day', time"


def test_buckets_with_keys_that_are_too_long_for_tags_outlive_their_rows(db):
    db.execute(READINGS.replace("(time, turbine)", "(time)"))
    notes = ["x" * 4095, "x" * 4096, "\\é" * 3000, "\\é" * 3000 + "!", None]
    for second, note in enumerate(notes * 2):
        db.execute(f"INSERT INTO r VALUES ('2026-01-01 00:00:0{second}Z', %s, 1)", [note])
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {QUERY.format(BY_DAY)}")
    db.execute("CALL refresh_continuous_aggregate('daily', NULL, NULL)")
    expire(db)
    assert {tuple(it) for it in db.execute("SELECT turbine, n FROM daily")} == {(it, 2) for it in notes}


def test_a_refused_row_leaves_nothing_that_could_pass_for_the_expired_ones(db):
    before = create(db)
    expire(db)
    run(db, "PURGE TRASH", "ALTER TABLE r RESET (retention)")
    assert_refused(db, LATE)
    expire(db)
    db.execute("ALTER TABLE r RESET (retention)")
    assert refreshed(db) == before


def test_windows_that_come_back_to_a_table_open_no_buckets_until_that_is_followed_again(db):
    before = create(db)
    expire(db)
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE r AS old", "RESTORE TABLE daily")
    run(db, "ALTER TABLE old RESET (retention)", READINGS)
    assert refreshed(db) == before
    run(db, "DROP TABLE r CASCADE", "ALTER TABLE old RENAME TO r", "RESTORE TABLE daily")
    assert_live(db)


def test_an_aggregates_own_windows_come_back_with_their_buckets(db):
    before = create(db, options=", time_window = '1 day'")
    expire(db, "daily")
    expire(db)
    assert len(rows(db)) < len(before)
    db.execute("SELECT remove_retention_policy('daily')")
    assert rows(db) == refreshed(db) == before


def test_an_aggregate_that_has_met_an_empty_table_follows_its_own_again(db):
    create(db)
    run(db, "DROP TABLE r CASCADE", READINGS, "RESTORE TABLE daily", "DROP MATERIALIZED VIEW daily")
    run(db, "ALTER TABLE r RENAME TO stray", "RESTORE TABLE r", "RESTORE TABLE daily")
    assert_live(db)


@pytest.mark.parametrize("way", ["trash", "backup"])
def test_a_stray_row_in_a_new_table_replaces_no_bucket(db, node, tmp_path, way):
    before = create(db, window="3650 days")
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    run(db, "DROP TABLE r CASCADE", f"{READINGS} WITH (time_window = '3650 days')", LATE)
    db.execute("INSERT INTO r VALUES (now() - interval '20 days', 'T9', 1)")
    if way == "trash":
        db.execute("RESTORE TABLE daily")
    else:
        trefoil("restore", tmp_path / "backups", "--url", node.url, "--table", "daily")
    assert refreshed(db) == rows(db, QUERY.format("'1 day', time"))[:1] + before


def test_a_new_table_takes_over_the_buckets_that_it_gives_or_that_were_deleted(db):
    before = create(db)
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE r AS old", READINGS)
    run(db, "INSERT INTO r SELECT * FROM old WHERE kw <> 200", "RESTORE TABLE daily")
    assert rows(db) == before
    [(day,)] = rows(db, "SELECT DISTINCT time_bucket('1 day', time) FROM old WHERE kw = 200")
    finals = "SELECT range_start, range_end - interval '1 day' FROM system.continuous_aggregates WHERE state = 'final'"
    assert rows(db, finals) == [(day, day)]
    db.execute(f"DELETE FROM daily WHERE day = '{day}'")
    refreshed(db)
    assert_live(db)


def test_a_bucket_that_begins_before_the_aggregates_retention_is_whole_or_gone(db):
    db.execute(f"{READINGS} WITH (time_window = '1 day')")
    [(origin,)] = rows(db, "SELECT date_trunc('day', now()) - interval '18 days 12 hours'")
    db.execute(f"""INSERT INTO r SELECT timestamptz '{origin}' + h * interval '1 hour', 'T1', 1
        FROM generate_series(0, 431) h""")
    query = QUERY.format(f"'9 days', time, timestamptz '{origin}'")
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous, retention = '9 days') AS {query}")
    db.execute("ALTER TABLE r SET (retention = '3 days')")
    wait_until(lambda: rows(db, "SELECT 1 FROM system.trash"), "the first bucket's rows expire")
    assert rows(db, "SELECT n FROM daily") == [(216,)]


def test_a_row_of_a_final_bucket_refuses_its_whole_statement_but_only_its_own_line(db, node):
    create(db, bucket="'1 day', time, 'America/New_York'")
    expire(db)
    db.execute("PURGE TRASH")
    db.execute("ALTER TABLE r RESET (retention)")
    before = rows(db, "TABLE r")
    assert_refused(db, "UPDATE r SET kw = -kw")
    assert_refused(db, f"{LATE}, (now(), 'T1', 1)")
    assert rows(db, "TABLE r") == before

    now = int(time.time())
    lines = f"r,turbine=late kw=-1 {now - 6 * 86400}\nr,turbine=fresh kw=-1 {now}"
    assert post(node.node(1), "/api/v2/write?precision=s", lines.encode())[0] == 422
    assert rows(db, "SELECT turbine FROM r WHERE kw < 0") == [("fresh",)]


def test_a_retention_policy_heeds_all_its_arguments(db):
    db.execute(READINGS)
    add = "SELECT add_retention_policy('r', INTERVAL '2 days', {})"
    db.execute(add.format("if_not_exists => true"))
    assert_refused(db, LATE)
    db.execute("SELECT add_retention_policy('r', INTERVAL '1 year', if_not_exists => false)")
    for rest in ["if_not_exists => true", "TRUE", "schedule_interval => '1 hour', if_not_exists := 't'::boolean"]:
        run(db, add.format(rest), LATE)
    for rest in ["if_not_exist => true", "drop_created_before => INTERVAL '1 year'", "drop_after => '1 year'"]:
        assert_refused(db, add.format(rest), "42883")
    for rest, parameters in [("NOT false", None), ("if_not_exists => %s", [True]), ("%s", ["t"])]:
        assert db.execute(add.format(rest), parameters).fetchall() == [(1000,)]
    assert rows(db, "SELECT count(*) FROM r") == [(3,)]


def test_a_bucket_of_the_year_one_outlasts_a_refresh(db):
    query = QUERY.format("'1 day', time, 'Europe/Paris'")
    run(db, READINGS, "INSERT INTO r VALUES ('0001-01-01 00:00Z', 'T1', 1), ('1960-01-01', 'T1', 2)")
    run(db, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}", "REFRESH MATERIALIZED VIEW daily")
    assert rows(db, "SELECT total FROM daily") == [(1,), (2,)]


def test_a_late_row_is_stored_in_a_window_that_outlasts_the_aggregates_retention(db):
    create(db, options=", time_window = '3650 days'")
    run(db, "SELECT add_retention_policy('daily', INTERVAL '3 days')", LATE)
    before = rows(db)
    expire(db)
    run(db, "PURGE TRASH", "SELECT remove_retention_policy('daily')")
    assert refreshed(db) == before


def test_a_bucket_of_which_nothing_is_left_takes_rows_again(db):
    run(db, f"{READINGS} WITH (time_window = '1 day')", LATE)
    query = QUERY.format("'1 day', time")
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous, retention = '3 days') AS {query}")
    expire(db)
    run(db, "PURGE TRASH", "ALTER TABLE r RESET (retention)", "SELECT remove_retention_policy('daily')")
    assert_live(db)


@pytest.fixture
def old(up):
    with releases.of_format_15():
        return up(keep_free="0")


def test_an_hourly_aggregate_keeps_its_days_through_the_upgrade(old):
    with old.connect() as db:
        run(db, READINGS, LATE)
        db.execute("""CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
            SELECT time_bucket('1 hour', time) AS hour, time_bucket('1 day', time, '+02:00') FROM r GROUP BY 1, 2""")
        before = refreshed(db)
    upgrade(old)
    with old.connect() as db:
        db.execute("UPDATE r SET kw = 2")
        assert rows(db) == refreshed(db) == before


def test_an_aggregates_windows_that_expired_before_the_upgrade_come_back_with_their_buckets(old):
    with old.connect() as db:
        before = create(db, options=", time_window = '1 day'")
        expire(db, "daily")
        expire(db)
    upgrade(old)
    with old.connect() as db:
        run(db, "PURGE TRASH OF r", "SELECT remove_retention_policy('daily')")
        assert rows(db) == refreshed(db) == before


UNTOLD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that these windows are older than the backup")


@pytest.mark.parametrize(
    ("expires", "seal_after", "other_windows"),
    [(False, "1s", 0), (True, "1h", 0), (True, "1s", 0), pytest.param(True, "1s", 20, marks=UNTOLD)],
)
def test_an_aggregate_from_a_backup_of_the_previous_release_follows_later_corrections(up, tmp_path, expires, seal_after, other_windows):
    with releases.of_format_15():
        old = up(keep_free="0", seal_after=seal_after)
    with old.connect() as db:
        run(db, READINGS, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {QUERY.format(BY_DAY)}")
        days = "SELECT now() - d * interval '1 day', 'T1', d FROM generate_series(2, {}) d".format
        if other_windows:
            db.execute(READINGS.replace("TABLE r", "TABLE other") + " WITH (time_window = '1 day')")
            db.execute(f"INSERT INTO other {days(other_windows + 1)}")
        db.execute(f"INSERT INTO r {days(8)}")
        refreshed(db)
    with releases.of_format_15():
        trefoil("backup", tmp_path / "backups", "--url", old.url)
    upgrade(old)
    if seal_after == "1s":
        wait_until(lambda: old.value("SELECT bool_and(sealed) FROM system.replicas"), "every partition is sealed")
    with old.connect() as db:
        if expires:
            expire(db)
            db.execute("ALTER TABLE r RESET (retention)")
        run(db, "DROP MATERIALIZED VIEW daily", "UPDATE r SET kw = 0")
        trefoil("restore", tmp_path / "backups", "--url", old.url, "--table", "daily")
        assert refreshed(db) == rows(db, QUERY.format(BY_DAY))


def test_such_an_aggregate_takes_no_window_with_a_stray_row_for_the_one_that_it_saw(old, tmp_path):
    with old.connect() as db:
        before = create(db)
    with releases.of_format_15():
        trefoil("backup", tmp_path / "backups", "--url", old.url)
    upgrade(old)
    with old.connect() as db:
        expire(db)
        run(db, "DROP MATERIALIZED VIEW daily", "PURGE TRASH", "ALTER TABLE r RESET (retention)", LATE)
        trefoil("restore", tmp_path / "backups", "--url", old.url, "--table", "daily")
        assert refreshed(db) == before


@pytest.mark.parametrize("table", ["r", "other"])
@pytest.mark.parametrize("is_same_cluster", [True, False])
def test_an_aggregate_follows_only_its_own_table_from_such_a_backup(old, up, tmp_path, table, is_same_cluster):
    with old.connect() as db:
        before = create(db)
        db.execute(READINGS.replace("TABLE r", "TABLE other"))
        db.execute("INSERT INTO other SELECT * FROM r WHERE turbine = 'T1'")
    with releases.of_format_15():
        trefoil("backup", tmp_path / "backups", "--url", old.url)
    upgrade(old)
    cluster = old if is_same_cluster else up(1, keep_free="0")
    if not is_same_cluster:
        trefoil("restore", tmp_path / "backups", "--url", cluster.url)
    with cluster.connect() as db:
        db.execute("UPDATE r SET kw = 0")
        spoiled = refreshed(db)
        db.execute("DROP TABLE r CASCADE")
        trefoil("restore", tmp_path / "backups", "--url", cluster.url, "--table", table, "--as", "r")
        db.execute("RESTORE TABLE daily")
        assert refreshed(db) == (before if table == "r" else spoiled)
