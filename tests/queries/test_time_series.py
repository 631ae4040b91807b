"""TimescaleDB's functions: gaps, time-weighted means, counters, and buckets with a zone and an offset."""

from datetime import UTC, datetime

import psycopg
import pytest

TABLE = """CREATE TABLE sparse (time timestamptz, turbine text, kw float8, n int, PRIMARY KEY (time, turbine));
    INSERT INTO sparse SELECT timestamptz '2026-03-28 00:00+00' + m * interval '1 minute', 'T' || t,
        nullif((m * 7 + t) % 11, 0) * 2.5, m % 13
    FROM generate_series(0, 4000) m, generate_series(1, 4) t WHERE (m * m + t * 31) % (t * t * 37) = t"""
SOME = "time >= '2026-03-28 03:05+00' AND time < '2026-03-30 00:00+00'"
#: Each bucket `b` of each turbine, with its own group `own`, and the nearest groups on either side.
FILLED = f"""WITH groups AS (SELECT date_bin('10 minutes', time, '2000-01-03') AS at, turbine, max(kw) AS kw,
        max(n) AS n, count(*) FROM sparse WHERE {SOME} AND {{}} GROUP BY 1, 2 HAVING min(n) <> 5)
    SELECT b, turbine, own.kw, own.count, a.kw,
        (SELECT kw FROM groups g WHERE g.turbine = t.turbine AND at <= b AND kw IS NOT NULL ORDER BY at DESC LIMIT 1),
        CASE WHEN a.at IS NULL THEN -1 ELSE a.n END,
        CASE WHEN a.at = b THEN a.kw ELSE (a.kw * extract(epoch FROM z.at - b)::float8 + z.kw
            * extract(epoch FROM b - a.at)::float8) / extract(epoch FROM z.at - a.at)::float8 END,
        CASE WHEN a.at = b THEN a.n ELSE (a.n * extract(epoch FROM z.at - b) + z.n
            * extract(epoch FROM b - a.at)) / extract(epoch FROM z.at - a.at) END::int
    FROM generate_series(timestamptz '2026-03-28 03:00+00', '2026-03-29 23:50+00', '10 minutes') b
    CROSS JOIN (SELECT DISTINCT turbine FROM groups) t
    LEFT JOIN LATERAL (SELECT kw, count FROM groups g WHERE g.turbine = t.turbine AND at = b) own ON true
    LEFT JOIN LATERAL (SELECT at, kw, n FROM groups g WHERE g.turbine = t.turbine AND at <= b ORDER BY at DESC LIMIT 1) a ON true
    LEFT JOIN LATERAL (SELECT at, kw, n FROM groups g WHERE g.turbine = t.turbine AND at > b ORDER BY at LIMIT 1) z ON true
    ORDER BY 1, 2"""


@pytest.fixture(scope="module")
def node(shared_cluster):
    shared_cluster.sql(TABLE)
    return shared_cluster.node(1)


@pytest.fixture
def theirs(postgres):
    with postgres.connect() as connection:
        connection.execute(TABLE.replace("CREATE", "CREATE TEMP"))
        yield lambda sql: [tuple(row) for row in connection.execute(sql)]


def utc(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC)


def test_gaps_are_filled_as_joins_fill_them(node, theirs):
    # The later ones may have a cached plan.
    for which in "true", *(f"turbine <> 'T{number}'" for number in range(1, 5)):
        ours = node.sql(f"""SELECT time_bucket_gapfill('10 minutes', time) AS b, turbine, max(kw), count(*),
                locf(max(kw)), locf(max(kw), treat_null_as_missing => true), locf(max(n), -1),
                interpolate(max(kw)), interpolate(max(n))
            FROM sparse WHERE {SOME} AND {which} GROUP BY b, turbine HAVING min(n) <> 5 ORDER BY 1, 2""")
        assert ours == theirs(FILLED.format(which)) and ours


@pytest.mark.parametrize(
    "arguments, condition, starts",
    [
        ("'1 hour', time", "time BETWEEN '2020-01-01 00:30Z' AND '2020-01-01 01:00Z'", ["01-01 00", "01-01 01"]),
        ("'1 hour', time", "'2020-01-01 01:00Z' > time AND time > '2020-01-01Z' AND time > '2019-01-01'", ["01-01 00"]),
        ("'1 day', time, '2020-01-01Z', '2020-01-03Z'", "false", ["01-01 00", "01-02 00"]),
        ("'1 day', time, finish => '2020-01-02Z'", "time >= '2020-01-01Z' AND kw > 99", ["01-01 00"]),
        ("'1 month', time", "time >= '2020-01-31Z' AND time <= '2020-03-01Z'", ["01-01 00", "02-01 00", "03-01 00"]),
        ("'1 day', time, 'Europe/Paris'", "time >= '2020-03-29Z' AND time < '2020-03-30Z'", ["03-28 23", "03-29 22"]),
        ("'1 day', time", "time >= '2020-01-02Z' AND time < '2020-01-01Z'", []),
    ],
)
def test_without_rows_there_are_all_the_buckets(node, arguments, condition, starts):
    query = f"""SELECT time_bucket_gapfill({arguments}), count(*), locf(coalesce(sum(kw), 0))
        FROM sparse WHERE {condition} GROUP BY 1 ORDER BY 1"""
    assert node.sql(query) == [(utc(f"2020-{start}"), None, None) for start in starts]


