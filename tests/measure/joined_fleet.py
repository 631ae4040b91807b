"""Measures what each kind of joined panel costs beside the whole fleet's register, log and forecasts. Not a test.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.joined_fleet --dir DIR --port PORT [PATTERN]

Six nodes hold the benchmark's other tables for 40,000 turbines, but only one sensor's readings, at one in ten seconds. So it shows what joins
cost, and not what rows do. The panels are those of `trefoil bench --panels joined`, and an event begins and ends between refreshes.
The figures are means of the CPU time of all nodes and their workers. The last column is what such panels take of 1,200 a second.
"""

import argparse
import collections
import contextlib
import re
import statistics
import sys
import time
from collections.abc import Iterable
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from typing import Any

import psycopg
import pyarrow.compute as pc

from harness import Cluster
from measure.variations import cpu_of
from peers.tape import Query, Tape

HISTORY, ROUNDS, PANEL_RATE = 3600, 4, 1200
VARIED = ("turbine", "site", "region", "model", "fleet", "drop_down")
TAGS = ["region", "site", "model", "turbine"]
AHEAD = " WITH (max_ahead = '2 days')"
TABLES = {
    "machines": "(region text, site text, model text, turbine text PRIMARY KEY)",
    "fleet_assets": "(registered timestamptz, turbine text, serial_number text, farm text, area text, product text, PRIMARY KEY (registered, turbine))",
    "turbine_specs": "(turbine text PRIMARY KEY, owner text, rated_power float8, temperature_limit float8)",
    "forecasts": "(period timestamptz, location text, expected float8, PRIMARY KEY (period, location))" + AHEAD,
    "prices": "(period timestamptz, market text, price float8, PRIMARY KEY (period, market))" + AHEAD,
    "fleet_events": "(id bigint PRIMARY KEY, turbine text, kind text, began timestamptz, ended timestamptz)",
    "readings": """(time timestamptz, region text, site text, model text, turbine text, sensor text, value float8,
        PRIMARY KEY (time, region, site, model, turbine, sensor)) WITH (shard_by = 'site', shards = 64,
        layouts = 'by_time (time, site), by_region (region, model, time), by_sensor (sensor, model, time)')""",
}


def at(second: int) -> datetime | None:
    return datetime.fromtimestamp(second, UTC) if second < 1 << 40 else None


