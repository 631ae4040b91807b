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
