"""An aggregate follows a table that is restored or made anew at once, and loses no bucket to one that lacks its rows."""

import pytest

from harness import trefoil, wait_until
from harness.steps.final_buckets import LATE, QUERY, READINGS, assert_live, create, expire, refreshed, rows, run

DAYS = QUERY.format("'1 day', time")


@pytest.fixture
def tool(node, tmp_path):
    return lambda command, *more: trefoil(command, tmp_path / "backups", "--url", node.url, *more)


@pytest.mark.parametrize("early", [[], ["RESTORE TABLE daily", "PURGE TRASH"]], ids=["table", "aggregate"])
def test_restoring_a_table_undoes_a_mistake_in_its_aggregate_whichever_is_back_first(db, tool, early):
    before = create(db)
    tool("backup")
    for _ in range(2):
        db.execute("UPDATE r SET kw = 0")
        assert refreshed(db) != before
        run(db, "DROP TABLE r CASCADE", *early)
        tool("restore", "--table", "r")
        if not early:
            db.execute("RESTORE TABLE daily")
        assert rows(db) == before
        assert_live(db)


def test_an_older_backup_undoes_a_mistake_that_a_restored_tables_backup_has(db, node, tool, tmp_path):
    before = create(db)
    trefoil("backup", tmp_path / "older", "--url", node.url)
    db.execute("UPDATE r SET kw = 0")
    for place in ["backups", "backups", "older"]:
        assert refreshed(db) != before
        tool("backup")
        db.execute("DROP TABLE r CASCADE")
        trefoil("restore", tmp_path / place, "--url", node.url, "--table", "r")
        db.execute("RESTORE TABLE daily")
    assert rows(db) == before


def test_a_restored_table_leaves_the_buckets_that_its_original_did_not_give(db, tool):
    before = create(db, window="3650 days")
    run(db, "DROP TABLE r CASCADE", f"{READINGS} WITH (time_window = '3650 days')", LATE)
    tool("backup")
    db.execute("DROP TABLE r")
    tool("restore", "--table", "r")
    db.execute("RESTORE TABLE daily")
    assert refreshed(db) == before


def test_an_aggregate_from_a_backup_follows_the_windows_of_then_and_no_later_one(db, tool):
    create(db)
    tool("backup")
    db.execute("UPDATE r SET kw = 0 WHERE kw = 25")
    wanted = rows(db)
    expire(db)
    run(db, "DROP MATERIALIZED VIEW daily", "PURGE TRASH", "ALTER TABLE r RESET (retention)", LATE)
    tool("restore", "--table", "daily")
    assert rows(db) == refreshed(db) == wanted


def test_an_aggregate_from_a_backup_does_not_take_another_clusters_table_for_its_own(db, up, tool, tmp_path):
    run(db, f"{READINGS} WITH (time_window = '3650 days')", LATE)
    other = up(1, keep_free="0")
    with other.connect() as connection:
        before = create(connection)
    trefoil("backup", tmp_path / "backups", "--url", other.url)
    tool("restore", "--table", "daily")
    assert refreshed(db) == before


def test_windows_that_the_aggregate_cannot_name_open_their_buckets_as_the_retention_is_raised(db, tool):
    create(db)
    expire(db)
    tool("backup")
    db.execute("DROP MATERIALIZED VIEW daily")
    tool("restore", "--table", "daily")
    db.execute("ALTER TABLE r RESET (retention)")
    assert_live(db)


def test_a_table_that_is_made_anew_with_shorter_windows_is_followed_as_it_takes_the_name(db):
    create(db)
    db.execute("DELETE FROM r WHERE extract(hour FROM time AT TIME ZONE 'UTC') < 12")
    refreshed(db)
    run(db, READINGS.replace(" r ", " new ") + " WITH (time_window = '12 hours')", "INSERT INTO new TABLE r")
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE daily", "PURGE TRASH", "ALTER TABLE new RENAME TO r")
    assert not rows(db, "SELECT 1 FROM system.continuous_aggregates WHERE state = 'final'")
    assert_live(db)


