"""A refresh takes a corrected row out of the states that it has cached, and reads nothing for that."""

QUERY = """SELECT k % 2, stddev(v), var_pop(v * 2 + 1) FILTER (WHERE v > 3), approx_percentile_cont(v, 0.9), avg(v)
    FROM t WHERE time >= to_timestamp(1700000000) AND time < to_timestamp(1700000600) GROUP BY 1 ORDER BY 1"""


def test_moments_and_sketches_are_mended_by_difference(up):
    node = up(1).node(1)
    node.sql("CREATE TABLE t (time timestamptz, k int, v float8, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")
    node.sql("""INSERT INTO t SELECT to_timestamp(1700000000 + s), k, (s * 37 + k) % 500 / 10.0
        FROM generate_series(0, 599) AS s, generate_series(0, 3) AS k""")
    node.sql("CHECKPOINT")

    def blocks_of_a_refresh():
        found = node.sql(QUERY)
        blocks = node.value("SELECT blocks FROM system.queries WHERE sql LIKE 'SELECT k %' ORDER BY id DESC LIMIT 1")
        assert repr(found) == repr(node.sql(QUERY, shortcuts="off"))
        return blocks

    def correct(value):
        node.sql(f"INSERT INTO t VALUES (to_timestamp(1700000123), 1, {value})")

    assert blocks_of_a_refresh() > 0
    for value in ["1e15", "1e-15", "NULL", "'-0'", "49.95", "'NaN'"]:
        correct(value)
        assert blocks_of_a_refresh() == 0, value
    # A sum cannot tell whether it has another NaN.
    correct(2)
    assert blocks_of_a_refresh() > 0
    node.sql("UPDATE t SET v = 1000 + v WHERE k = 2 AND time < to_timestamp(1700000005)")
    assert blocks_of_a_refresh() == 0
    node.sql("DELETE FROM t WHERE v > 1000")
    assert blocks_of_a_refresh() > 0


def test_large_states_are_merged_and_finished_in_divisions_and_stay_right_under_corrections(up):
    """Each group has several thousand different values, so its sketch joins buckets and the totals take megabytes."""
    node = up(2).node(1)
    node.sql("CREATE TABLE t (time timestamptz, k int, m int, v float8, PRIMARY KEY (time, k, m)) WITH (on_duplicate = 'replace')")
    node.sql("""INSERT INTO t SELECT to_timestamp(1700000000 + s), k, m, ((s * 20 + m) * 7919::bigint + k) % 900001 / 10.0
        FROM generate_series(0, 599) AS s, generate_series(0, 59) AS k, generate_series(0, 19) AS m""")
    measures = "approx_percentile_cont(v, 0.3), count(DISTINCT v), count(DISTINCT m), stddev(v)"
    panels = [
        f"SELECT k, {measures} FROM {{rows}} GROUP BY 1 ORDER BY 1",
        f"SELECT k % 7, {measures} FROM {{rows}} GROUP BY 1 ORDER BY 1",
        f"SELECT date_bin('1 min', time), k, {measures} FROM {{rows}} GROUP BY 1, 2 ORDER BY 1, 2",
        f"SELECT k, max(v), {measures} FROM {{rows}} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    ]
    for step in range(4):
        rows = f"t WHERE time >= to_timestamp({1700000000 + 13 * step}) AND time < to_timestamp({1700000550 + 13 * step})"
        for query in (panel.format(rows=rows) for panel in panels):
            assert repr(node.sql(query)) == repr(node.sql(query, shortcuts="off")), (step, query)
        node.sql(f"UPDATE t SET v = v * 2 + 0.05 WHERE m = {step} AND k % 4 = 0 AND time = to_timestamp({1700000200 + 70 * step})")
        node.sql(f"DELETE FROM t WHERE k = {step} AND m = 3 AND time = to_timestamp(1700000300)" if step % 2 else "CHECKPOINT")
