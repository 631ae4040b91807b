"""A decimal literal is a `numeric`, and costs nothing beside a double."""

import pytest

from differential.verdict import Answer, reply

TABLE = "m (time timestamptz, site text, n int, big bigint, r real, v float8, PRIMARY KEY (time, site))"
ROWS = """VALUES ('2026-10-01Z', 'a', 1, 9007199254740993, 0.1, 0.1),
    ('2026-10-01 01:00Z', 'a', 3, 3, 2.5, 0.3), ('2026-10-01Z', 'b', -7, NULL, NULL, 2.5)"""


@pytest.fixture(scope="module")
def both(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for connection, kind in [(ours, ""), (theirs, "TEMPORARY")]:
            connection.execute(f"CREATE {kind} TABLE {TABLE}; INSERT INTO m {ROWS}")
        yield ours, theirs


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 0.1 + 0.2 = 0.3, 0.1 + 0.2, 1.50, -0.0, 1e3, 1.5e-3, 1 / 3.0, 0.3 % 0.1, 1e400",
        "SELECT sqrt(2.0), 2 ^ 0.5, round(2.675, 2), floor(0.3 / 0.1), 1.10::text, 2.5::int",
        "SELECT 0.1 = 0.10000000000000000001, greatest(1, 1.50), ARRAY[1, 0.10], nullif(1.0, 1)",
        "SELECT n * 0.1, n * 0.1 = 0.3, big * 2.0, v * 0.1, r * 0.1, v = 0.1 + 0.2, r = 0.1 FROM m",
        "SELECT n > 2.5, n IN (1.0, 2.5), big IN (9007199254740992, 0.5), n = 1.000000000000000000001 FROM m",
        "SELECT site FROM m WHERE n * 0.1 = 0.3 OR v = 2.4 + 0.1 OR big = 9007199254740992.0",
        "SELECT sum(n * 0.1), avg(n * 1.0), 100.0 * count(r) / count(*), min(n / 4.0) FROM m",
        "SELECT site, avg(CASE WHEN v > 0.2 THEN 1.0 ELSE 0 END) FROM m GROUP BY 1",
        "SELECT v * CASE WHEN n > 1 THEN 0.1 ELSE 2 END, coalesce(big, 0.5), coalesce(r, 0.1) FROM m",
        "SELECT floor(n / 2.0) * 2.0, count(*) FROM m GROUP BY 1",
        "SELECT k, v * k, n * k FROM m JOIN (VALUES ('a', 0.10), ('b', 2)) f (site, k) USING (site)",
        "SELECT lag(n, 1, 0.5) OVER w, lag(v, 1, 0.5) OVER w, sum(n * 0.1) OVER w FROM m WINDOW w AS (ORDER BY n)",
        "SELECT count(*) OVER (ORDER BY v RANGE 0.25 PRECEDING), v = ANY (ARRAY[0.1, 2.5]) FROM m",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n * 0.5), time + 1.5 * interval '1 h' FROM m GROUP BY 2",
        "SELECT x, x = 0.3 FROM generate_series(0, 0.50, 0.1) x UNION ALL SELECT generate_series(1.5, 0, -1), NULL",
        "SELECT 0.10 UNION SELECT n FROM m",
        "SELECT $1 * 1024.125, $1 + 0.1",
    ],
)
def test_the_answer_has_postgres_types_and_digits(both, sql):
    def answer(connection):
        found = reply(connection, sql, ["1e308"] * ("$1" in sql))
        assert isinstance(found, Answer), found
        return found.types, sorted(found.rows, key=str)

    # The last runs have a cached plan, if the query can.
    assert [answer(both[0]) for _ in range(3)] == [answer(both[1])] * 3


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT site, max(v * 1.8 + 32) FROM m WHERE v > 0.25 AND r <= 2.5 GROUP BY 1",
        "SELECT count(*) FILTER (WHERE v BETWEEN -0.5 AND 0.5 * 3), avg(v) / 1000.0 FROM m",
        "SELECT count(*) FROM m WHERE n > 2.5 AND big IN (3.0, 4, 4.5) AND v IN (0.3, 1)",
        "SELECT floor(extract(epoch FROM time) / 60.0) * 60.0, avg(n) * 0.5 FROM m GROUP BY 1",
        "SELECT sum(v * CASE WHEN n > 1 THEN 0.5 ELSE 1 END), max(coalesce(r, 0.0)) FROM m",
    ],
)
def test_beside_a_double_it_is_a_double_in_a_plan_that_is_cached(both, sql):
    plan = "\n".join(line for (line,) in both[0].execute(f"EXPLAIN {sql}"))
    assert not any(word in plan for word in ("numeric", "float8(", "float4(", "Binary")), plan
    assert is_cached(both[0], sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(v * k) FROM m JOIN (VALUES ('a', 0.10), ('b', 2)) f (site, k) USING (site)",
        "WITH limits AS (SELECT 0.25 AS low) SELECT count(*) FROM m, limits WHERE v > low",
        "SELECT site, 100.0 * count(r) / nullif(count(*), 0), sum(n * 0.1) FROM m GROUP BY 1",
    ],
)
def test_a_panel_that_works_on_numerics_has_a_cached_plan(both, sql):
    assert is_cached(both[0], sql)


def is_cached(connection, sql):
    for _ in range(3):
        connection.execute(sql)
    cached = connection.execute("SELECT bool_or(plan = 'cached') FROM system.queries WHERE sql = %s", [sql])
    return cached.fetchone()[0]


@pytest.mark.parametrize(("width", "buckets"), [("0.1", 600), ("0.2", 300), ("0.3", 200)])
def test_buckets_of_under_a_second_each_get_their_readings(up, width, buckets):
    node = up(1).node(1)
    node.sql("CREATE TABLE fast (time timestamptz PRIMARY KEY, kw float8)")
    node.sql("INSERT INTO fast SELECT timestamptz '2026-03-01' + n * interval '100 ms', n FROM generate_series(0, 599) n")
    bucket = f"floor(extract(epoch FROM time) / {width}) * {width}"
    for _ in range(3):
        counts = node.sql(f"SELECT {bucket}, count(*) FROM fast GROUP BY 1 ORDER BY 1")
        assert counts == [(round(1772323200 + at * float(width), 1), 600 // buckets) for at in range(buckets)]
        assert node.value(f"SELECT count(*) FROM fast WHERE {bucket} = 1772323200.6") == 600 // buckets
