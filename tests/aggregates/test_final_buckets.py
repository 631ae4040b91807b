"""A bucket that cannot be computed again is kept, whatever becomes of its table and of either retention."""

import time

import pytest

from harness import releases, wait_until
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


def test_windows_that_come_back_to_its_renamed_table_open_their_buckets(db):
    before = create(db)
    expire(db)
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE r AS old", "ALTER TABLE old RESET (retention)", READINGS, "RESTORE TABLE daily")
    assert refreshed(db) == before
    run(db, "DROP TABLE r", "ALTER TABLE old RENAME TO r")
    assert_live(db)


def test_an_aggregates_own_windows_come_back_with_their_buckets(db):
    before = create(db, options=", time_window = '1 day'")
    expire(db, "daily")
    expire(db)
    assert len(rows(db)) < len(before)
    db.execute("SELECT remove_retention_policy('daily')")
    assert rows(db) == refreshed(db) == before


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
    longer = "SELECT add_retention_policy('r', INTERVAL '1 year', if_not_exists => false)"
    assert_refused(db, longer, "42710")
    run(db, "SELECT remove_retention_policy('r')", longer)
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


def test_final_buckets_can_be_corrected_and_follow_a_renamed_turbine(db):
    before = create(db)
    expire(db)
    is_final = "day < date_trunc('day', now()) - interval '4 days'"
    final = rows(db, f"SELECT * FROM daily WHERE {is_final}")
    assert_refused(db, "UPDATE daily SET total = 0", "42809")
    assert_refused(db, f"UPDATE daily SET day = day + interval '1 hour' WHERE {is_final}", "0A000")
    run(db, "BEGIN", f"UPDATE daily SET total = 0 WHERE {is_final}", "ROLLBACK")
    assert rows(db) == before
    db.execute(f"UPDATE daily SET total = -total WHERE {is_final}")
    db.execute(f"UPDATE daily SET turbine = 'W1' WHERE turbine = 'T1' AND {is_final}")
    corrected = [(day, turbine.replace("T1", "W1"), n, -total) for day, turbine, n, total in final]
    assert final and rows(db) == refreshed(db) == sorted(corrected + [it for it in before if it not in final])