def test_filled_rows_are_rows_like_any_other(node):
    inner = """SELECT time_bucket_gapfill(%s::interval, time) AS b, turbine, row_number() OVER (ORDER BY 1) AS r,
            locf(max(kw), (SELECT count(*) FROM sparse o WHERE o.turbine = s.turbine), true) AS kw
        FROM sparse s WHERE time >= %s AND time < %s GROUP BY 1, 2"""
    query = f"SELECT count(*) / count(DISTINCT turbine), count(kw) = max(r) FROM ({inner}) f WHERE b < %s"
    assert node.sql(query, ["1 hour", utc("2026-03-27"), utc("2026-03-29"), utc("2026-04-01")]) == [(48, True)]


def test_means_and_counters_are_what_windows_give(node, theirs):
    ours = node.sql("""SELECT turbine, average(time_weight('LOCF', time, kw)), integral(time_weight('Linear', time, kw)),
            delta(counter_agg(time, kw)), rate(counter_agg(time, kw)), num_resets(counter_agg(time, kw)),
            num_changes(counter_agg(time, kw)), time_delta(counter_agg(time, n) FILTER (WHERE kw > 0))
        FROM sparse GROUP BY 1 HAVING count(kw) > 1 ORDER BY 1""")
    assert ours and ours == theirs("""SELECT turbine, sum(was * s) / sum(s), sum((was + kw) / 2 * s), sum(rise),
            sum(rise) / sum(s), count(*) FILTER (WHERE kw < was), count(*) FILTER (WHERE kw <> was), sum(s)
        FROM (SELECT turbine, kw, lag(kw) OVER w AS was, extract(epoch FROM time - lag(time) OVER w)::float8 AS s
            FROM sparse WHERE kw IS NOT NULL WINDOW w AS (PARTITION BY turbine ORDER BY time)) steps,
        LATERAL (SELECT CASE WHEN kw < was THEN kw ELSE kw - was END AS rise) r
        GROUP BY 1 HAVING count(kw) > 1 ORDER BY 1""")
    one = "SELECT average(time_weight('locf', t, v)), delta(counter_agg(t, v)) FROM (VALUES (now(), 1), (now(), 2)) r (t, v)"
    assert node.sql(one) == [(None, 0)]
    assert node.sql(f"{one} WHERE false") == [(None, None)]


@pytest.mark.parametrize(
    "rest, start",
    [
        ("'Europe/Paris', \"offset\" => interval '6 hours'", "06-30 04"),
        ("timezone => 'Europe/Paris', origin => '2026-01-01 02:00Z'", "07-01 01"),
        ("'Europe/Paris', '2026-01-01 02:00Z', '1 hour'", "07-01 02"),
        ("\"offset\" => '6 hours'", "06-30 06"),
        ("origin => timestamptz '2026-01-01 02:00Z'", "07-01 02"),
    ],
)
def test_a_bucket_takes_a_zone_an_origin_and_an_offset(node, rest, start):
    assert node.sql(f"SELECT time_bucket('1 day', timestamptz '2026-07-01 03:00Z', {rest})") == [(utc(f"2026-{start}"),)]


@pytest.mark.parametrize(
    "query, code",
    [
        ("time_bucket_gapfill('1 hour', time) FROM sparse GROUP BY 1", "22023"),
        ("time_bucket_gapfill('1 hour', time, '-infinity', now()) FROM sparse GROUP BY 1", "22023"),
        (f"time_bucket_gapfill('1 microsecond', time) FROM sparse WHERE {SOME} GROUP BY 1", "54000"),
        (f"time_bucket_gapfill('1 hour', time) FROM sparse WHERE {SOME}", "42803"),
        (f"time_bucket_gapfill('1 hour', time) AS b FROM sparse WHERE {SOME} GROUP BY ROLLUP (b)", "42803"),
        (f"time_bucket_gapfill('1 hour', time), locf(kw) FROM sparse WHERE {SOME} GROUP BY 1", "42803"),
        ("locf(max(kw)) FROM sparse", "42803"),
        ("time_weight('LOCF', time, kw) FROM sparse", "0A000"),
        ("delta(kw) FROM sparse", "0A000"),
        ("average(time_weight('cubic', time, kw)) FROM sparse", "22023"),
        ("time_bucket('1 day', now(), nothing => 1)", "42883"),
    ],
)
def test_what_has_no_meaning_is_refused(node, query, code):
    with pytest.raises(psycopg.Error) as refusal:
        node.sql(f"SELECT {query}")
    assert refusal.value.sqlstate == code
