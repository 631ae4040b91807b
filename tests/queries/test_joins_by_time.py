"""ASOF JOIN, the nearest row by a subquery, and joins on ranges or equal times, against PostgreSQL."""

import itertools

import psycopg
import pytest

from differential.verdict import EQUAL, Failure, judge, reply

START = "timestamptz '2026-03-01 22:00Z'"
#: Events tie in time, have gaps in every column, and lack one turbine. They span two windows.
TABLES = {
    "power (time timestamptz, turbine text, wind int, kw float8, PRIMARY KEY (time, turbine))": f"""
        SELECT {START} + i / 5 * interval '3 minutes', 't' || i % 5, nullif(i * 7 % 23, 4), i % 11
        FROM generate_series(0, 399) i""",
    "log (time timestamptz, turbine text, n int, code int, ends int, PRIMARY KEY (time, turbine, n))": f"""
        SELECT {START} + (i * 37 % 20 + 1) * interval '9 minutes', 't' || i % 3 + 1, i, nullif(i % 7, 2),
            nullif(i * 11 % 30, 3)
        FROM generate_series(0, 89) i""",
}
EVENTS = f"WITH events AS (SELECT time, turbine, n, code, {START} + ends * interval '9 minutes' AS ended FROM log)"
WAYS = [("on", "off"), ("on", "off"), ("off", "off"), ("off", "on")]
#: Each inequality, and the order in which the nearest row is the first.
NEAREST = [(">=", "DESC"), (">", "DESC"), ("<=", "ASC"), ("<", "ASC")]
TIES = ["true", "p.turbine = e.turbine", "e.turbine = p.turbine AND e.code > 1 AND p.kw < 9", "p.wind = e.code"]


@pytest.fixture(scope="module")
def both(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        for definition, rows in TABLES.items():
            ours.execute(f"CREATE TABLE {definition} WITH (shards = 3)")
            theirs.execute(f"CREATE TEMPORARY TABLE {definition}")
            for connection in (ours, theirs):
                connection.execute(f"INSERT INTO {definition.split()[0]} {rows}")
        yield ours, theirs


def check(both, sql, theirs=None):
    expected = reply(both[1], f"{EVENTS} {theirs or sql}")
    assert not isinstance(expected, Failure) and expected.rows, expected
    for plan_cache, staged in WAYS:
        both[0].execute(f"SET trefoil.plan_cache = {plan_cache}; SET trefoil.distribute = {staged}")
        verdict = judge(reply(both[0], f"{EVENTS} {sql}"), expected)
        assert verdict.kind == EQUAL, f"{sql}: {plan_cache} {staged}: {verdict.detail}"


@pytest.mark.parametrize(("own", "other"), [("p.time", "e.time"), ("p.time", "e.ended"), ("p.wind", "e.code")])
def test_the_nearest_row_is_postgresqls_by_every_spelling(both, own, other):
    for (op, direction), tie, kind in zip(NEAREST * 2, TIES + TIES[::-1], ["LEFT"] * 4 + ["INNER"] * 4, strict=True):
        on = f"{tie} AND {own} {op} {other}"
        rest = f"FROM events e WHERE {on} ORDER BY {other} {direction}"
        lateral = f"""SELECT p.*, x.* FROM power p {kind} JOIN LATERAL
            (SELECT {other} AS at{{}} {rest}{{}} LIMIT 1) x ON true ORDER BY 1, 2"""
        as_of = f"SELECT p.*, {other} AS at FROM power p ASOF {kind} JOIN events e ON {on} ORDER BY 1, 2"
        check(both, as_of, lateral.format("", ""))
        check(both, lateral.format(", 100 / (e.n + 1) AS share", ", e.n DESC"))
        check(both, f"SELECT p.*, (SELECT e.n {rest}, e.n LIMIT 1) FROM power p ORDER BY 1, 2")


def test_a_condition_after_an_asof_join_tests_the_nearest_row_and_picks_no_other(both):
    unique = "(SELECT time, turbine, min(code) AS code FROM events GROUP BY 1, 2)"
    check(
        both,
        f"SELECT time, turbine, code FROM power ASOF JOIN {unique} e USING (turbine, time) WHERE code > 0 ORDER BY 1, 2",
        f"""SELECT time, turbine, code FROM power p, LATERAL (SELECT code FROM {unique} e WHERE e.turbine = p.turbine
            AND e.time <= p.time ORDER BY e.time DESC LIMIT 1) x WHERE code > 0 ORDER BY 1, 2""",
    )


def test_using_takes_no_tag_for_the_time(both):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='Name "time" last'):
        both[0].execute("SELECT count(*) FROM power ASOF JOIN log USING (time, turbine)")
    curve = "SELECT * FROM (VALUES ('a', 7)) p(model, wind) ASOF JOIN (VALUES ('a', 5, 9)) c(model, wind, kw) USING (model, wind)"
    assert both[0].execute(curve).fetchall() == [("a", 7, 9)]


