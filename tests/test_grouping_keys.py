"""Keys that are constant, or buckets of a shifted time, give the groups of a scan without its cost."""

import pytest

from harness import readings

#: Each query, and one without the constant that has the same rows.
ALIKE = {
    "SELECT DISTINCT site, now() > '2000-01-01' FROM readings": "SELECT DISTINCT site, true FROM readings",
    "SELECT site FROM (SELECT DISTINCT now(), site, trefoil_snapshot() FROM readings) q": "SELECT DISTINCT site FROM readings",
    "SELECT site, max(value) FROM readings GROUP BY now(), site, current_date": "SELECT site, max(value) FROM readings GROUP BY site",
    "SELECT k, avg(value) FROM (SELECT 'all' AS k, value FROM readings) q GROUP BY k": "SELECT 'all', avg(value) FROM readings",
    "SELECT count(*) FROM readings WHERE value > 1e9 GROUP BY now()": "SELECT 1 WHERE false",
    "SELECT count(*) FROM (SELECT DISTINCT now() FROM readings WHERE value > 1e9) q": "SELECT 0",
    "SELECT count(DISTINCT turbine) FROM readings GROUP BY now() HAVING now() > '2000-01-01'": "SELECT 16",
}


@pytest.fixture(scope="module")
def node(shared_cluster):
    shared_cluster.sql(readings.create())
    readings.copy(shared_cluster, readings.grid(20))
    return shared_cluster.node(1)


@pytest.mark.parametrize("query", ALIKE)
def test_a_constant_key_is_not_given_to_the_store(node, query):
    for _ in range(3):
        assert sorted(node.sql(query)) == sorted(node.sql(ALIKE[query]))
    plan = "\n".join(line for line, in node.sql(f"EXPLAIN {query}"))
    assert "Totals: by=[site]" in plan or "Totals: by=[]" in plan, plan


@pytest.mark.parametrize("shift", ["+ interval '4 s'", "- interval '1 day 3 s'"])
@pytest.mark.parametrize("key", ["date_bin('7 s', t)", "floor(extract(epoch from t) / 5) * 5", "date_trunc('minute', t)"])
def test_a_shifted_time_has_buckets(node, key, shift):
    query = f"SELECT {key}, avg(value), count(*) FROM (SELECT time {shift} AS t, value FROM readings) q GROUP BY 1 ORDER BY 1"
    for _ in range(3):
        assert node.sql(query) == node.sql(query, distribute="on")
    assert "Totals: by=[every " in "".join(line for line, in node.sql(f"EXPLAIN {query}"))
