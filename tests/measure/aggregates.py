"""Times what ten-minute statistics cost to store, and to read for three years, on three nodes of its own. Not a test.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests target/venv/bin/python -m measure.aggregates [store | read]

CPU is that of the nodes and their workers, until CHECKPOINT has returned.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

from harness import ports
from harness.cluster import Cluster
from measure.ways import SENSORS, START, TURBINES, Ways, generate

SITES, BUCKET, DAYS = 6, 600, 3 * 365
KEY = "region, site, model, turbine, sensor"
CREATE = f"""CREATE MATERIALIZED VIEW ten WITH (timescaledb.continuous) AS
    SELECT time_bucket('10 minutes', time) AS bucket, {KEY}, count(value) AS n, avg(value) AS mean,
    min(value) AS least, max(value) AS most, stddev(value) AS deviation FROM written GROUP BY 1, {KEY}"""
OF_ONE = "FROM ten WHERE turbine = 's000-t000'"
READS = {
    "one sensor, every bucket": f"SELECT bucket, mean, least, most, deviation {OF_ONE} AND sensor = 'gearbox_temp_007'",
    "one sensor, by day": f"SELECT time_bucket('1 day', bucket), avg(mean), max(most) {OF_ONE} AND sensor = 'gearbox_temp_007' GROUP BY 1",
    "all sensors, by sensor": f"SELECT sensor, avg(mean), min(least), max(most) {OF_ONE} GROUP BY 1",
    "all sensors, by 30 days": f"SELECT time_bucket('30 days', bucket), sensor, avg(mean) {OF_ONE} GROUP BY 1, 2",
}


def readings(series: pa.Table, seconds: np.ndarray) -> pa.Table:
    """A row of each series at each of these times."""
    rows = series.take(np.tile(np.arange(series.num_rows), len(seconds)))
    times = pa.array(START + np.repeat(seconds, series.num_rows) * 10**6, pa.timestamp("us", "UTC"))
    noise = np.random.default_rng(abs(seconds[0])).normal(0, 1, rows.num_rows)
    values = pa.array(np.round(rows["value"].to_numpy() + noise, 2) + 0.0)
    return rows.set_column(0, "time", times).set_column(6, "value", values)


def store(ways: Ways, end: int) -> None:
    """Stores the buckets before a second."""
    until = f"to_timestamp({START // 10**6 + end})"
    left = f"SELECT 1 FROM system.continuous_aggregates WHERE state = 'computed' AND range_start < {until}"
    while ways.postgres.execute(left).rowcount:
        ways.postgres.execute(f"CALL refresh_continuous_aggregate('ten', NULL, {until})")
    ways.postgres.execute("CHECKPOINT")


def measure_storing(ways: Ways) -> None:
    one = generate("narrow", TURBINES * SENSORS)
    sites = [one.set_column(2, "site", pa.array([f"s{it:03}"] * one.num_rows)) for it in range(SITES)]

    def ingest(first: int) -> None:
        for second in range(first, first + BUCKET):
            for site in sites:
                ways.ingest(readings(site, np.array([second])))
        ways.postgres.execute("CHECKPOINT")

    ways.create("written", one)
    for first in range(0, 4 * BUCKET, BUCKET):
        costs = [ways.timed(lambda first=first: ingest(first))[0]]
        if first == 0:
            ways.postgres.execute(CREATE)
        costs.append(ways.timed(lambda first=first: store(ways, first + BUCKET))[0])
        ingesting, storing = (it / (SITES * one.num_rows) * 1e6 for it in costs)
        print(f"a series and bucket: {ingesting:.0f} µs to ingest, {storing:.1f} to store ({storing / ingesting:.1%})")


def measure_reading(ways: Ways) -> None:
    series = generate("narrow", 2 * SENSORS)
    ways.create("written", series)
    for day in range(-DAYS, 0, 15):
        ways.ingest(readings(series, np.arange(day * 86400, (day + 15) * 86400, BUCKET // 2)))
    ways.postgres.execute(CREATE)
    store(ways, 0)
    ways.ingest(readings(series, int(time.time()) - START // 10**6 - np.arange(BUCKET)))
    ways.postgres.execute("SET trefoil.tiles = off")
    for name, query in READS.items():
        runs = [ways.timed(lambda query=query: ways.postgres.execute(query, binary=True)) for _ in range(7)]
        cpu, wait = (statistics.median(it) * 1e3 for it in zip(*runs))
        print(f"{name}: {wait:.0f} ms, {cpu:.0f} of CPU")


def main() -> None:
    for name in sys.argv[1:] or ["store", "read"]:
        with ports.claim() as port, tempfile.TemporaryDirectory() as folder:
            cluster = Cluster(Path(folder), port, 3, memory="3GiB", threads=3)
            try:
                {"store": measure_storing, "read": measure_reading}[name](Ways(cluster.start()))
            finally:
                cluster.close()


if __name__ == "__main__":
    main()
