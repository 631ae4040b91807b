"""The exact states of a window function count against the node's memory, however wide its values make them."""

import contextlib

import psycopg
import pytest

from harness import container

ROWS = 500_000


@pytest.mark.peak_memory
def test_a_moving_correlation_of_huge_and_tiny_values_stays_within_a_small_node(small):
    small.sql("CREATE TABLE r (time timestamptz, k int, v float8, PRIMARY KEY (time, k)) WITH (shards = 1)")
    small.sql(f"""INSERT INTO r SELECT '2026-01-01'::timestamptz + n * interval '1 ms', 1,
                  CASE n % 2 WHEN 0 THEN 1e300 ELSE 1e-300 END FROM generate_series(1, {ROWS}) AS g(n)""")
    query = "SELECT count(corr) FROM (SELECT corr(v, v) OVER (PARTITION BY k ORDER BY time ROWS 400000 PRECEDING) FROM r) x"
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        assert small.value(query) == ROWS - 1
    assert small.value("SELECT count(*) FROM r") == ROWS
    container.check_peaks(small)
