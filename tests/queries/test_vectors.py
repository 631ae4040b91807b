"""Aggregates that replicas work out with vector instructions give what a plain scan does."""

import pytest

from harness import trefoil

#: Expressions with a kernel, and some just beyond what has one.
EXPRESSIONS = [
    "d * 1.8 + 32",
    "abs(d - 12.3) / 60",
    "0 - d",
    "5 - d",
    "-d",
    "greatest(d, 0)",
    "greatest(0, d)",
    "least(greatest(d, -3), 20)",
    "d * 1e-30",
    "d * d",
    "r * 2",
]
PLAIN = {"trefoil.distribute": "on", "trefoil.shortcuts": "off"}


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    """Series 1 has nulls, 2 has odd floats, and 3 has only nulls. Half of the rows are in segments."""
    shared_cluster.sql("CREATE TABLE t (time timestamptz, k int, d float8, r real, i int, PRIMARY KEY (time, k))")
    rows = """INSERT INTO t SELECT to_timestamp(1700000000 + s), k,
            CASE WHEN k = 3 OR k = 1 AND s % 5 = 0 THEN NULL
                WHEN k = 2 AND s % 9 = 0 THEN (ARRAY['-0', 'NaN', '1e-120', 'Infinity'])[s / 9 % 4 + 1]::float8
                ELSE ((s * 37 + k) % 500 - 100) / 10.0 END,
            CASE WHEN s % 3 > 0 THEN s / 7.0 END, CASE WHEN s % 4 > 0 THEN s * k END
        FROM generate_series({}, {}) AS s, generate_series(0, 299) AS k"""
    shared_cluster.sql(rows.format(0, 39))
    shared_cluster.sql("CHECKPOINT")
    shared_cluster.sql(rows.format(40, 79))
    return shared_cluster


def answer(cluster, measures, key, settings, where="true"):
    with cluster.connect() as connection:
        for name, value in settings.items():
            connection.execute(f"SET {name} = {value}")
        sql = f"SELECT date_bin('7 s', time), {key}, {measures} FROM t WHERE {where} GROUP BY 1, 2 ORDER BY 1, 2"
        plan = repr(connection.execute(f"EXPLAIN {sql}").fetchall())
        assert ("Totals" in plan) == (settings is not PLAIN), plan
        return [repr(tuple(row)) for row in connection.execute(sql).fetchall()]


@pytest.mark.parametrize("key", ["k", "k / 100"])
def test_expressions_give_the_bits_of_a_scan(cluster, key):
    for it in EXPRESSIONS:
        measures = f"sum({it}), min({it}), max({it}) FILTER (WHERE d < 9), stddev({it}), last({it}, time)"
        measures += f", first({it}, time) FILTER (WHERE d > 1)"
        measures += f", approx_percentile_cont(0.3) WITHIN GROUP (ORDER BY {it} DESC), count(DISTINCT {it})"
        measures += f", approx_median({it}) FILTER (WHERE d < 9)"
        assert answer(cluster, measures, key, {}) == answer(cluster, measures, key, PLAIN), it


def test_keys_and_conditions_that_are_formulas_of_a_value_give_the_bits_of_a_scan(cluster):
    for key, where in [("floor(d / 7)", "true"), ("k / 100", "sin(least(d, 99)) > 0.2"), ("d > 3", "abs(d) <> 2")]:
        for measures in ["count(*)", "count(d), avg(d), min(d * 3) FILTER (WHERE abs(d) > 1), approx_median(d)"]:
            assert answer(cluster, measures, key, {}, where) == answer(cluster, measures, key, PLAIN, where), key


def test_a_row_that_takes_the_else_0_of_a_sum_or_a_mean_counts_and_a_null_does_not(cluster):
    for guard in ["k < 50", "d > 20", "d IS NULL"]:
        cases = [f"CASE WHEN {guard} THEN {value} ELSE 0 END" for value in ["d", "r", "i", "d * 2"]]
        measures = ", ".join(f"sum({case}), avg({case})" for case in cases)
        assert answer(cluster, measures, "k", {}) == answer(cluster, measures, "k", PLAIN), guard


def test_instructions_that_the_processor_lacks_are_refused_by_name(tmp_path):
    done = trefoil("node", "--data-dir", tmp_path, "--vectors", "neon9", check=False)
    assert done.returncode != 0 and "--vectors cannot be neon9" in done.stderr and "portable" in done.stderr


def test_series_whose_clocks_differ_only_in_the_length_of_a_pause_keep_their_own_times(cluster):
    """Series 102 has the clock of 101, after its pause. Those before fill a page, so each pause is its page's first."""
    cluster.sql("CREATE TABLE pauses (time timestamptz, k int, d float8, PRIMARY KEY (k, time)) WITH (shards = 1)")
    rows = """INSERT INTO pauses SELECT to_timestamp(1700000100 + s + {}), k, s
        FROM generate_series(0, 199) AS s, generate_series({}, {}) AS k"""
    cluster.sql(rows.format("CASE WHEN s > 50 THEN 3 ELSE 0 END", 0, 0))
    cluster.sql(rows.format("k / 1000.0", 1, 100))
    cluster.sql(rows.format("CASE WHEN s > 50 THEN 40 ELSE 0 END", 101, 102) + " WHERE k = 101 OR s > 50")
    cluster.sql("CHECKPOINT")
    sql = "SELECT date_bin('7 s', time), sum(d) FROM pauses WHERE k IN (0, 102) GROUP BY 1 ORDER BY 1"
    with cluster.connect() as connection:
        connection.execute("SET trefoil.layout = by_k")
        quick = connection.execute(sql).fetchall()
        connection.execute("SET trefoil.shortcuts = off")
        assert quick == connection.execute(sql).fetchall()