def load(db: psycopg.Connection, tape: Tape) -> None:
    with tape.rows(tape.seconds[:1]) as rows:
        machines = rows.read_all().select(TAGS).group_by(TAGS).aggregate([])
    machines = sorted(zip(*(pc.cast(machines[tag], "string").to_pylist() for tag in TAGS)))
    other, start = tape.other_tables(), tape.first_second
    sites, regions = ({it[place] for it in machines} for place in (1, 0))
    rows: dict[str, Iterable[tuple[Any, ...]]] = {
        "machines": machines,
        "fleet_assets": [(at(start), *map(it.get, ("turbine", "serial_number", "farm", "area", "product"))) for it in other["fleet_assets"]],
        "turbine_specs": [tuple(map(it.get, ("turbine", "owner", "rated_power", "temperature_limit"))) for it in other["turbine_specs"]],
        "forecasts": [(at(start // 300 * 300 + 300 * it), site, it * 7 % 2000) for it in range(300) for site in sites],
        "prices": [(at(start // 900 * 900 + 900 * it), region, it * 7 % 90) for it in range(100) for region in regions],
        "fleet_events": [
            (it["id"], it["turbine"], it["kind"], at(it["began"]), at(it["ended"]))
            for it in sorted(other["fleet_events"], key=lambda it: it["began"])
        ],
        "readings": [],
    }
    for name, definition in TABLES.items():
        db.execute(f"CREATE TABLE {name} {definition}")
        with db.cursor().copy(f"COPY {name} FROM STDIN") as stream:
            for row in rows[name]:
                stream.write_row(row)
    for first in range(start, start + HISTORY, 300):
        db.execute(f"""
            INSERT INTO readings SELECT to_timestamp(s), region, site, model, turbine, 'power', 55 + (s / 10 * 7 + ascii(right(turbine, 1))) % 130 / 10.0::float8
            FROM generate_series({first}, {first + 299}, 10) s CROSS JOIN machines""")
    db.execute("CHECKPOINT")


def text(query: Query) -> str:
    """Its SQL for the one sensor. Every other dashboard's window has no end."""
    sql = re.sub(r"sensor = '\w+'", "sensor = 'power'", query.sql)
    return re.sub(r"BETWEEN (timestamptz '[^']*') AND timestamptz '[^']*'", r"> \1", sql) if query.client % 2 else sql


def group_of(query: Query) -> tuple[str, str]:
    scope = next((tag for tag in query.rows.tags if tag != "sensor"), "fleet")
    return query.kind.removeprefix("fleet_"), scope


def log_events(db: psycopg.Connection, random: Random, now: int) -> None:
    """As many as the fleet has in a second."""
    new = [f"({random.randrange(1 << 60)}, 'wt-{random.randrange(40000):06}', '{kind}', '{at(now)}')" for kind in ("curtailment", "fault", "icing", "service")]
    ids = ", ".join(str(it) for (it,) in db.execute(f"SELECT id FROM fleet_events WHERE ended IS NULL AND began > '{at(now - 600)}' AND began < '{at(now)}' ORDER BY began LIMIT 4"))
    db.execute(f"INSERT INTO fleet_events VALUES {', '.join(new)}; UPDATE fleet_events SET ended = '{at(now)}' WHERE id IN ({ids or 0})")


def measure(cluster: Cluster, db: psycopg.Connection, tape: Tape, options: argparse.Namespace) -> int:
    every = tape.queries("panels", options.rate, ROUNDS)
    queries = [it for it in every if it.kind not in VARIED and re.search(options.pattern, " ".join(group_of(it)))]
    costs, waits, wrong, random = collections.defaultdict(list), collections.defaultdict(list), 0, Random()
    cost, pids = 0.0, []
    db.execute(f"SET statement_timeout = '{options.timeout}s'")
    for number, query in enumerate(queries):
        if number % 20 == 0:
            log_events(db, random, tape.until // 10**6 - 10 * (ROUNDS - query.round))
        if number % 20 == 0 or cost > 20:
            pids = [pid for node in cluster.nodes for pid in [node.pid, *node.workers()]]
        before, began, group = [cpu_of([it]) for it in pids], time.monotonic(), group_of(query)
        try:
            answer = db.execute(text(query), prepare=False).pgresult
        except psycopg.Error as error:
            answer = print(group, str(error)[:80], file=sys.stderr)
        # A worker may have ended.
        cost, is_refresh = sum(max(0, cpu_of([pid]) - it) for pid, it in zip(pids, before)), query.round > 0 and query.is_refresh
        costs[group, is_refresh].append(cost)
        waits[group].append(1e3 * (time.monotonic() - began) * is_refresh)
        if options.dear and cost > options.dear:
            print(f"{cost:.0f} ms, round {query.round}: {text(query)}", file=sys.stderr)
        if answer and options.check and query.round == ROUNDS - 1:
            wrong += cluster.node(1).sql(text(query)) != cluster.node(1).sql(text(query), shortcuts="off")
    print("| CPU ms | scope | panels | first sight | refresh | longest refresh's wait | cores |\n" + "| --- " * 7 + "|")
    total = 0.0
    for group in sorted(waits):
        first, refresh = (statistics.fmean(costs[group, it] or [0]) for it in (False, True))
        share = len(waits[group]) / len(every)
        total += (cores := (0.1 * first + 0.9 * refresh) * share * PANEL_RATE / 1e3)
        print(f"| {' | '.join(group)} | {len(waits[group])} | {first:.1f} | {refresh:.1f} | {max(waits[group]):.0f} | {cores:.2f} |")
    print(f"| all | | {len(queries)} | | | | {total:.2f} |" + f"\n{wrong} answers differ from those without shortcuts" * options.check)
    return int(wrong > 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("pattern", nargs="?", default="", help="picks panels by their kind and scope")
    parser.add_argument("--dir", type=Path, required=True, help="where the nodes' data are kept from run to run")
    parser.add_argument("--port", type=int, required=True, help="the first port of the nodes, which know one another by it")
    parser.add_argument("--panels", choices=["joined", "mixed"], default="joined")
    parser.add_argument("--seed", type=int, default=1, help="it must stay the same for one folder")
    parser.add_argument("--rate", type=int, default=120, help="that of the panels which are tried, and so their number")
    parser.add_argument("--timeout", type=int, default=5, help="in seconds")
    parser.add_argument("--dear", type=float, help="print the panels that take over so many milliseconds")
    parser.add_argument("--check", action="store_true", help="hold the last answers against those without shortcuts")
    options = parser.parse_args()
    with contextlib.closing(Cluster(options.dir, options.port, 6, seal_after="1day")) as cluster:
        with psycopg.connect(cluster.start().node(1).url, autocommit=True) as db:
            is_new = not db.execute("SELECT 1 FROM pg_tables WHERE tablename = 'readings'").rowcount
            first = int(time.time()) - HISTORY if is_new else int(db.execute("SELECT min(registered) FROM fleet_assets").fetchone()[0].timestamp())
            tape = Tape(options.seed, 40_000, 400, options.panels, first, (first + HISTORY) * 10**6)
            if is_new:
                load(db, replace(tape, panels="joined"))
            db.execute("CREATE OR REPLACE VIEW telemetry AS SELECT *, value / 1000 AS thousands FROM readings")
            return measure(cluster, db, tape, options)


if __name__ == "__main__":
    sys.exit(main())
