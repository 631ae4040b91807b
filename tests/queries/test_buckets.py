"""Every spelling of `time_bucket` gives the same, and filled buckets are rows like any other."""

from datetime import date

import pytest

from harness import releases


@pytest.fixture
def db(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("SET TimeZone = 'Europe/Berlin'")
        yield connection


def rows(db, query):
    return [tuple(row) for row in db.execute(query)]


@pytest.mark.parametrize("zone", ["Europe/Berlin", "europe/berlin", "Atlantic/Azores", "CET", "+02:00"])
@pytest.mark.parametrize("width", ["50 minutes", "1 hour", "1 day", "1 month"])
def test_all_spellings_agree_and_no_bucket_begins_after_its_rows(db, zone, width):
    rests = [f"timezone => '{zone}'", f"'{zone}', NULL, '0'", f"'{zone}', NULL::timestamptz, NULL::interval"]
    agree = " AND ".join(f"b = time_bucket('{width}', t, {rest})" for rest in rests)
    query = f"""SELECT count(*) FILTER (WHERE b <= t AND {agree}) FROM (SELECT t, time_bucket('{width}', t, '{zone}') b
        FROM (SELECT s + n * interval '10 minutes' AS t FROM generate_series(1, 300) n,
        (VALUES (timestamptz '2026-03-28Z'), ('2026-10-24Z')) v (s)) times) buckets"""
    assert rows(db, query) == [(600,)]


@pytest.mark.parametrize(
    "arguments, start",
    [
        ("'1 day', timestamptz '2026-07-01 23:30Z', timezone => interval '2 hours'", "2026-07-02 00:00:00+02"),
        ("'1 day', timestamptz '2026-07-01 23:30Z', origin => NULL::timestamptz", "2026-07-01 02:00:00+02"),
        ("'1 month', date '2026-02-01'", "2026-02-01"),
        ("'1 week', date '2026-02-01', origin => '2026-01-04'", "2026-02-01"),
        ("'1 year', date '2026-02-01', interval '3 months'", "2025-04-01"),
        ("'1 month', timestamp '2026-02-27', interval '-3 days'", "2026-02-26 00:00:00"),
        ("'1 day', timestamp '2026-07-01 23:30', 'Europe/Berlin'", "2026-07-01 00:00:00+02"),
        ("'1 day', timestamptz '2026-10-25 12:00Z', 'Atlantic/Azores'", "2026-10-25 02:00:00+02"),
    ],
)
def test_a_bucket_begins_where_its_calendar_says(db, arguments, start):
    assert rows(db, f"SELECT time_bucket({arguments})::text") == [(start,)]


def test_gaps_between_dates_are_filled_with_dates(db):
    query = """SELECT time_bucket_gapfill('1 day', day), interpolate(max(n))
        FROM (VALUES (date '2026-10-24', 2), ('2026-10-26', 4)) v (day, n)
        WHERE day > '2026-10-22' AND day <= '2026-10-27' GROUP BY 1 ORDER BY 1"""
    assert rows(db, query) == [(date(2026, 10, 23 + at), n) for at, n in enumerate([None, 2, 3, 4, None])]


def test_subqueries_are_answered_for_filled_buckets(db):
    db.execute("CREATE TEMP TABLE one AS SELECT timestamptz '2026-03-01Z' AS time, 'T1' AS turbine, 7 AS kw")
    bucket = "time_bucket_gapfill('1 day', time, '2026-03-01Z', '2026-03-04Z')"
    periods = f"(SELECT {bucket} AS b FROM one GROUP BY 1) periods"
    assert rows(db, f"SELECT (SELECT count(*) FROM one WHERE time <= b) FROM {periods}") == [(1,)] * 3
    rated = "(SELECT kw FROM one o WHERE o.turbine = one.turbine)"
    assert rows(db, f"SELECT {rated} FROM one GROUP BY {bucket}, turbine HAVING max(kw) <= {rated}") == [(7,)] * 3


def test_each_row_may_have_its_own_zone(db):
    query = """SELECT time_bucket('1 day', timestamptz '2026-07-01 12:00Z', timezone => zone)::text
        FROM (VALUES ('Asia/Tokyo'), ('Europe/Berlin'), (NULL)) sites (zone) ORDER BY zone"""
    assert rows(db, query) == [("2026-06-30 17:00:00+02",), ("2026-07-01 00:00:00+02",), (None,)]


def test_a_bucket_that_the_clocks_cut_short_is_filled_too(db):
    rest, start, end = "'25 minutes', t, 'Atlantic/Azores'", "timestamptz '2025-10-26 00:00Z'", "timestamptz '2025-10-26 03:00Z'"
    minutes = f"generate_series({start}, {end} - interval '1 minute', '1 minute') s (t)"
    filled = f"SELECT time_bucket_gapfill({rest}, {start}, {end})::text FROM (SELECT {start} AS t) s GROUP BY time_bucket_gapfill({rest}, {start}, {end})"
    assert set(rows(db, filled)) == set(rows(db, f"SELECT time_bucket({rest})::text FROM {minutes}"))


def test_buckets_change_with_the_upgrade_from_format_15(unstarted):
    queries = [f"SELECT time_bucket('1 day', {it})::text, count(*) FROM t GROUP BY 1" for it in ("time, 'CET'", "time::date")]
    with releases.of_format_15():
        cluster = unstarted().start()
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY); INSERT INTO t VALUES ('2026-07-01 12:00Z')")
    before = [cluster.sql(it) for it in queries]
    releases.upgrade(cluster)
    assert [cluster.sql(it) for it in queries] == [[("2026-06-30 23:00:00+00", 1)], [("2026-07-01", 1)]] != before
