"""An aggregate that is parted from its table counts no row twice, and computes no bucket from a part of its rows."""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import trefoil, wait_until
from harness.steps.final_buckets import rows, run

TABLE = "CREATE TABLE r (time timestamptz, k int, status text, v int, PRIMARY KEY (time, k)) WITH (time_window = '1 day', trash_retention = '1 day')"
REFRESH = "CALL refresh_continuous_aggregate('daily', NULL, NULL)"


@pytest.fixture
def node(up):
    return up(1, keep_free="0")


@pytest.fixture
def db(node):
    with node.connect() as connection:
        yield connection


def put(first, last, status="new", v=1, day=1):
    at = f"timestamptz '2020-01-{day}Z' + i * interval '1 ms'"
    return f"INSERT INTO r SELECT {at}, i % 10, '{status}', {v} FROM generate_series({first}, {last}) AS x(i)"


def store(db, *writes, keys="status", width="1 day"):
    bucket = f"time_bucket('{width}', time, timestamptz '2020-01-01Z')"
    query = f"SELECT {bucket} AS day, {keys}, count(*) AS n, sum(1 / v) AS s FROM r GROUP BY 1, {keys}"
    run(db, TABLE, *writes, f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}", REFRESH)
    return query


def total(db):
    return rows(db, "SELECT sum(n) FROM daily")[0][0]


@pytest.mark.parametrize("from_trash", [False, True])
def test_updated_rows_count_once_beside_a_late_writer(db, node, tmp_path, from_trash):
    def write():
        with node.connect() as other:
            while not stop.is_set():
                try:
                    other.execute(put(saved[0] + 1, saved[0] + 1, "done"))
                except psycopg.Error:
                    return
                saved[0] += 1

    store(db, put(1, 20_000))
    stop, saved = threading.Event(), [20_000]
    with ThreadPoolExecutor() as pool:
        pool.submit(write)
        try:
            wait_until(lambda: saved[0] > 20_002, "late rows come")
            run(db, "UPDATE r SET status = 'done' WHERE status = 'new'", "DROP TABLE r CASCADE" if from_trash else REFRESH)
        finally:
            stop.set()
    if from_trash:
        db.execute("RESTORE TABLE daily")
    else:
        trefoil("backup", tmp_path / "backups", "--url", node.url)
        run(db, "DROP TABLE r CASCADE", "PURGE TRASH", f"RESTORE FROM '{tmp_path}/backups' WITH (table = 'daily')")
    assert 20_000 <= total(db) <= saved[0] + 1


@pytest.mark.parametrize("gone", [[], ["DELETE FROM r WHERE k = 0"]], ids=["updated", "and a series deleted"])
def test_a_refresh_that_fails_midway_leaves_no_row_counted_twice(db, gone):
    store(db, put(1, 1000), keys="k, status")
    run(db, "UPDATE r SET status = 'done', v = CASE k WHEN 9 THEN 0 ELSE 1 END", *gone)
    with pytest.raises(psycopg.errors.DivisionByZero):
        db.execute(REFRESH)
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE daily")
    assert rows(db, "SELECT k, sum(n) FROM daily GROUP BY 1 ORDER BY 1") == [(k, 100) for k in range(10)]


@pytest.mark.parametrize("keys", ["k", "k, status", "status, v"])
def test_groups_go_before_between_and_after_those_that_stay(db, keys):
    query = store(db, put(1, 300), keys=keys, width="100 milliseconds")
    early, late = (f"timestamptz '2020-01-01 00:00:00.{tenths}Z'" for tenths in (1, 2))
    for condition in "k IN (0, 4, 9)", f"k < 3 AND time < {early}", f"time >= {late}", "true":
        run(db, f"DELETE FROM r WHERE {condition}", "UPDATE r SET status = nullif('done', status) WHERE k < 7", REFRESH)
        assert not rows(db, "SELECT 1 FROM system.continuous_aggregates WHERE state = 'computed' AND range_start < '2021-01-01'")
        assert Counter(map(tuple, db.execute("TABLE daily"))) == Counter(map(tuple, db.execute(query)))


def test_a_refresh_that_fails_midway_counts_a_series_that_has_moved_once(db):
    store(db, put(1, 1000), keys="k")
    run(db, "UPDATE r SET v = 0 WHERE k = 0", "INSERT INTO r SELECT time, -1, status, v FROM r WHERE k = 5", "DELETE FROM r WHERE k = 5")
    with pytest.raises(psycopg.errors.DivisionByZero):
        db.execute(REFRESH)
    run(db, "DROP TABLE r CASCADE", "RESTORE TABLE daily")
    assert total(db) == 1000


def test_a_bucket_that_is_stored_again_keeps_no_group_or_value_that_has_gone(db):
    query = "SELECT time_bucket('1 day', time) AS day, v, nullif(count(*), 3) AS n FROM r GROUP BY 1, 2"
    run(db, TABLE, put(1, 2), f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query}", REFRESH)
    for change in put(3, 3), put(4, 4, v=2), "UPDATE r SET v = 3 WHERE v = 2", "DELETE FROM r WHERE v = 1", "TRUNCATE r":
        run(db, change, REFRESH)
        assert not rows(db, "SELECT 1 FROM system.continuous_aggregates WHERE state = 'computed' AND range_start < '2021-01-01'")
        assert rows(db) == rows(db, query)


def test_a_backup_during_a_refresh_has_each_bucket_whole(db, node, tmp_path):
    def refresh():
        with node.connect() as other:
            while not stop.is_set():
                # Each series becomes another, so a bucket that is stored in part has too many rows or too few.
                other.execute("BEGIN; INSERT INTO r SELECT time, k + 10, status, v FROM r; DELETE FROM r WHERE k < (SELECT min(k) + 10 FROM r); COMMIT")
                other.execute(REFRESH)

    store(db, put(1, 200), keys="k")
    stop, totals = threading.Event(), []
    with ThreadPoolExecutor() as pool:
        refreshing = pool.submit(refresh)
        try:
            for number in range(12):
                trefoil("backup", tmp_path / "backups", "--url", node.url)
                trefoil("restore", tmp_path / "backups", "--url", node.url, "--table", "daily", "--as", f"copy{number}")
                totals += rows(db, f"SELECT sum(n) FROM copy{number}")
        finally:
            stop.set()
        refreshing.result()
    assert set(totals) == {(200,)}
