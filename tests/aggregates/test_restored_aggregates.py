"""An aggregate follows its own table through the trash and backups. Without that table it has its stored rows, and follows no other."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import trefoil, wait_until
from harness.known_issues import StillBroken, known_under_load
from harness.steps.final_buckets import (
    DAYS,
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
    states,
)

DAILY = f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS}"
FRESH = "INSERT INTO r VALUES (now(), 'T1', 100)"


@pytest.fixture
def tool(node, tmp_path):
    return lambda command, *more: trefoil(command, tmp_path / "backups", "--url", node.url, *more)


@pytest.mark.parametrize(
    "steps",
    [
        ["DROP TABLE r CASCADE", "RESTORE TABLE r", "RESTORE TABLE daily"],
        ["DROP TABLE r CASCADE", "RESTORE TABLE daily", "RESTORE TABLE r"],
        ["DROP TABLE r CASCADE", READINGS, "RESTORE TABLE daily", "RESTORE TABLE r AS own", "DROP TABLE r", "ALTER TABLE own RENAME TO r"],
        ["DROP MATERIALIZED VIEW daily", "ALTER TABLE r RENAME TO own", READINGS, "RESTORE TABLE daily", "DROP TABLE r", "ALTER TABLE own RENAME TO r"],
        ["DROP MATERIALIZED VIEW daily", "ALTER TABLE r RENAME kw TO old", "ALTER TABLE r ADD kw float8", "RESTORE TABLE daily", "ALTER TABLE r DROP kw", "ALTER TABLE r RENAME old TO kw"],
    ],
    ids=["table first", "aggregate first", "name taken", "renamed meanwhile", "column renamed meanwhile"],
)
def test_an_aggregate_from_the_trash_follows_its_own_table(db, steps):
    create(db)
    db.execute("UPDATE r SET kw = 0 WHERE kw = 100")
    before = rows(db)
    run(db, *steps)
    assert rows(db) == before
    assert_live(db)


@pytest.mark.parametrize("is_purged", [False, True])
@pytest.mark.parametrize("way", ["trash", "backup"])
def test_a_new_table_of_the_name_changes_no_bucket(db, tool, way, is_purged):
    before = create(db)
    tool("backup")
    run(db, "DROP TABLE r CASCADE", *["PURGE TRASH OF r"] * is_purged, READINGS, LATE)
    db.execute("RESTORE TABLE daily") if way == "trash" else tool("restore", "--table", "daily")
    run(db, FRESH, LATE, "CALL refresh_continuous_aggregate('daily', NULL, NULL)")
    assert rows(db) == before
    assert rows(db, "SELECT DISTINCT table_name FROM system.continuous_aggregates") == [(None,)]
    db.execute("DROP TABLE r")
    assert rows(db) == before


def test_an_aggregate_that_is_restored_alone_says_that_it_follows_no_table(db, tool):
    before = create(db)
    tool("backup")
    db.execute("UPDATE r SET kw = 0")
    done = tool("restore", "--table", "daily", "--as", "earlier")
    assert "COMPUTE FROM" in done.stdout + done.stderr
    assert rows(db, "TABLE earlier") == before
    db.execute("DELETE FROM earlier WHERE turbine = 'T2'")
    assert rows(db, "TABLE earlier") == [row for row in before if row[1] == "T1"]
    assert_live(db)


def test_one_that_is_restored_with_its_table_follows_that(db, up, tool, tmp_path):
    create(db)
    expire(db)
    db.execute("INSERT INTO r VALUES (now() - interval '2 days', 'T9', 1)")
    before = rows(db)
    tool("backup")
    other = up(1)
    other.sql("CREATE TABLE takes_an_id (k int)")
    trefoil("restore", tmp_path / "backups", "--url", other.url)
    with other.connect() as restored:
        assert rows(restored) == refreshed(restored) == before
        restored.execute(FRESH)
        assert rows(restored) == before + rows(restored, DAYS)[-1:]


def test_a_table_from_an_older_backup_leaves_the_sums_of_a_later_column(db, tool):
    run(db, READINGS.replace("kw float8, ", ""), "INSERT INTO r VALUES (now() - interval '6 days', 'T1')")
    tool("backup")
    run(db, "ALTER TABLE r ADD kw float8", "UPDATE r SET kw = 7", DAILY)
    before = refreshed(db)
    db.execute("DROP TABLE r CASCADE")
    tool("restore", "--table", "r")
    run(db, "RESTORE TABLE daily", "ALTER TABLE r ADD kw float8", "CALL refresh_continuous_aggregate('daily', NULL, NULL)")
    assert rows(db) == before and before[0][3] == 7


def test_an_aggregate_whose_column_is_dropped_keeps_its_stored_rows(db):
    before = create(db)
    run(db, "ALTER TABLE r DROP kw CASCADE, ADD kw float8", "RESTORE TABLE daily", LATE, FRESH)
    assert rows(db) == before


@pytest.mark.parametrize("drop", ["DROP TABLE r CASCADE", "BEGIN; ALTER TABLE r DROP kw CASCADE; COMMIT"])
def test_a_drop_first_stores_all_buckets_even_the_present_one(db, drop):
    run(db, READINGS, DAILY, LATE, FRESH)
    before = rows(db)
    run(db, drop, "RESTORE TABLE daily", "PURGE TRASH")
    assert rows(db) == before and len(before) == 2


def test_an_aggregate_that_is_restored_alone_from_a_backup_has_the_present_bucket(db, tool):
    run(db, READINGS, DAILY, FRESH)
    tool("backup")
    tool("restore", "--table", "daily", "--as", "earlier")
    assert rows(db, "TABLE earlier") == rows(db) != []


def test_a_backup_does_not_search_again_for_the_buckets_on_which_a_query_fails(db, tool):
    def failed():
        return {it for (it,) in db.execute("SELECT id FROM system.queries WHERE state = 'failed'")}

    def failures_of_a_backup():
        before = failed()
        tool("backup")
        return len(failed() - before)

    db.execute("CREATE TABLE r (time timestamptz PRIMARY KEY, v int) WITH (shards = 1)")
    db.execute("INSERT INTO r SELECT timestamptz '2026-01-01' + g * interval '1 min', g % 100 FROM generate_series(1, 250) g")
    db.execute(
        """CREATE MATERIALIZED VIEW shares WITH (timescaledb.continuous) AS
           SELECT time_bucket('1 min', time), sum(100 / v) FROM r GROUP BY 1 WITH NO DATA"""
    )
    assert failures_of_a_backup() >= 2
    # Upkeep may try those two buckets meanwhile.
    assert any(failures_of_a_backup() <= 6 for _ in range(10))


@known_under_load("no writer waits for a backup, so the bucket is open again by its snapshot")
def test_so_does_one_whose_table_is_written_throughout_the_backup(db, tool):
    run(db, READINGS, DAILY, FRESH)
    with ThreadPoolExecutor(1) as pool:
        backup = pool.submit(tool, "backup")
        while not backup.done():
            db.execute(FRESH)
    backup.result()
    tool("restore", "--table", "daily", "--as", "earlier")
    tool("restore", "--table", "r", "--as", "raw")
    if rows(db, "TABLE earlier") != rows(db, DAYS.replace("FROM r", "FROM raw")):
        raise StillBroken("it lacks rows")


def test_an_aggregate_stays_in_the_trash_for_as_long_as_its_table(db):
    create(db)
    run(db, "CREATE VIEW above AS TABLE daily", "ALTER TABLE r SET (trash_retention = '7 days')", "DROP TABLE r CASCADE")
    kept = rows(db, "SELECT table_name, (kept_until - trashed)::text FROM system.trash")
    assert kept == [(name, "7 days") for name in ("above", "daily", "r")]


def pass_expiry(db):
    """Waits until the catalog has expired what it can."""
    run(db, READINGS.replace("TABLE r", "TABLE witness"), LATE.replace("INTO r", "INTO witness"))
    expire(db, "witness")


def test_an_aggregate_gets_the_late_rows_that_came_and_expired_while_it_was_away(db):
    create(db)
    run(db, "DROP MATERIALIZED VIEW daily", "UPDATE r SET kw = 0 WHERE kw = 200", LATE, LATE.replace("6 days", "20 days"))
    wanted = rows(db, DAYS)
    db.execute("ALTER TABLE r SET (retention = '3 days')")
    pass_expiry(db)
    db.execute("RESTORE TABLE daily")
    assert rows(db) == wanted
    expire(db)
    assert rows(db) == wanted


@pytest.mark.parametrize("options", ["", ", retention = '7 days'"], ids=["within its retention", "past it"])
def test_a_long_bucket_is_not_shown_in_part_after_its_aggregate_was_away(db, options):
    [(origin,)] = rows(db, "SELECT (now() - interval '10 days')::text")
    query = QUERY.format(f"'9 days', time, timestamptz '{origin}'")
    run(db, f"{READINGS} WITH (time_window = '1 day')", LATE, LATE.replace("6 days", "2 days"))
    run(db, f"BEGIN; CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous{options}) AS {query}; COMMIT", LATE)
    run(db, "DROP MATERIALIZED VIEW daily", "ALTER TABLE r SET (retention = '3 days')")
    pass_expiry(db)
    db.execute("RESTORE TABLE daily")
    assert rows(db, "SELECT n FROM daily") == [(3,)]


def test_a_week_with_empty_days_gets_the_rows_that_it_failed_to_store_before_its_drop(db):
    query = QUERY.format("'7 days', time").replace("sum(kw)", "sum(1 / kw)")
    old = "INSERT INTO r VALUES ('2020-01-01Z', '{}', {})".format
    run(db, f"{READINGS} WITH (time_window = '1 day')", old("T1", 1), DAILY.replace(DAYS, query))
    refreshed(db)
    run(db, old("T2", 0), "DROP MATERIALIZED VIEW daily", "UPDATE r SET kw = 1", "ALTER TABLE r SET (retention = '3 days')")
    pass_expiry(db)
    db.execute("RESTORE TABLE daily")
    expire(db)
    assert rows(db, "SELECT turbine, n FROM daily") == [("T1", 1), ("T2", 1)]


def test_rows_that_wait_for_an_aggregate_in_the_trash_are_reported_and_expire_once_it_is_purged(db, node):
    create(db)
    run(db, "DROP MATERIALIZED VIEW daily", LATE.replace("6 days", "20 days"), "ALTER TABLE r SET (retention = '3 days')")
    wait_until(lambda: "PURGE TRASH OF daily" in trefoil("status", "--url", node.url).stdout, "the status names the aggregate")
    db.execute("PURGE TRASH OF daily")
    expire(db)


def test_final_buckets_take_no_row_until_their_dropped_aggregate_is_purged(db):
    create(db)
    expire(db)
    run(db, "PURGE TRASH", "ALTER TABLE r RESET (retention)", "DROP MATERIALIZED VIEW daily")
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow, match="PURGE TRASH OF daily"):
        db.execute(LATE)
    run(db, "PURGE TRASH OF daily", LATE)


def test_a_bucket_that_cannot_be_stored_again_keeps_its_rows_and_is_marked(db):
    run(db, READINGS, LATE, DAILY.replace("sum(kw)", "sum(1 / kw)"))
    before = refreshed(db)
    db.execute("UPDATE r SET kw = 0")
    assert_refused(db, "CALL refresh_continuous_aggregate('daily', NULL, NULL)", "22012")
    run(db, LATE, "DROP TABLE r CASCADE", "RESTORE TABLE daily")
    assert rows(db) == before and "outdated" in states(db)
    db.execute("PURGE TRASH")
    assert rows(db) == before and states(db) == {"final"}


def test_a_drop_beside_a_late_writer_costs_no_stored_bucket(db, node):
    def write():
        with node.connect() as other:
            while not stop.is_set():
                try:
                    other.execute(LATE)
                except psycopg.Error:
                    return
                saved[0] += 1

    [(stored,)] = create(db) and rows(db, "SELECT sum(n) FROM daily")
    stop, saved = threading.Event(), [0]
    with ThreadPoolExecutor() as pool:
        pool.submit(write)
        try:
            wait_until(lambda: saved[0] > 2, "late rows come")
            run(db, "REFRESH MATERIALIZED VIEW daily", "DROP TABLE r CASCADE")
        finally:
            stop.set()
    db.execute("RESTORE TABLE daily")
    assert stored <= rows(db, "SELECT sum(n) FROM daily")[0][0] <= stored + saved[0] + 1


def test_a_snapshot_keeps_its_answer_whatever_becomes_of_the_table(db):
    create(db)
    history = []
    recompute = f"ALTER MATERIALIZED VIEW daily COMPUTE FROM now() - interval '6 days' AS {DAYS}"
    for steps in [LATE], ["DROP TABLE r CASCADE", "RESTORE TABLE daily"], [READINGS, LATE, recompute], ["REFRESH MATERIALIZED VIEW daily", FRESH]:
        run(db, *steps)
        history.append((*rows(db, "SELECT trefoil_snapshot()")[0], rows(db)))
    assert len({len(answer) for _, answer in history}) == 3
    for snapshot, answer in history:
        db.execute(f"SET trefoil.snapshot = {snapshot}")
        assert rows(db) == answer
