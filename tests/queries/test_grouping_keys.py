"""Keys that are constant, buckets of a shifted time or bands of values give the groups of a scan without its cost."""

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


BANDS = "(VALUES (1, -1e9, 200.5, 2), (2, 200.5, 700, 3), (3, 600, 1e9, 3), (4, 2e9, 3e9, 1), (5, NULL, 1, 1)) AS b (band, low, high, weight)"


@pytest.mark.parametrize(
    "columns, keys, is_pushed",
    [
        ("band, count(*)", "1", True),
        ("site, band * 2, avg(value * weight), max(value), count(DISTINCT turbine)", "1, 2", True),
        ("date_bin('7 s', time), low, high, stddev(value)", "1, 2, 3", True),
        ("weight, count(*)", "1", False),
        ("band, count(*) FILTER (WHERE site = 's001')", "1", False),
    ],
)
def test_bands_of_values_are_counted_by_the_store(node, columns, keys, is_pushed):
    query = f"SELECT {columns} FROM readings JOIN {BANDS} ON value >= low AND value < high GROUP BY {keys} ORDER BY {keys}"
    for _ in range(3):
        assert node.sql(query) == node.sql(query, distribute="on") != []
    assert ("Totals: " in "".join(line for line, in node.sql(f"EXPLAIN {query}"))) == is_pushed


def test_group_by_all_takes_no_label_for_a_key(node):
    for _ in range(3):
        assert node.sql("SELECT 'all', count(*) FROM readings WHERE value > 1e9 GROUP BY ALL") == [("all", 0)]
        assert node.sql("SELECT %s::text, count(*) FROM readings WHERE value > 1e9 GROUP BY ALL", ["a"]) == [("a", 0)]
        assert node.sql("SELECT 'all', site, count(*) FROM readings WHERE value > 1e9 GROUP BY ALL") == []
        assert node.sql("SELECT 'all' FROM readings GROUP BY ALL") == [("all",)]


def test_a_key_may_go_by_two_zones_whose_offsets_have_changed(node):
    node.sql("""CREATE TABLE early (time timestamptz PRIMARY KEY);
        INSERT INTO early SELECT timestamptz '1920-03-01Z' + i * interval '20 s' FROM generate_series(1, 9000) i""")
    key = " = ".join(f"extract(hour FROM time AT TIME ZONE 'Pacific/{it}')::int" for it in ["Apia", "Tongatapu"])
    assert node.sql(f"SELECT {key}, count(*) FROM early GROUP BY 1 ORDER BY 1") == [(False, 1650), (True, 7350)]
