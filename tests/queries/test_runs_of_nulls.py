"""Aggregates give PostgreSQL's answer where nulls come in runs, by each way of running a query."""

import pytest

WAYS = ["RESET ALL", "SET trefoil.plan_cache = off", "SET trefoil.shortcuts = off"]
# The readings of one time are one statement, so that they are stored as a matrix. The last checks have no results.
SETUP = [
    "CREATE TABLE readings (time timestamptz, turbine text, sensor text, value float8, PRIMARY KEY (time, turbine, sensor))",
    "CREATE TABLE assets (turbine text PRIMARY KEY, rated float8)",
    "CREATE TABLE checks (id int PRIMARY KEY, batch int, n int)",
    "INSERT INTO assets SELECT 'T' || k, 2048 FROM generate_series(0, 201) k",
    "INSERT INTO checks SELECT i, i / 100, CASE WHEN i < 6000 THEN i % 7 + 1 END FROM generate_series(0, 6999) i",
    *(
        f"""INSERT INTO readings SELECT timestamptz '2026-03-01Z' + {second} * interval '1 s', 'T' || k / 2, 's' || k % 2,
            CASE WHEN k % 2 = 1 OR ({second} + k / 2) % 4 > 0 THEN k * 4 - 200 END FROM generate_series(0, 399) k ORDER BY k"""
        for second in range(40)
    ),
]
OF_INTEGERS = "bool_and(n > 0), bool_or(n > 7), every(n > 0), bit_and(n), bit_or(n), bit_xor(n), min(n), max(n), count(n), sum(n)"
FORMULAS = [
    "greatest(value, 0) / rated",
    "least(value, 64) * rated",
    "abs(greatest(value - 8, 1)) + rated",
    "rated - least(-value, 2)",
    "greatest(value / rated, 0.125)",
    "greatest(value, 0)",
    "value / rated",
]
QUERIES = [
    *(f"SELECT batch, {call} FROM checks GROUP BY 1 ORDER BY 1" for call in OF_INTEGERS.split(", ")),
    """SELECT a.turbine, bool_and(value <= rated) FROM assets a
        LEFT JOIN readings r ON r.turbine = a.turbine AND sensor = 's1' GROUP BY 1 ORDER BY 1""",
    *(
        f"SELECT count({it}), sum({it}), min({it}), max({it}) FROM readings JOIN assets USING (turbine) WHERE sensor = 's0'"
        for it in FORMULAS
    ),
    *(
        f"SELECT id, bit_xor(n) {passing} OVER (ORDER BY id {frame}) FROM checks WHERE id BETWEEN 5995 AND 6005 ORDER BY 1"
        for frame in ["ROWS 1 PRECEDING", "RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING", "GROUPS BETWEEN CURRENT ROW AND 2 FOLLOWING"]
        for passing in ["", "FILTER (WHERE id % 4 = 0)"]
    ),
]


@pytest.fixture(scope="module")
def both(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        theirs.execute("SET search_path = pg_temp")
        for statement in SETUP:
            ours.execute(statement)
            theirs.execute(statement)
        yield ours, theirs


def test_each_way_gives_postgresqls_answer_from_memory_and_from_files(both):
    ours, theirs = both
    wrong = set()
    for _ in range(2):
        for way in WAYS:
            ours.execute(way)
            # A plan that a worker has made is cached, and run by the node the next time.
            wrong |= {it for it in QUERIES * 2 if ours.execute(it).fetchall() != theirs.execute(it).fetchall()}
        ours.execute("CHECKPOINT")
    assert not wrong, "\n".join(sorted(wrong))


@pytest.mark.parametrize("values", ["1.5, 1.50, 2, 2.0", "interval '1 day', '24 hours', '1 min', '60 s'"])
def test_an_estimate_of_distinct_values_counts_each_once_however_it_is_spelt(shared_cluster, values):
    rows = f"unnest(ARRAY[{values}]) v"
    assert shared_cluster.sql(f"SELECT approx_distinct(v), count(DISTINCT v) FROM {rows}") == [(2, 2)]
    assert shared_cluster.sql(f"SELECT approx_distinct(v) OVER () FROM {rows}") == [(2,)] * 4
