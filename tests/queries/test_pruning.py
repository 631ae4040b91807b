"""Each way that people restrict time or tags reads only the blocks that it needs."""

import re
from datetime import timedelta
from zoneinfo import ZoneInfo

import psycopg
import pytest

from harness import readings
from harness.readings import at

#: Rows lie ten seconds apart for two hours, in one window, so no partition can be skipped by time.
SECONDS = range(0, 7200, 10)
FROM, UNTIL = at(1800), at(2100)
EPOCH = FROM.timestamp()
BERLIN = ZoneInfo("Europe/Berlin")
MINUTES = "floor(extract(epoch from time) / 60) * 60"
TOKYO = ZoneInfo("Asia/Tokyo")


def wall(time, zone=BERLIN):
    return time.astimezone(zone).replace(tzinfo=None)


#: Each of these selects the five minutes from FROM. `{ago}` is how long ago that is.
TIMES = [
    f"time BETWEEN '{FROM.isoformat()}' AND '{at(2099).isoformat()}'",
    f"time BETWEEN '{FROM:%FT%T}Z' AND '{at(2099):%FT%T}.999Z'",
    f"time >= '{FROM}'::timestamptz AND time < timestamptz '{FROM}' + interval '5 minutes'",
    f"time >= '{wall(FROM)}' AND time < '{wall(UNTIL)}'",
    f"time >= timestamp '{wall(FROM)}' AND time < timestamp '{wall(UNTIL)}'",
    f"time >= timestamp '{wall(FROM)}' AT TIME ZONE 'Europe/Berlin' AND time < '{UNTIL}'",
    f"time AT TIME ZONE 'Asia/Tokyo' >= '{wall(FROM, TOKYO)}' AND time AT TIME ZONE 'Asia/Tokyo' < '{wall(UNTIL, TOKYO)}'",
    f"time >= to_timestamp({EPOCH:.0f}) AND time < to_timestamp({EPOCH + 300})",
    "time >= now() - interval '{ago}' AND time < now() - interval '{ago}' + interval '5 minutes'",
    f"NOT (time < '{FROM}' OR time >= '{UNTIL}')",
    f"time + interval '5 minutes' >= '{UNTIL}' AND time < '{UNTIL}'",
    f"time IN ({', '.join(repr(str(at(second))) for second in range(1800, 2100, 10))})",
    f"date_bin('5 minutes', time) = '{FROM}'",
    f"date_bin('1 minute', time, '2000-01-01') BETWEEN '{FROM}' AND '{at(2040)}'",
    f"date_bin('1 minute', time) IN ({', '.join(repr(str(at(s))) for s in range(1800, 2100, 60))})",
    f"time_bucket('5 minutes', time) = '{FROM}'",
    f"time_bucket('5 minutes', time, 'Europe/Berlin') = '{FROM}'",
    f"date_trunc('minute', time) >= '{FROM}' AND date_trunc('minute', time) < '{UNTIL}'",
    f"extract(epoch from time) >= {EPOCH:.0f} AND extract(epoch from time) < {EPOCH + 300:.0f}",
    f"{MINUTES} BETWEEN {EPOCH:.0f} AND {EPOCH + 240:.0f}",
    f"to_timestamp({MINUTES}) >= '{FROM}' AND to_timestamp({MINUTES}) < '{UNTIL}'",
    ("time >= %s AND time < %s", [FROM, UNTIL]),
    ("time BETWEEN %s AND %s", [FROM.isoformat(), at(2099).isoformat()]),
    ("time >= %s AND time < %s + %s", [FROM, FROM, timedelta(minutes=5)]),
]

