"""Buckets that are hard or impossible to store hold up no others."""

import pytest

from harness import wait_until
from harness.steps.final_buckets import QUERY, READINGS, assert_refused, refreshed, rows, run


@pytest.fixture
def db(up):
    with up(1, keep_free="0").connect() as connection:
        yield connection


def test_a_row_that_fails_an_aggregate_keeps_only_its_own_window_from_expiring(db):
    run(
        db,
        f"{READINGS} WITH (time_window = '1 day')",
        "INSERT INTO r SELECT now() - d * interval '1 day', 'T1', d % 5 FROM generate_series(8, 15) d",
        """CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
            SELECT time_bucket('1 day', time), sum(12 / kw) AS total FROM r GROUP BY 1""",
        "ALTER TABLE r SET (retention = '3 days')",
    )
    wait_until(lambda: rows(db, "SELECT kw FROM r") == [(0,), (0,)], "the other windows expire")
    assert_refused(db, "TABLE daily", "22012")
    db.execute("DELETE FROM r")
    assert rows(db, "SELECT sum(total) FROM daily") == [(32,)]


def test_short_buckets_are_stored_without_a_query_for_the_empty_times_between_them(db):
    query = QUERY.format("'1 millisecond', time")
    insert = "INSERT INTO r SELECT now() - interval '{}' - n * interval '{}', '{}', n FROM generate_series(1, {}) n"
    run(
        db,
        f"{READINGS} WITH (time_window = '3650 days')",
        insert.format("2 days", "1 hour", "T1", 2000),
        insert.format("2 days", "1 hour", "T2", 2000),
        insert.format("9 days", "10 microseconds", "T2", 70_000),
        f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous, time_window = '3650 days') AS {query}",
        "SET statement_timeout = '2min'",
    )
    assert refreshed(db) == rows(db, query)
