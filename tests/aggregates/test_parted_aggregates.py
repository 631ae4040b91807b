"""An aggregate loses no bucket by being parted from its table, and a view from a backup finds its own again."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import releases, trefoil, wait_until
from harness.steps.final_buckets import rows, run
from harness.steps.incomplete_copies import start_in_format_15

TABLE = "CREATE TABLE r (time timestamptz PRIMARY KEY, v bigint) WITH (time_window = '1 day', trash_retention = '1 day')"
QUERY = "SELECT time_bucket('1 day', time) AS day, count(*) AS n, sum(10 / v) AS s FROM r GROUP BY 1"
REFRESH = "CALL refresh_continuous_aggregate('daily', NULL, NULL)"


@pytest.fixture
def node(up):
    return up(1, keep_free="0")


@pytest.fixture
def db(node):
    with node.connect() as connection:
        yield connection


def put(first, last, v=1):
    return f"INSERT INTO r SELECT timestamptz '2020-01-01Z' + i * interval '1 ms', {v} FROM generate_series({first}, {last}) AS x(i)"


def store(db, count=100, query=QUERY):
    run(db, TABLE, put(1, count), f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}", REFRESH)


def expire(db):
    db.execute("ALTER TABLE r SET (retention = '5 days')")
    wait_until(lambda: not rows(db, "TABLE r"), "the window expires")


@pytest.mark.parametrize("late", [[], [put(102, 102)]], ids=["alone", "before a late row"])
@pytest.mark.parametrize("anew", [[], [TABLE]], ids=["no table", "a new table"])
def test_a_job_that_does_not_finish_costs_no_stored_bucket(db, late, anew):
    store(db)
    db.execute(put(101, 101, v=0))
    with pytest.raises(psycopg.errors.DivisionByZero):
        db.execute(REFRESH)
    run(db, *late, "DROP TABLE r CASCADE", *anew, "RESTORE TABLE daily")
    assert rows(db, "SELECT n FROM daily") == [(100,)]


@pytest.mark.parametrize("has_lost_a_group", [False, True])
def test_a_drop_beside_a_late_writer_costs_no_stored_bucket(db, node, has_lost_a_group):
    def write():
        with node.connect() as other:
            while not stop.is_set():
                try:
                    other.execute(put(saved[0] + 1, saved[0] + 1))
                except psycopg.Error:
                    return
                saved[0] += 1

    for _ in range(3):
        store(db, 20_000, QUERY.replace("sum(10 / v) AS s", "v") + ", 3")
        run(db, put(0, 0, v=2), REFRESH, *["DELETE FROM r WHERE v = 2"] * has_lost_a_group)
        stop, saved = threading.Event(), [20_000]
        with ThreadPoolExecutor() as pool:
            pool.submit(write)
            try:
                wait_until(lambda: saved[0] > 20_002, "late rows come")
                db.execute("DROP TABLE r CASCADE")
            finally:
                stop.set()
        run(db, TABLE, "RESTORE TABLE daily")
        [(count,)] = rows(db, "SELECT sum(n) FROM daily WHERE v = 1")
        assert count and 20_000 <= count <= saved[0] + 1
        run(db, "DROP TABLE r CASCADE", "PURGE TRASH")


def test_a_bucket_that_is_stored_again_keeps_no_group_or_value_that_has_gone(db):
    query = "SELECT time_bucket('1 day', time) AS day, v, nullif(count(*), 3) AS n FROM r GROUP BY 1, 2"
    store(db, 2, query)
    for change in put(3, 3), put(4, 4, v=2), "UPDATE r SET v = 3 WHERE v = 2", "DELETE FROM r WHERE v = 1", "TRUNCATE r":
        run(db, change, REFRESH)
        assert not rows(db, "SELECT 1 FROM system.continuous_aggregates WHERE state = 'computed' AND range_start < '2021-01-01'")
        assert rows(db) == rows(db, query)


@pytest.mark.parametrize(("is_purged", "count"), [(False, 1000), (True, 100)])
def test_an_aggregate_gets_the_rows_that_it_failed_to_store_before_its_drop(db, is_purged, count):
    store(db)
    run(db, put(101, 1000, v=0), "DROP MATERIALIZED VIEW daily", "UPDATE r SET v = 1")
    expire(db)
    run(db, *["PURGE TRASH OF r"] * is_purged, "RESTORE TABLE daily")
    assert rows(db, "SELECT n FROM daily") == [(count,)]


@pytest.mark.parametrize("from_trash", [False, True])
def test_a_restored_aggregate_gets_back_the_windows_of_a_bucket_that_reaches_into_the_retention(db, node, tmp_path, from_trash):
    [(origin,)] = rows(db, "SELECT (now() - interval '9 days')::text")
    run(db, TABLE, "INSERT INTO r VALUES (now() - interval '8 days', 1), (now() - interval '2 days', 2)")
    bucket = f"time_bucket('8 days', time, timestamptz '{origin}')"
    run(db, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT {bucket}, sum(v) FROM r GROUP BY 1", REFRESH)
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    run(db, "DROP MATERIALIZED VIEW daily", "ALTER TABLE r SET (retention = '4 days')")
    wait_until(lambda: rows(db, "SELECT v FROM r") == [(2,)], "a window has expired")
    db.execute("INSERT INTO r VALUES (now() - interval '2 days', 4)")
    command = ["sql", "-c", "RESTORE TABLE daily"] if from_trash else ["restore", tmp_path / "backups", "--table", "daily"]
    trefoil(*command, "--url", node.url)
    run(db, "DELETE FROM r WHERE v = 2 AND time > now() - interval '3 days'", "INSERT INTO r VALUES (now() - interval '3 days', 8)")
    assert rows(db, "SELECT sum FROM daily") == [(13,)]


UNVOUCHED = pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidTableDefinition, reason="nothing shows that the table is its own")


@pytest.mark.parametrize(
    ("kind", "since"),
    [
        ("VIEW", []),
        ("MATERIALIZED VIEW", []),
        ("VIEW", ["DROP VIEW m"]),
        pytest.param("VIEW", ["CREATE OR REPLACE VIEW m AS SELECT 1 AS k, 1 AS v"], marks=UNVOUCHED),
    ],
)
def test_a_view_is_restored_onto_its_own_table_whose_column_was_replaced_before_the_backup(node, db, tmp_path, kind, since):
    run(db, "CREATE TABLE t (k int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 5)", f"CREATE {kind} m AS SELECT k, v FROM t")
    run(db, "ALTER TABLE t RENAME v TO v_old", "ALTER TABLE t ADD v numeric")
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    run(db, *since)
    restored = trefoil("restore", tmp_path / "backups", "--table", "m", "--as", "m_before", "--url", node.url, check=False)
    if "dropped or moved" in restored.stderr:
        raise psycopg.errors.InvalidTableDefinition(restored.stderr)
    assert rows(db, "TABLE m_before") == [(1, 5)]


SUMS = "CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', time), sum(v) AS s FROM r GROUP BY 1"


@pytest.mark.parametrize(("from_trash", "columns"), [(False, "old bigint, v bigint"), (True, "v bigint, old bigint")])
def test_an_aggregate_of_the_previous_format_sums_its_renamed_column_in_a_new_table(up, tmp_path, from_trash, columns):
    cluster = start_in_format_15(lambda nodes: up(nodes, keep_free="0"), 3)
    with cluster.connect() as db:
        run(db, TABLE, SUMS, "ALTER TABLE r RENAME v TO old", "ALTER TABLE r ADD v bigint")
        with releases.of_format_15():
            trefoil("backup", tmp_path / "backups", "--url", cluster.url)
        db.execute("DROP TABLE r CASCADE")
    releases.upgrade(cluster)
    with cluster.connect() as db:
        db.execute(TABLE.replace("v bigint", columns))
        db.execute("RESTORE TABLE daily" if from_trash else f"RESTORE FROM '{tmp_path}/backups' WITH (table = 'daily')")
        db.execute("INSERT INTO r (time, old, v) VALUES (now(), 1, -1)")
        assert rows(db, "SELECT s FROM daily") == [(1,)]


@pytest.mark.parametrize("since", ["ADD power bigint", "RENAME other TO power"])
def test_an_aggregate_from_a_backup_keeps_to_its_column_of_its_own_table(node, db, tmp_path, since):
    run(db, TABLE, put(1, 3), "ALTER TABLE r ADD other bigint", SUMS, "ALTER TABLE r RENAME v TO power")
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    run(db, "ALTER TABLE r RENAME power TO old", f"ALTER TABLE r {since}")
    db.execute(f"RESTORE FROM '{tmp_path}/backups' WITH (table = 'daily', as = 'before')")
    assert rows(db, "SELECT s FROM before") == rows(db, "SELECT s FROM daily") == [(3,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes the windows in the trash for purged")
def test_an_aggregate_from_a_backup_follows_its_own_windows_that_have_come_back(node, db, tmp_path):
    run(db, TABLE, put(1, 3), SUMS)
    expire(db)
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    run(db, "ALTER TABLE r RESET (retention)", "UPDATE r SET v = 0", "DROP MATERIALIZED VIEW daily")
    db.execute(f"RESTORE FROM '{tmp_path}/backups' WITH (table = 'daily')")
    assert rows(db, "SELECT s FROM daily") == [(0,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no UPDATE reaches the trash")
def test_a_replaced_column_is_not_null_in_windows_that_come_back(db):
    run(db, TABLE, put(1, 3))
    expire(db)
    db.execute("ALTER TABLE r ADD w numeric; UPDATE r SET w = v; ALTER TABLE r DROP v; ALTER TABLE r RENAME w TO v")
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        db.execute("ALTER TABLE r RESET (retention)")
    assert not rows(db, "SELECT 1 FROM r WHERE v IS NULL")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidTableDefinition, reason="it goes by its columns' latest names")
def test_an_aggregate_of_the_previous_format_follows_a_new_table_with_the_names_from_before_a_rename(up):
    cluster = start_in_format_15(lambda nodes: up(nodes, keep_free="0"), 3)
    with cluster.connect() as db:
        run(db, TABLE, SUMS, "ALTER TABLE r RENAME v TO power", "DROP TABLE r CASCADE")
    releases.upgrade(cluster)
    with cluster.connect() as db:
        run(db, TABLE, "RESTORE TABLE daily", "INSERT INTO r VALUES (now(), 1)")
        assert rows(db, "SELECT s FROM daily") == [(1,)]


def test_a_late_row_costs_no_bucket_that_was_stored_before_the_upgrade(up):
    cluster = start_in_format_15(lambda nodes: up(nodes, keep_free="0"), 3)
    with cluster.connect() as db:
        store(db)
    releases.upgrade(cluster)
    with cluster.connect() as db:
        db.execute(put(101, 101, v=0))
        with pytest.raises(psycopg.errors.DivisionByZero):
            db.execute(REFRESH)
        run(db, put(102, 102), "DROP TABLE r CASCADE", "RESTORE TABLE daily")
        assert rows(db, "SELECT n FROM daily") == [(100,)]