#: Each of these selects the sensors x010 to x012.
TAGS = [
    "sensor IN ('x010', 'x011', 'x012')",
    "sensor IN ('x010', 'x011', 'x012', NULL)",
    "sensor = 'x010' OR sensor = 'x011' OR sensor = 'x012'",
    "sensor = ANY (ARRAY['x010', 'x011', 'x012'])",
    "sensor BETWEEN 'x010' AND 'x012'",
    "sensor LIKE 'x01%'",
    "sensor LIKE 'x01_'",
    "starts_with(sensor, 'x01')",
    "sensor ~ '^x01'",
    "sensor ~ '^x011?'",
    "sensor SIMILAR TO 'x01%'",
    "sensor NOT LIKE 'x00%'",
    "sensor ~ '01[0-9]$'",
    "sensor ILIKE '%X01_'",
    "upper(sensor) >= 'X010'",
    "substr(sensor, 2)::int >= 10",
    "(sensor, length(turbine) > 0) IN (('x010', true), ('x011', true), ('x012', true))",
    "sensor >= 'x010' OR turbine = 'no such'",
    "right(sensor, 2) >= '10' AND repeat(value::text, 2) IS DISTINCT FROM 'no number'",
    "sensor > 'x' || lpad('9', 3, '0')",
    ("sensor IN (%s, %s, %s)", ["x010", "x011", "x012"]),
    ("sensor = ANY (%s)", [["x010", "x011", "x012"]]),
    ("sensor LIKE %s", ["x01%"]),
]

#: Queries whose condition has some way to go to reach the scan.
SHAPES = [
    "WITH r AS (SELECT * FROM readings) SELECT avg(value) FROM r WHERE {}",
    "SELECT last(value, time), first(value, time) FROM readings WHERE {} GROUP BY turbine, sensor",
    "SELECT DISTINCT ON (turbine, sensor) * FROM readings WHERE {} ORDER BY turbine, sensor, time DESC",
    "SELECT lag(value) OVER (PARTITION BY turbine, sensor ORDER BY time) FROM readings WHERE {}",
    "SELECT * FROM (SELECT time, sensor, sum(value) FROM readings GROUP BY 1, 2) WHERE {}",
    "SELECT * FROM (SELECT time, sensor, rank() OVER (PARTITION BY time, sensor ORDER BY value) FROM readings) WHERE {}",
]
PLAIN = {"by_time": f"time >= '{FROM}' AND time < '{UNTIL}'", "by_sensor": "sensor >= 'x010'"}
COUNT = "SELECT count(*), sum(value) FROM readings WHERE {}"


@pytest.fixture(scope="module")
def ask(shared_cluster):
    """Gives the rows of a query, and the blocks that each of its scans read."""
    shared_cluster.sql(readings.create(shards=1))
    readings.copy(shared_cluster, readings.grid(SECONDS, turbines=24, sensors=13))
    shared_cluster.sql("""
        CREATE TABLE watched (since timestamptz, seconds int, sensor text, team text, PRIMARY KEY (since, sensor))
        WITH (shards = 1, layouts = 'by_time (since), by_region (since, sensor), by_sensor (sensor)')""")
    rows = [f"('{FROM}', 300, 'x{n:03}', '{'ours' if n >= 10 else 'theirs'}')" for n in range(13)]
    shared_cluster.sql(f"INSERT INTO watched VALUES {', '.join(rows)}")
    shared_cluster.sql("CHECKPOINT")
    with shared_cluster.connect() as connection:
        [[stamp]] = connection.execute("SELECT trefoil_snapshot()")
        connection.execute(f"SET trefoil.snapshot = {stamp}")
        ago = f"{stamp - int(EPOCH) * 10**6} microseconds"

        def ask(layout, query, parameters=None, zone="Europe/Berlin", shortcuts="off"):
            connection.execute(f"SET trefoil.layout = '{layout}'; SET TimeZone = '{zone}'")
            connection.execute(f"SET trefoil.shortcuts = {shortcuts}")
            query = query.replace("{ago}", ago)
            plan = str(connection.execute(f"EXPLAIN ANALYZE {query}", parameters).fetchall())
            blocks = [int(count) for count in re.findall(r"blocks read: (\d+)", plan)]
            return connection.execute(query, parameters).fetchall(), blocks

        yield ask


@pytest.mark.parametrize(
    "layout, conditions", [("by_time", TIMES), ("by_sensor", TAGS)], ids=["time", "tags"]
)
def test_every_spelling_of_a_condition_reads_as_few_blocks_as_the_plainest(ask, layout, conditions):
    _, [all_blocks] = ask(layout, COUNT.format("true"))
    rows, [blocks] = ask(layout, COUNT.format(PLAIN[layout]))
    assert 0 < blocks < all_blocks / 2

    conditions = [(c, None) if isinstance(c, str) else c for c in conditions]
    outcomes = {sql: ask(layout, COUNT.format(sql), parameters) for sql, parameters in conditions}
    odd = [f"{sql}: {outcome}" for sql, outcome in outcomes.items() if outcome != (rows, [blocks])]
    assert not odd, "\n".join([f"the plainest gives {rows} from {blocks} blocks, but", *odd])