def test_rows_that_tie_for_the_nearest_give_one_answer_from_every_layout(both):
    sql = "SELECT p.time, p.turbine, e.n FROM power p ASOF JOIN log e USING (turbine, time) ORDER BY 1, 2"
    answers = set()
    for layout in ["by_time", "by_turbine"]:
        both[0].execute(f"SET trefoil.layout = '{layout}'; SET trefoil.distribute = auto")
        answers.add(tuple(both[0].execute(sql).fetchall()))
    both[0].execute("RESET trefoil.layout")
    [rows] = answers
    assert len(rows) == len({row[:2] for row in rows}) > 100


@pytest.mark.parametrize(
    "on",
    ["p.turbine = e.turbine", "p.time >= e.time AND p.time < e.ended", "p.time >= e.time OR p.wind = e.code"],
)
def test_an_asof_join_needs_one_inequality(both, on):
    with pytest.raises(psycopg.errors.SyntaxError, match="one inequality"):
        both[0].execute(f"{EVENTS} SELECT * FROM power p ASOF JOIN events e ON {on}")


def test_asof_is_still_a_name(both):
    check(both, "SELECT count(*) FROM power AS asof JOIN events e ON asof.time = e.time")


@pytest.mark.parametrize("kind", ["INNER", "LEFT", "RIGHT", "FULL"])
def test_a_join_on_a_range_is_postgresqls(both, kind):
    ranges = [
        "p.time >= e.time AND p.time < e.ended",
        "p.time >= e.time AND (e.ended IS NULL OR p.time < e.ended)",
        "e.time BETWEEN p.time - interval '10 minutes' AND p.time + p.wind * interval '1 minute'",
    ]
    # PostgreSQL has no full join without an equality.
    for span, tie in itertools.product(ranges, TIES[kind == "FULL" : 3]):
        check(both, f"SELECT * FROM power p {kind} JOIN events e ON {tie} AND {span} ORDER BY 1, 2, 5, 6, 7")


def test_large_joins_by_time_fit_a_small_node(up):
    """All the rows are in the first hour of their window, so its slices must be divided again."""
    cluster = up(threads=2, query_memory=96 * 2**20)
    cluster.sql("CREATE TABLE r (time timestamptz, turbine int, sensor text, value int, PRIMARY KEY (time, turbine, sensor))")
    for sensor, turbines in [("wind", "0, 799"), ("power", "100, 899")]:
        cluster.sql(f"""INSERT INTO r SELECT timestamptz '2026-03-01Z' + s * interval '1 second', t, '{sensor}', s
            FROM generate_series(0, 2499) s, generate_series({turbines}) t""")
    side = "(SELECT * FROM r WHERE sensor = '{}')"
    wind, power = side.format("wind"), side.format("power")
    both = 700 * 2500
    for kind, rows in [("INNER", both), ("LEFT", both + 250_000), ("FULL", both + 500_000)]:
        sql = f"SELECT count(*), count(nullif(w.value = p.value, false)) FROM {wind} w {kind} JOIN {power} p USING (time, turbine)"
        assert cluster.sql(sql) == [(rows, both)]
    assert cluster.sql(f"SELECT count(*) FROM {wind} w JOIN {power} p USING (value, turbine)") == [(both,)]
    hourly = "(SELECT time, turbine, value FROM r WHERE sensor = 'wind' AND value % 100 = 0)"
    sql = f"SELECT count(*), max(p.value - e.value) FROM {power} p ASOF JOIN {hourly} e USING (turbine, time)"
    assert cluster.sql(sql) == [(both, 99)]
