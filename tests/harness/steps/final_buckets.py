"""Steps of `aggregates/test_final_buckets.py` that other tests share."""

import psycopg
import pytest

from harness import releases, wait_until

READINGS = "CREATE TABLE r (time timestamptz, turbine text, kw float8, PRIMARY KEY (time, turbine))"
QUERY = "SELECT time_bucket({}) AS day, turbine, count(*) AS n, sum(kw) AS total FROM r GROUP BY 1, 2"
DAYS = QUERY.format("'1 day', time")
LATE = "INSERT INTO r VALUES (now() - interval '6 days', 'T1', 1)"


def run(db, *statements):
    for statement in statements:
        db.execute(statement)


def rows(db, query="TABLE daily"):
    return sorted(tuple(row) for row in db.execute(query))


def states(db):
    return {state for (state,) in db.execute("SELECT state FROM system.continuous_aggregates WHERE view_name = 'daily'")}


def refreshed(db):
    """The aggregate's rows, once all that have ended are stored."""

    def is_stored():
        db.execute("CALL refresh_continuous_aggregate('daily', NULL, NULL)")
        old = "state = 'computed' AND range_start < now() - interval '1 day'"
        return not rows(db, f"SELECT 1 FROM system.continuous_aggregates WHERE {old}")

    wait_until(is_stored, "all buckets are stored")
    return rows(db)


def create(db, window="1 day", bucket="'1 day', time", options=""):
    """Eight days of readings that end a day ago, and their aggregate."""
    run(
        db,
        f"{READINGS} WITH (time_window = '{window}')",
        """INSERT INTO r SELECT now() - h * interval '1 hour', 'T' || t, h
            FROM generate_series(25, 216) h, generate_series(1, 2) t""",
        f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous{options}) AS {QUERY.format(bucket)}",
    )
    return refreshed(db)


def expire(db, table="r"):
    db.execute(f"SELECT add_retention_policy('{table}', INTERVAL '3 days')")
    old = f"SELECT 1 FROM system.replicas WHERE table_name = '{table}' AND window_end <= now() - interval '4 days'"
    wait_until(lambda: not rows(db, old), "the old windows expire")


def assert_refused(db, statement, code="22008"):
    with pytest.raises(psycopg.Error) as error:
        db.execute(statement)
    assert error.value.sqlstate == code


def assert_live(db):
    run(db, LATE, "DELETE FROM r WHERE turbine = 'T2'")
    assert rows(db) == refreshed(db) == rows(db, QUERY.format("'1 day', time"))


def upgrade(cluster):
    releases.upgrade(cluster)