@pytest.mark.parametrize("layout", PLAIN)
def test_a_condition_prunes_through_ctes_groupings_and_windows(ask, layout):
    _, blocks = ask(layout, COUNT.format(PLAIN[layout]))
    read = {shape: ask(layout, shape.format(PLAIN[layout]))[1] for shape in SHAPES}
    assert read == dict.fromkeys(SHAPES, blocks)


def test_a_join_of_two_sensors_prunes_both_by_a_condition_on_one(ask):
    _, [blocks] = ask("by_time", COUNT.format(PLAIN["by_time"]))
    join = f"""
        SELECT corr(a.value, b.value) FROM readings a JOIN readings b ON a.turbine = b.turbine AND a.time = b.time
        WHERE a.sensor = 'x001' AND b.sensor = 'x002' AND a.time >= '{FROM}' AND a.time < '{UNTIL}'"""
    assert ask("by_time", join)[1] == [blocks, blocks]


#: Each of these reads the sensors x010 to x012, or else the five minutes from FROM.
JOINS = {
    "by_sensor": [
        "readings WHERE sensor IN (SELECT sensor FROM watched WHERE team = 'ours')",
        "readings WHERE sensor NOT IN (SELECT sensor FROM watched WHERE team <> 'ours')",
        "readings r WHERE EXISTS (SELECT FROM watched w WHERE w.sensor = r.sensor AND team = 'ours')",
        "readings WHERE regexp_replace(sensor, '^x0*', '') LIKE ANY (ARRAY['1_', 'none'])",
        "readings JOIN watched USING (sensor) WHERE team = 'ours'",
        "watched LEFT JOIN readings USING (sensor) WHERE team = 'ours'",
        "readings JOIN (VALUES ('x010'), ('x011'), ('x012')) AS chosen (sensor) USING (sensor)",
        "readings JOIN (VALUES ('X010'), ('X011'), ('X012')) AS chosen (name) ON upper(sensor) = name",
    ],
    "by_time": [
        f"readings, (SELECT timestamptz '{FROM}' AS since, '{UNTIL}'::timestamptz AS until) AS b WHERE time >= since AND time < until",
        "readings r JOIN watched w ON r.sensor = w.sensor AND time >= since AND time < since + (seconds - 1) * interval '1 s'",
        f"readings, (VALUES (timestamptz '{FROM}')) AS alarm (at) WHERE time BETWEEN at AND at + interval '299 s'",
    ],
}


@pytest.mark.parametrize("layout", JOINS)
def test_the_small_side_of_a_join_prunes_the_large_one_as_a_literal_would(ask, layout):
    rows, [blocks] = ask(layout, f"SELECT time, value FROM readings WHERE {PLAIN[layout]} ORDER BY 1, 2")
    for source in JOINS[layout]:
        found, read = ask(layout, f"SELECT time, value FROM {source} ORDER BY 1, 2", shortcuts="on")
        assert (found == rows, read[-1] if "regexp" in source else max(read)) == (True, blocks), source


def test_the_latest_rows_are_found_without_reading_the_past(ask):
    _, [all_blocks] = ask("by_time", COUNT.format("true"))
    series, columns = "turbine, sensor", "turbine, sensor, time, value"
    numbered = f"SELECT *, row_number() OVER (PARTITION BY {series} ORDER BY time DESC) AS n FROM readings"
    last = f"SELECT {series}, max(time) AS time FROM readings GROUP BY 1, 2"
    expected, _ = ask("by_time", f"SELECT {columns} FROM readings WHERE time = '{at(SECONDS[-1])}' ORDER BY 1, 2")
    for query in [
        f"SELECT DISTINCT ON ({series}) {columns} FROM readings ORDER BY {series}, time DESC",
        f"SELECT {columns} FROM ({numbered}) AS r WHERE n <= 1 ORDER BY 1, 2",
        f"SELECT {columns} FROM readings JOIN ({last}) AS l USING ({series}, time) ORDER BY 1, 2",
        f"SELECT {columns} FROM readings WHERE ({series}, time) IN ({last}) ORDER BY 1, 2",
        f"""SELECT r.* FROM watched w, (SELECT DISTINCT turbine FROM readings) AS t, LATERAL (
              SELECT {columns} FROM readings r WHERE r.turbine = t.turbine AND r.sensor = w.sensor
              ORDER BY time DESC LIMIT 1) AS r ORDER BY 1, 2""",
    ]:
        rows, blocks = ask("by_time", query, shortcuts="on")
        assert rows == expected, query
        assert max(blocks) < all_blocks / 4, query


