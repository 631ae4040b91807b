"""Measures what a step away from the plainest panel costs: the CPU of a first sight, and of a refresh.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.variations [--duckdb] [--key KEY]

It starts three nodes, has `trefoil bench` load an hour of a fleet and keep it writing, with its late
rows and corrections, and refreshes each variation for a few sensors every ten seconds. A figure is the
CPU time of all the nodes and their workers while those queries ran, so the median over the rounds is
reported. At the end each answer is compared with that of `trefoil.shortcuts = off`.
"""

import argparse
import contextlib
import math
import re
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psycopg

from harness import Cluster, flight, ports, wait_until
from harness.command import spawn

REFRESH = 10
SENSORS = ["wind_speed_01", "active_power_01", "bearing_temp_01", "phase_current_01"]
#: Asked first, so that a first sight finds its plan made and the files' indexes read.
REHEARSED = "rotor_speed_01"
BUCKET = "date_bin('{}', time, '2000-01-01')"

#: The measures, a further key and a further condition. The first is the plain panel.
VARIATIONS = [
    ("avg(value)", None, None),
    ("avg(value / 1000)", None, None),
    ("stddev(value)", None, None),
    ("avg(value)", None, "value > 0"),
    ("avg(value), count(DISTINCT turbine)", None, None),
    ("avg(value)", None, "value BETWEEN 8 AND 1500"),
    ("avg(value)", None, "abs(value - 60) > 1"),
    ("max(least(greatest(value, 5), 2000))", None, None),
    ("avg(value) FILTER (WHERE model < 'm'), avg(value)", None, None),
    ("count(*) FILTER (WHERE value > 60), count(*)", None, None),
    ("sum(CASE WHEN value > 65 THEN 1 ELSE 0 END)", None, None),
    ("first(value, time), last(value, time), avg(value)", None, None),
    ("corr(value, extract(epoch from time)::float8)", None, None),
    ("approx_percentile_cont(0.95) WITHIN GROUP (ORDER BY value)", None, None),
    ("count(DISTINCT round(value))", None, None),
    ("avg(value)", "upper(substr(model, 1, 1))", None),
    ("avg(value)", "date_trunc('hour', time AT TIME ZONE 'Asia/Kolkata')", None),
    ("count(*)", "floor(value / 100)", None),
]


def sql_of(variation, key, sensor, end):
    measures, second_key, condition = variation
    keys = [key] + [second_key] * bool(second_key)
    start, end = (time.strftime("%F %T+00", time.gmtime(at)) for at in (end - 3600, end))
    conditions = [f"sensor = '{sensor}'", f"time > '{start}'", f"time <= '{end}'"] + [condition] * bool(condition)
    positions = ", ".join(str(at + 1) for at in range(len(keys)))
    where = " AND ".join(conditions)
    return f"SELECT {', '.join(keys)}, {measures} FROM readings WHERE {where} GROUP BY {positions} ORDER BY {positions}"


def name_of(variation):
    measures, key, condition = variation
    return measures + f", by {key}" * bool(key) + f" WHERE {condition}" * bool(condition)


def cpu_of(pids):
    """In milliseconds, from each process's own clock."""
    total = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            total += time.clock_gettime(~pid << 3 | 2)
    return 1e3 * total


def refresh(cluster, connection, key, sensors):
    """The CPU of one query of each variation."""
    pids = [pid for node in cluster.nodes for pid in [node.pid, *node.workers()]]
    costs = []
    for variation in VARIATIONS:
        before = cpu_of(pids)
        for sensor in sensors:
            connection.execute(sql_of(variation, key, sensor, int(time.time())), prepare=False).fetchall()
        costs.append((cpu_of(pids) - before) / len(sensors))
    return costs


def differences(connection, key):
    """The variations whose answers change when shortcuts are off."""
    [(stamp,)] = connection.execute("SELECT trefoil_snapshot()").fetchall()
    connection.execute(f"SET trefoil.snapshot = {stamp}")
    end = int(time.time())
    for variation in VARIATIONS:
        answers = []
        for shortcuts in ("on", "off"):
            connection.execute(f"SET trefoil.shortcuts = {shortcuts}")
            answers.append(connection.execute(sql_of(variation, key, SENSORS[0], end), prepare=False).fetchall())
        if repr(answers[0]) != repr(answers[1]) or not answers[0]:
            yield name_of(variation)


