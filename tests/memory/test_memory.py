"""A node stays within its memory. A query that needs more than it may have spills or fails clearly."""

import psycopg
import pytest

from harness import readings

ROWS = 3_000_000
MIB = 2**20
LIMIT = 96 * MIB

SPILL = {
    "SELECT time FROM readings ORDER BY turbine, value, sensor OFFSET 2999999": None,
    "SELECT count(*) FROM (SELECT sum(value) FROM readings GROUP BY time, turbine)": ROWS,
    "SELECT count(*) FROM (SELECT DISTINCT time, value, turbine FROM readings)": ROWS,
    "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY value, turbine, time) n FROM readings)": ROWS,
    "SELECT max(a.site || b.site), max(a.model || b.model) FROM readings a JOIN readings b USING (time, turbine, sensor, region)": "s9s9",
    "SELECT count(*) FROM generate_series(1, 300000000)": 300_000_000,
}
FAIL = [
    "SELECT max(a.site || b.site), max(a.model || b.model), max(a.value * b.value) FROM readings a JOIN readings b USING (sensor, region)",
    "SELECT max(concat(a.time, a.site, a.model, a.turbine, b.time, b.site, b.model, b.turbine)) FROM readings a, readings b",
    "SELECT array_agg(value ORDER BY turbine) FROM readings",
    "SELECT string_agg(turbine, ',') FROM readings",
    "SELECT median(value + n) FROM readings, generate_series(1, 100) AS numbers(n)",
    "SELECT sum(DISTINCT value * n) FROM readings, generate_series(1, 100) AS numbers(n)",
    "SELECT max(s) FROM (SELECT sum(value) OVER () AS s FROM readings, generate_series(1, 100) AS numbers(n))",
    "SELECT array_agg(value) OVER () FROM readings WHERE turbine < 't10'",
    "SELECT array_agg(value) OVER (ORDER BY time) FROM readings WHERE turbine < 't10'",
    "WITH RECURSIVE t(s) AS (SELECT 'x' UNION ALL SELECT s || s FROM t) SELECT max(length(s)) FROM t",
    "SELECT generate_series(1, 400000000)",
    "SELECT unnest(a) FROM (SELECT array_agg(n) AS a FROM generate_series(1, 400000000) AS numbers(n)) s",
    "SELECT generate_series(timestamp '2000-01-01', timestamp '2020-01-01', interval '1 second')",
    "SELECT string_to_array(repeat('1,', 400000000), ',')",
    "SELECT max(cardinality(a)) FROM " + 29 * "(SELECT a || a AS a FROM " + "(SELECT ARRAY[value] AS a FROM readings) t" + 29 * ") t",
    "SELECT repeat('x', 2000000000)",
    "SELECT repeat('x', 1000000) || site FROM readings",
    "SELECT repeat(site, 100000) FROM readings",
    "SELECT max(length(s)) FROM " + 24 * "(SELECT s || s AS s FROM " + "(SELECT site AS s FROM readings) t" + 24 * ") t",
    "SELECT lpad(site, 200000) FROM readings",
    "SELECT replace(repeat('x', 50000), 'x', repeat('y', 50000))",
]


@pytest.fixture
def tight(up):
    cluster = up(threads=2, query_memory=LIMIT)
    cluster.sql(readings.create())
    for first in range(0, ROWS, 100_000):
        cluster.sql(f"""
            INSERT INTO readings
            SELECT '{readings.START}'::timestamptz + (n / 1000 || ' seconds')::interval,
                   'r', 's' || n % 10, 'm', 't' || n % 1000, 'x', sin(n)
            FROM generate_series({first}, {first + 99_999}) AS numbers(n)""")
    cluster.sql("CHECKPOINT")
    return cluster


def peak_memory(cluster):
    return cluster.value("SELECT max(peak_memory_bytes) FROM system.nodes")


def outcome(node, query, distribute):
    with node.connect() as connection:
        connection.execute(f"SET trefoil.distribute = {distribute}; SET statement_timeout = '90s'")
        try:
            return connection.execute(query).fetchone()[0]
        except psycopg.Error as error:
            return error


@pytest.mark.peak_memory
@pytest.mark.parametrize("distribute", ["off", "on"])
def test_a_query_too_large_for_memory_spills_or_is_refused_and_takes_no_node_down(tight, distribute):
    before, surprises = peak_memory(tight), {}
    for query in [*SPILL, *FAIL]:
        result = outcome(tight.node(1), query, distribute)
        if query in FAIL and not isinstance(result, psycopg.errors.OutOfMemory):
            surprises[query] = str(result)[:200]
        if query in SPILL and (isinstance(result, Exception) or SPILL[query] not in (None, result)):
            surprises[query] = str(result)[:200]
        # The allocator and the batches in flight are outside the limit, but do not grow with the query.
        assert peak_memory(tight) < before + LIMIT + 512 * MIB, query
    assert surprises == {}
    assert [node.value("SELECT count(*) FROM readings") for node in tight.nodes] == [ROWS] * 3