def test_a_deleted_bucket_takes_rows_though_the_new_table_has_no_window_for_it(db):
    create(db)
    run(db, "DROP TABLE r CASCADE", READINGS, "RESTORE TABLE daily", "DELETE FROM daily")
    assert refreshed(db) == []
    assert_live(db)


@pytest.mark.parametrize("way", ["trash", "backup"])
def test_an_aggregate_without_its_table_has_the_buckets_that_were_about_to_be_stored_again(db, tool, way):
    stored = create(db)
    db.execute(LATE)
    # A drop stores them again first.
    before = rows(db) if way == "trash" else stored
    tool("backup")
    db.execute("DROP TABLE r CASCADE")
    if way == "trash":
        db.execute("RESTORE TABLE daily")
    else:
        tool("restore", "--table", "daily")
    assert rows(db) == before
    db.execute(READINGS)
    assert refreshed(db) == before


def test_a_new_table_that_has_a_late_row_gives_its_bucket(db):
    create(db)
    run(db, LATE, "DROP TABLE r CASCADE", "RESTORE TABLE r AS old", READINGS)
    run(db, "INSERT INTO r TABLE old", "RESTORE TABLE daily")
    assert rows(db) == rows(db, DAYS)
    assert_live(db)


@pytest.mark.parametrize("name", ["kw", "power"])
def test_a_new_table_is_followed_though_the_old_one_had_dropped_or_renamed_columns(db, name):
    db.execute("CREATE TABLE r (spare int, time timestamptz, site text, kw float8, PRIMARY KEY (time, site))")
    run(db, "ALTER TABLE r RENAME site TO turbine", "ALTER TABLE r ADD note text", "ALTER TABLE r DROP spare", LATE)
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS}")
    before = refreshed(db)
    if name != "kw":
        db.execute(f"ALTER TABLE r RENAME kw TO {name}")
    run(db, "ALTER TABLE r DROP note", "DROP TABLE r CASCADE", "RESTORE TABLE daily", READINGS.replace("kw", name))
    db.execute("INSERT INTO r VALUES (now() - interval '2 days', 'T2', 5)")
    assert rows(db) == refreshed(db) == before + rows(db, DAYS.replace("kw", name))


@pytest.mark.parametrize("way", ["trash", "backup"])
def test_an_aggregate_gets_back_the_rows_of_its_open_bucket_that_expired_while_it_was_away(db, tool, way):
    run(db, f"{READINGS} WITH (time_window = '1 day')", LATE, "INSERT INTO r VALUES (now(), 'T1', 2)")
    [(origin,)] = rows(db, "SELECT (now() - interval '10 days')::text")
    query = QUERY.format(f"'20 days', time, timestamptz '{origin}'")
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}")
    before = rows(db)
    tool("backup")
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE r")
    expire(db)
    if way == "trash":
        db.execute("RESTORE TABLE daily")
    else:
        tool("restore", "--table", "daily")
    assert rows(db) == before


@pytest.mark.parametrize("has_followed", [False, True])
@pytest.mark.parametrize(
    ("changes", "columns", "power"),
    [
        ([], ["kw"], "kw"),
        (["RENAME kw TO gross"], ["gross", "other"], "gross"),
        (["RENAME kw TO gross", "ADD kw float8"], ["gross", "other", "kw"], "gross"),
        (["DROP other", "RENAME kw TO other", "ADD kw float8"], ["kw", "other"], "other"),
    ],
)
def test_an_aggregate_from_a_backup_finds_its_columns_by_their_last_names(db, tool, changes, columns, power, has_followed):
    run(db, READINGS.replace("kw float8", "kw float8, other float8"), LATE)
    db.execute(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS}")
    run(db, *(f"ALTER TABLE r {change}" for change in changes))
    tool("backup")
    db.execute(READINGS.replace("TABLE r", "TABLE r2").replace("kw float8", ", ".join(f"{it} float8" for it in columns)))
    run(db, f"INSERT INTO r2 SELECT time, turbine, {', '.join(columns)} FROM r", "DROP TABLE r CASCADE", "ALTER TABLE r2 RENAME TO r")
    if has_followed:
        db.execute("RESTORE TABLE daily")
        tool("backup")
        db.execute("DROP MATERIALIZED VIEW daily")
    tool("restore", "--table", "daily")
    db.execute(f"INSERT INTO r (time, turbine, {power}) VALUES (now(), 'T1', 100)")
    assert rows(db, "SELECT total FROM daily") == [(1,), (100,)]