def test_a_condition_on_tags_fails_only_for_a_series_whose_rows_are_read(shared_cluster):
    shared_cluster.sql(
        "CREATE TABLE parts (time timestamptz, kind text, name text, v int, PRIMARY KEY (time, kind, name))"
    )
    rows = [(at(0), "number", "7", 1), (at(0), "word", "seven", 2), (at(9), "number", "eight", 4)]
    values = ", ".join(f"('{time}', '{kind}', '{name}', {v})" for time, kind, name, v in rows)
    shared_cluster.sql(f"INSERT INTO parts VALUES {values}")
    for shown in ["sum(v)", "v"]:
        query = f"SELECT {shown} FROM parts WHERE name::int > 5 AND upper(kind) = 'NUMBER'"
        assert shared_cluster.sql(f"{query} AND time < '{at(9)}'") == [(1,)]
        with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="eight"):
            shared_cluster.sql(query)


def test_a_cached_subquery_follows_inserts_corrections_and_deletes(shared_cluster):
    node = shared_cluster.node(1)
    node.sql("CREATE TABLE loads (time timestamptz, name text, v int, PRIMARY KEY (time, name)) WITH (on_duplicate = 'replace')")
    node.sql("CREATE TABLE owners (time timestamptz, name text, team text, PRIMARY KEY (time, name)) WITH (on_duplicate = 'replace')")
    node.sql(f"INSERT INTO loads SELECT '{FROM}', 'n' || n, 1 << n FROM generate_series(0, 29) AS n")
    query = "SELECT sum(v) FROM loads WHERE name IN (SELECT name FROM owners WHERE team = 'ours')"
    for change, expected in [
        (f"INSERT INTO owners VALUES ('{FROM}', 'n0', 'ours'), ('{FROM}', 'n1', 'ours')", 3),
        (f"INSERT INTO owners VALUES ('{FROM}', 'n1', 'theirs')", 1),
        (f"INSERT INTO owners VALUES ('{at(-3 * 86400)}', 'n2', 'ours')", 5),
        ("DELETE FROM owners WHERE name = 'n0'", 4),
    ]:
        shared_cluster.node(2).sql(change)
        assert [node.value(query) for _ in range(3)] == [expected] * 3, change


def test_repeated_placeholders_and_sort_keys_survive_planning(up):
    cluster = up()
    cluster.sql("CREATE TABLE rr (time timestamptz, site text, v float8, PRIMARY KEY (time, site))")
    cluster.sql("CREATE TABLE aa (time timestamptz, site text, farm text, PRIMARY KEY (time, site))")
    cluster.sql(
        "INSERT INTO rr SELECT timestamptz '2026-01-01' + g * interval '1 s', 's' || g % 4, g "
        "FROM generate_series(1, 50000) g"
    )
    cluster.sql("INSERT INTO aa VALUES ('2026-01-01', 's1', 'f'), ('2026-01-01', 's2', 'g')")
    bucket = "date_bin('{} hour', time, '2026-01-01 00:00+00')::text AS b{}"
    for query, expected in [
        (
            "SELECT rr.v, aa.site, aa.farm FROM rr LEFT JOIN aa ON aa.site = rr.site WHERE v < 4 ORDER BY 1",
            [(1, "s1", "f"), (2, "s2", "g"), (3, None, None)],
        ),
        (f"SELECT {bucket.format(1, 1)}, {bucket.format(2, 2)} FROM rr WHERE v < 2", [("2026-01-01 00:00:00+00",) * 2]),
        (
            "SELECT DISTINCT ON (a) c FROM (SELECT v a, site b, site c FROM rr WHERE v < 3) x ORDER BY a, b, c",
            [("s1",), ("s2",)],
        ),
    ]:
        # A template is used from the second run on.
        for _ in range(3):
            assert [tuple(row) for row in cluster.sql(query)] == expected