def on_duckdb(node, key):
    """The CPU of each variation on one thread, with only these sensors' rows, in their best order."""
    import duckdb

    db, end = duckdb.connect(), int(time.time())
    with flight.connect(node) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT * FROM readings WHERE sensor IN {tuple(SENSORS)}")
        db.register("fetched", cursor.fetch_arrow_table())
    tags = ["region", "site", "model", "turbine", "sensor"]
    for tag in tags:
        db.execute(f"CREATE TYPE {tag}_name AS ENUM (SELECT DISTINCT {tag} FROM fetched ORDER BY 1)")
    columns = ", ".join(["time::timestamp AS time", *(f"{tag}::{tag}_name AS {tag}" for tag in tags), "value"])
    db.execute("SET TimeZone = 'UTC'")
    db.execute(f"CREATE TABLE readings AS SELECT {columns} FROM fetched ORDER BY sensor, model, time")
    db.execute("SET threads = 1")

    def cost(variation, sensor):
        sql = sql_of(variation, key, sensor, end).replace("+00'", "'")
        sql = re.sub(r"date_bin\(('.*?'), time, '.*?'\)", r"time_bucket(interval \1, time)", sql)
        sql = re.sub(r"approx_percentile_cont\((.*?)\).*?value\)", r"approx_quantile(value, \1)", sql)
        sql = sql.replace("first(", "arg_min(").replace("last(", "arg_max(")
        sql = sql.replace("time AT TIME ZONE 'Asia/Kolkata'", "time + interval '330 minutes'")
        before = time.process_time()
        db.execute(sql).fetchall()
        return 1e3 * (time.process_time() - before)

    return [statistics.mean(min(cost(it, sensor) for _ in range(2)) for sensor in SENSORS) for it in VARIATIONS]


def measure(cluster, key, options):
    node = cluster.node(1)
    with psycopg.connect(node.url, autocommit=True) as connection:
        for _ in range(3):
            refresh(cluster, connection, key, [REHEARSED])
        count = f"SELECT count(*) FROM readings WHERE sensor = '{REHEARSED}' AND time > now() - interval '1 hour'"
        rows, rounds = node.value(count), []
        for _ in range(options.rounds + 1):
            due = time.monotonic() + REFRESH
            rounds.append(refresh(cluster, connection, key, SENSORS))
            time.sleep(max(0, due - time.monotonic()))
        wrong = list(differences(connection, key))
    firsts, refreshes = rounds[0], [statistics.median(costs) for costs in zip(*rounds[1:])]
    duck = on_duckdb(node, key) if options.duckdb else [math.nan] * len(VARIATIONS)

    print(f"\nAn hour of one sensor, {rows:,} rows, by {key}. CPU milliseconds.\n")
    print("| panel | refresh | times the plain one | first sight | ns a row | DuckDB |\n" + "| --- " * 6 + "|")
    for variation, cost, first, theirs in zip(VARIATIONS, refreshes, firsts, duck):
        figures = f"{cost:.2f} | {cost / refreshes[0]:.1f} | {first:.1f} | {1e6 * first / rows:.1f} | {theirs:.1f}"
        print(f"| `{name_of(variation)}` | {figures} |")
    ratios = [cost / refreshes[0] for cost in refreshes[1:]]
    print(f"\nGeometric mean {statistics.geometric_mean(ratios):.2f} times the plain panel, worst {max(ratios):.1f}.")
    print(*(f"WRONG: {name}" for name in wrong), sep="\n", flush=True)
    return wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--turbines", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=9, help="refreshes of each panel [9]")
    parser.add_argument("--key", action="append", help="`site`, or a bucket's width such as '10 seconds' [site]")
    parser.add_argument("--duckdb", action="store_true", help="time the same queries on DuckDB")
    parser.add_argument("--dir", type=Path, help="where to keep the nodes' data [a temporary folder]")
    options = parser.parse_args()
    keys = [key if key.isidentifier() else BUCKET.format(key) for key in options.key or ["site"]]
    with tempfile.TemporaryDirectory(dir=options.dir) as dir, ports.claim() as base_port:
        with contextlib.closing(Cluster(dir, base_port, 3)) as cluster:
            fleet = [f"--turbines={options.turbines}", "--history=1h", "--clocks=uneven", "--seed=1"]
            quiet = ["--panel-rate=0.6", "--analyst-rate=0", "--warmup=0s", "--duration=1h"]
            url = f"--url={cluster.start().url}"
            cluster.processes.append(spawn("bench", url, *fleet, *quiet, output=Path(dir) / "bench.log"))
            is_live = "SELECT count(*) > 0 FROM system.queries WHERE sql LIKE '%FROM read' || 'ings %'"
            wait_until(lambda: any(node.value(is_live) for node in cluster.nodes), "history is loaded", 1800)
            time.sleep(6 * REFRESH)
            return any([measure(cluster, key, options) for key in keys])


if __name__ == "__main__":
    sys.exit(main())