def test_an_aggregate_from_a_backup_knows_a_copy_of_a_copy_of_its_table(db, node, tool, tmp_path):
    create(db)
    trefoil("backup", tmp_path / "older", "--url", node.url)
    for _ in range(2):
        tool("backup")
        db.execute("DROP TABLE r CASCADE")
        tool("restore")
    run(db, "UPDATE r SET kw = 0", "DROP MATERIALIZED VIEW daily")
    trefoil("restore", tmp_path / "older", "--url", node.url, "--table", "daily")
    assert_live(db)


@pytest.mark.parametrize("early", [[], ["RESTORE TABLE daily", "PURGE TRASH"]], ids=["table", "aggregate"])
def test_final_buckets_keep_the_rows_that_came_after_their_tables_backup(db, tool, early):
    create(db)
    tool("backup")
    db.execute(LATE)
    before = refreshed(db)
    expire(db)
    run(db, "DROP TABLE r CASCADE", *early)
    tool("restore", "--table", "r")
    if not early:
        db.execute("RESTORE TABLE daily")
    assert rows(db) == refreshed(db) == before


TWO = READINGS.replace("kw float8", "kw float8, wind float8")
EXCHANGE = [f"ALTER TABLE r RENAME {it}" for it in ("kw TO x", "wind TO kw", "x TO wind")]
DAILY = f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {DAYS}"
READING = "INSERT INTO r (time, turbine, kw, wind) VALUES (now(), 'T1', 100, 7)"


@pytest.mark.parametrize("from_trash", [False, True])
@pytest.mark.parametrize(
    ("before", "after", "total"),
    [([], ["DROP TABLE r", TWO, *EXCHANGE], None), (EXCHANGE, ["DROP TABLE r", TWO], 7), ([], EXCHANGE, 7)],
    ids=["in_the_new_table", "in_the_old_table", "in_its_own_table"],
)
def test_an_aggregate_reads_no_other_column_of_a_restored_table_after_an_exchange_of_names(
    db, node, tool, tmp_path, from_trash, before, after, total
):
    older = [tmp_path / "older", "--url", node.url]
    run(db, TWO, DAILY, *before)
    trefoil("backup", *older)
    run(db, "DROP MATERIALIZED VIEW daily", *after, READING)
    tool("backup")
    db.execute("DROP TABLE r")
    tool("restore", "--table", "r")
    command = ["sql", "--url", node.url, "-c", "RESTORE TABLE daily"] if from_trash else ["restore", *older, "--table", "daily"]
    done = trefoil(*command, check=bool(total))
    if total:
        assert rows(db, "SELECT total FROM daily") == [(total,)]
    else:
        assert "42P16" in done.stderr, rows(db, "SELECT total FROM daily")


@pytest.mark.parametrize("from_trash", [False, True])
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it trusts the buckets that it had stored")
def test_an_aggregate_gets_the_late_rows_that_came_and_expired_while_it_was_away(db, tool, from_trash):
    create(db)
    tool("backup")
    run(db, "DROP MATERIALIZED VIEW daily", "UPDATE r SET kw = 0 WHERE kw = 200", LATE, LATE.replace("6 days", "20 days"))
    wanted = rows(db, DAYS)
    expire(db)
    if from_trash:
        db.execute("RESTORE TABLE daily")
    else:
        tool("restore", "--table", "daily")
    assert rows(db) == wanted
    wait_until(lambda: not rows(db, "SELECT 1 FROM r WHERE time < now() - interval '5 days'"), "the windows expire again")
    assert rows(db) == wanted
