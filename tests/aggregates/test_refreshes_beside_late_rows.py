"""Refreshes of a continuous aggregate succeed, whatever late rows come meanwhile."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

HOURS = "SELECT time_bucket('1 hour', time) AS hour, k, count(*) AS n FROM r GROUP BY 1, 2"
AT = "timestamptz '2026-01-01 00:00Z' + {} * interval '1 s'"


def test_a_late_row_fails_no_refresh(cluster):
    cluster.sql("CREATE TABLE r (time timestamptz, k int, PRIMARY KEY (time, k)) WITH (time_window = '1 day')")
    cluster.sql(f"INSERT INTO r SELECT {AT.format('n')}, n % 7 FROM generate_series(0, 86399, 300) n")
    cluster.sql(f"CREATE MATERIALIZED VIEW a WITH (timescaledb.continuous) AS {HOURS}")
    end = time.monotonic() + 15

    def keep_on(number):
        chance = random.Random(number)
        with cluster.nodes[number % 3].connect() as connection:
            while time.monotonic() < end:
                late = f"INSERT INTO r VALUES ({AT.format(chance.randrange(chance.choice([3600, 86400])))}, {number})"
                connection.execute(late if number < 3 else "CALL refresh_continuous_aggregate('a', NULL, NULL)")
                time.sleep(chance.random() * (0.02 if number < 3 else 0.2))

    with ThreadPoolExecutor() as pool:
        list(pool.map(keep_on, range(6)))
    assert cluster.sql("SELECT * FROM a ORDER BY 1, 2") == cluster.sql(f"{HOURS} ORDER BY 1, 2")
