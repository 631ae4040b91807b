"""Joins, windows and groups that the replicas run in pieces give what one node makes of all the rows."""

import pytest

SIDE = "(SELECT time, turbine, value FROM gusts WHERE sensor = '{}' AND turbine NOT IN ('t3', 't4'))"
WIND, POWER = SIDE.format("wind"), SIDE.format("power")
STUDIES = [
    f"SELECT floor(w.value / 9), avg(p.value), count(*) FROM {WIND} w FULL JOIN {POWER} p USING (time, turbine) GROUP BY 1",
    f"SELECT p.turbine, count(*), sum(w.value) FROM {WIND} w LEFT JOIN {POWER} p USING (time, turbine) GROUP BY 1",
    f"""SELECT turbine, sum(step * step), count(step) FROM (SELECT turbine, value - lag(value)
        OVER (PARTITION BY turbine ORDER BY time) AS step FROM {WIND} w) s GROUP BY 1""",
    f"""SELECT * FROM (SELECT *, rank() OVER (PARTITION BY turbine, date_trunc('minute', time, 'Asia/Kathmandu')
        ORDER BY value DESC) AS place FROM {WIND} w) s WHERE place <= 2""",
    f"SELECT turbine, median(value), percentile_disc(0.9) WITHIN GROUP (ORDER BY value) FROM {WIND} w GROUP BY 1",
    f"""SELECT turbine, percentile_cont(0.1) WITHIN GROUP (ORDER BY value), count(*), percentile_disc(0.3) WITHIN GROUP (ORDER BY value),
        percentile_cont(0.25) WITHIN GROUP (ORDER BY value DESC), percentile_disc(1) WITHIN GROUP (ORDER BY value) FROM {WIND} w GROUP BY 1""",
]


@pytest.mark.parametrize("step", ["100 ms", "1 s"])
def test_pieces_leave_out_no_row_and_a_turbine_that_moves_is_not_cut_in_two(shared_cluster, step):
    def check(is_local):
        for sql in STUDIES:
            client.execute("SET trefoil.shortcuts = on")
            assert ("in_pieces" in str(client.execute(f"EXPLAIN {sql}").fetchall())) == is_local, sql
            found = client.execute(f"{sql} ORDER BY 1, 2").fetchall()
            client.execute("SET trefoil.shortcuts = off")
            assert len(found) > 10 and found == client.execute(f"{sql} ORDER BY 1, 2").fetchall(), sql

    with shared_cluster.connect() as client:
        client.execute("DROP TABLE IF EXISTS gusts")
        client.execute("""CREATE TABLE gusts (time timestamptz, site int, turbine text, sensor text, value float8,
            PRIMARY KEY (time, site, turbine, sensor)) WITH (shard_by = 'site', shards = 2)""")
        for sensor, turbines, gap in [("wind", "0, 199", 97), ("power", "20, 219", 89)]:
            client.execute(f"""INSERT INTO gusts
                SELECT timestamptz '2026-03-01Z' + s * interval '{step}', t / 20, 't' || t, '{sensor}', (s * s + t) % 211
                FROM generate_series({turbines}) t, generate_series(0, 1499) s WHERE (s + t) % {gap} > 0""")
        client.execute("CHECKPOINT")
        client.execute("UPDATE gusts SET value = -value WHERE turbine = 't50' AND value < 9")
        check(is_local=True)
        client.execute("""INSERT INTO gusts SELECT timestamptz '2026-03-01 00:01Z', site, 't30', 'wind', 500 + site
            FROM generate_series(0, 9) site""")
        check(is_local=False)
