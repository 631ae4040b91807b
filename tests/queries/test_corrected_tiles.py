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


def test_percentiles_and_distinct_values_follow_late_batches_corrections_and_transactions(up):
    """The sensors read decimals, decimals through a float, a counter, floats, and values that SQL calls equal."""
    node = up(1).node(1)
    node.sql("""CREATE TABLE t (time timestamptz, machine int, sensor int, v float8, PRIMARY KEY (time, machine, sensor))
        WITH (on_duplicate = 'replace', layouts = 'by_sensor (sensor, time)')""")
    value = """CASE sensor WHEN 0 THEN n % 977 / 10.0::float8 - 40 WHEN 1 THEN (n % 3001 / 100.0)::float4::float8
        WHEN 2 THEN (machine * 700000 + s) / 10.0::float8 WHEN 3 THEN sqrt(n::float8)::float4::float8
        ELSE (ARRAY['0', '-0', 'NaN', '1.5', 'Infinity', '2.25']::float8[])[n % 6 + 1] END"""

    def batch(first, last, site, condition="true"):
        return f"""INSERT INTO t SELECT to_timestamp(1700000000 + s), machine, sensor, {value} FROM
            (SELECT s, machine, sensor, s * 131 + machine * 17 AS n FROM generate_series({first}, {last}) AS s,
            generate_series({site * 20}, {site * 20 + 19}) AS machine, generate_series(0, 4) AS sensor) AS r WHERE {condition}"""

    rows = "t WHERE time >= to_timestamp(1700000003) AND time < to_timestamp(1700000400)"
    panel = f"SELECT sensor, count(DISTINCT v), approx_percentile_cont(v, 0.4), count(*), max(v) FROM {rows} GROUP BY 1 ORDER BY 1"
    listed = f"SELECT sensor, count(*) FROM (SELECT DISTINCT sensor, v FROM {rows}) AS d GROUP BY 1 ORDER BY 1"

    def check(sql):
        found = sql(panel)
        assert [row[:2] for row in found] == sql(listed)
        return repr(found)

    for site in range(2):
        node.sql(batch(0, 199, site))
    node.sql("CHECKPOINT")
    for site in range(2):
        node.sql(batch(200, 399, site, "machine < 20 OR s % 50 <> 5"))
    steps = [
        batch(205, 205, 1),
        batch(255, 255, 1) + "; UPDATE t SET v = 12345.5 WHERE machine = 21 AND time = to_timestamp(1700000255)",
        "UPDATE t SET v = 0.1 WHERE machine = 39 AND time = to_timestamp(1700000205)",
        "DELETE FROM t WHERE machine = 3 AND time < to_timestamp(1700000100)",
        batch(305, 305, 1) + "; CHECKPOINT",
    ]
    for step in ["SELECT 1", *steps]:
        for statement in step.split("; "):
            node.sql(statement)
        assert check(node.sql) == repr(node.sql(panel, shortcuts="off")), step
    before = check(node.sql)
    with node.connect() as connection:
        connection.execute("BEGIN")
        connection.execute(batch(355, 355, 1))
        inside = check(lambda query: connection.execute(query).fetchall())
        assert check(node.sql) == before != inside
        connection.execute("COMMIT")
    assert check(node.sql) == inside
