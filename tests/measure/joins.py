"""Measures panels and studies that join assets, events, forecasts and prices, beside tuned DuckDB. Not a test.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.joins [--dir DIR --port PORT] [--aside | --others] [PATTERN]

It starts three nodes, has `trefoil bench` load an hour of a fleet, and adds the other tables. A *first sight* is of a sensor
that the query has not been asked for, with its plan cached. A *refresh* moves the window on by ten seconds, after an event has been updated.
The figures are medians of the CPU time of all nodes and their workers. DuckDB has one thread, only these sensors' rows in their
best order, and a rollup by the minute, on which it is let off the windows' edges. Every answer is held against DuckDB's, and one of each
query against the bits that `trefoil.shortcuts = off` gives.
"""

import argparse
import contextlib
import math
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random
from typing import Any

import duckdb
import psycopg

from harness import Cluster, flight, ports
from harness.command import spawn
from measure.joined_queries import ASIDE, OTHERS, QUERIES, TABLES, Query
from measure.variations import cpu_of

WINDOW, REFRESH, REFRESHES = timedelta(minutes=50), timedelta(seconds=10), 4
#: The first warms the plan, and the others are first sights.
SENSORS = ["01", "02", "03", "04"]
FAMILIES = ["active_power", "wind_speed", "bearing_temp", "operating_mode"]
MARKETS = ["north", "south", "east", "west"]

Rows = list[tuple[Any, ...]]


def small_tables(turbines: Rows, end: datetime, random: Random) -> Iterator[tuple[str, Rows]]:
    """A month of events, and two days of forecasts and prices."""
    rated = {model: 2000.0 + 150 * at for at, model in enumerate(sorted({it[2] for it in turbines}))}
    market = {site: random.choice(MARKETS) for site in sorted({it[1] for it in turbines})}
    yield "assets", [
        (name, site, f"owner-{random.randrange(6)}", market[site], rated[model], round(random.uniform(66, 72), 1))
        for name, site, model in turbines
    ]
    yield "services", [(name, f"firm-{firm}") for name, *_ in turbines for firm in random.sample(range(5), 2)]
    yield "modes", [(code, f"mode {code}", code < 2) for code in range(8)]
    yield "curve", [(wind, min(3000.0, 1.7 * wind**3)) for wind in range(40)]
    events = []
    for count, span in (len(turbines), timedelta(hours=1)), (100 * len(turbines), timedelta(days=30)):
        for _ in range(count):
            start, length = end - span * random.random(), timedelta(seconds=5 + random.expovariate(1 / 180))
            kind = random.choice(["fault", "fault", "service", "curtailed"])
            ended = start + length if start + length < end else None
            events.append((random.choice(turbines)[0], start, ended, kind, random.randrange(20), 0))
    yield "events", [(number, *it) for number, it in enumerate(sorted(events, key=lambda it: it[1]))]
    hour = end.replace(minute=0, second=0, microsecond=0)

    def times(minutes: int) -> list[datetime]:
        return [hour + timedelta(minutes=it) for it in range(-2880, 60, minutes)]

    yield "forecasts", [(at, site, round(random.uniform(0, 3000), 1)) for at in times(10) for site in market]
    yield "prices", [(at, name, round(random.uniform(-5, 140), 2)) for at in times(15) for name in MARKETS]


def load(cluster: Cluster, connection: psycopg.Connection, turbines: int) -> datetime:
    """Fills the tables that are missing, and returns the time at which the readings end."""
    if not connection.execute("SELECT 1 FROM pg_tables WHERE tablename = 'readings'").rowcount:
        fleet = [f"--turbines={turbines}", "--sites=12", "--shards=3", "--history=1h", "--seed=1"]
        quiet = ["--panel-rate=0.6", "--analyst-rate=0", "--warmup=0s", "--duration=2s"]
        spawn("bench", f"--url={cluster.node(1).url}", *fleet, *quiet, output=cluster.dir / "bench.log").wait()
    [(end,)] = connection.execute("SELECT max(time) FROM readings").fetchall()
    fleet = connection.execute("SELECT DISTINCT turbine, site, model FROM readings ORDER BY 1").fetchall()
    for name, rows in small_tables(fleet, end, Random(1)):
        connection.execute(f"DROP TABLE IF EXISTS {name}")
        connection.execute(f"CREATE TABLE {name} ({TABLES[name]})")
        with connection.cursor().copy(f"COPY {name} FROM STDIN") as stream:
            for row in rows:
                stream.write_row(row)
    connection.execute("CHECKPOINT")
    return end


def tuned_duckdb(cluster: Cluster) -> duckdb.DuckDBPyConnection:
    peer, sensors = duckdb.connect(), tuple(f"{family}_{it}" for family in FAMILIES for it in SENSORS)
    peer.execute("SET TimeZone = 'UTC'; SET threads = 4")
    with flight.connect(cluster.node(1)) as connection, connection.cursor() as cursor:
        for name in "readings", *TABLES:
            cursor.execute(f"SELECT * FROM {name}" + f" WHERE sensor IN {sensors}" * (name == "readings"))
            rows = cursor.fetch_arrow_table()
            peer.register("fetched", rows)
            tags = [it for it in ("region", "site", "model", "turbine", "sensor") if it in rows.column_names]
            for tag in tags * (name == "readings"):
                peer.execute(f"CREATE TYPE {tag}_name AS ENUM (SELECT DISTINCT {tag} FROM fetched ORDER BY 1)")
            casts = [f"{it}::{it}_name AS {it}" for it in tags]
            casts += [f"{it.name}::timestamp AS {it.name}" for it in rows.schema if "timestamp" in str(it.type)]
            order = "sensor, site, turbine, time" if name == "readings" else "started" if name == "events" else "1"
            replaced = f"REPLACE ({', '.join(casts)})" * bool(casts)
            peer.execute(f"CREATE TABLE {name} AS SELECT * {replaced} FROM fetched ORDER BY {order}")
    peer.execute(
        "CREATE TABLE minutes AS SELECT sensor, site, turbine, date_trunc('minute', time) AS time, count(value) AS n, "
        "sum(value) AS total, min(value) AS least, max(value) AS most FROM readings GROUP BY ALL ORDER BY ALL"
    )
    peer.execute("SET threads = 1")
    return peer


def filled(sql: str, sensor: str, end: datetime, site: str) -> str:
    start, stop = (f"'{it.astimezone(UTC):%F %T}'" for it in (end - WINDOW, end))
    sensors = {family.split("_")[-1]: f"sensor = '{family}_{sensor}'" for family in FAMILIES}
    return sql.format(**sensors, start=start, end=stop, last=f"time >= {start} AND r.time < {stop}", site=f"'{site}'")


def are_alike(ours: Rows, theirs: Rows) -> bool:
    def is_alike(one: Any, other: Any) -> bool:
        if isinstance(one, datetime):
            return one.astimezone(UTC).replace(tzinfo=None) == other
        if isinstance(one, float) and other is not None:
            return math.isclose(one, other, rel_tol=1e-9, abs_tol=1e-6)
        return one == other

    return len(ours) == len(theirs) and all(all(map(is_alike, *rows)) for rows in zip(ours, theirs))


class Comparison:
    def __init__(self, cluster: Cluster, connection: psycopg.Connection, turbines: int) -> None:
        self.cluster, self.connection = cluster, connection
        self.end = load(cluster, connection, turbines) - (REFRESHES + 1) * REFRESH
        self.peer = tuned_duckdb(cluster)
        self.site = cluster.node(1).value("SELECT site FROM assets GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 1")
        self.wrong: set[str] = set()

    def ours(self, query: Query, sensor: str, end: datetime) -> float:
        sql = filled(query.sql, sensor, end, self.site)
        pids = [pid for node in self.cluster.nodes for pid in [node.pid, *node.workers()]]
        before = cpu_of(pids)
        rows = self.connection.execute(sql, prepare=False, binary=True).fetchall()
        cost = cpu_of(pids) - before
        if not are_alike(rows, self.peer.execute(sql).fetchall()):
            self.wrong.add(query.name)
        return cost

    def theirs(self, query: Query, sensor: str) -> float:
        def cost(sql: str) -> float:
            before = time.process_time()
            self.peer.sql(filled(sql, sensor, self.end, self.site)).to_arrow_table()
            return 1e3 * (time.process_time() - before)

        return min(cost(sql) for sql in [query.sql, query.tuned or query.sql] * 2)

    def costs(self, query: Query) -> tuple[float, float, float]:
        """Of a first sight, of a refresh, and DuckDB's."""
        for _ in range(3):
            self.ours(query, SENSORS[0], self.end - timedelta(minutes=3))
        firsts, refreshes = [self.ours(query, it, self.end) for it in SENSORS[1:]], []
        for number in range(1, REFRESHES + 1):
            if "events" in query.sql:
                self.connection.execute(f"UPDATE events SET notes = notes + 1 WHERE id = (SELECT max(id) - {number} FROM events)")
            refreshes.append(self.ours(query, SENSORS[1], self.end + number * REFRESH))
        sql = filled(query.sql, SENSORS[1], self.end, self.site)
        answers = [repr(self.cluster.node(1).sql(sql, shortcuts=it)) for it in ("on", "off")]
        if answers[0] != answers[1] or answers[0] == "[]":
            self.wrong.add(query.name)
        theirs = [self.theirs(query, it) for it in SENSORS[1:]]
        return statistics.median(firsts), statistics.median(refreshes), statistics.median(theirs)


def report(comparison: Comparison, queries: list[Query]) -> None:
    print("| CPU ms | first sight | refresh | DuckDB | first over DuckDB | refresh over DuckDB |\n" + "| --- " * 6 + "|")
    ratios = []
    for query in queries:
        first, refresh, theirs = comparison.costs(query)
        ratios.append((first / theirs, refresh / theirs))
        figures = f"{first:.1f} | {refresh:.1f} | {theirs:.1f} | {first / theirs:.2f} | {refresh / theirs:.2f}"
        print(f"| `{query.name}` | {figures} |" + " WRONG" * (query.name in comparison.wrong), flush=True)
    for name, combine in ("geometric mean", statistics.geometric_mean), ("worst", max):
        print(f"| {name} | | | | {' | '.join(f'{combine(it):.2f}' for it in zip(*ratios))} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("pattern", nargs="?", default="", help="picks queries by their names")
    parser.add_argument("--turbines", type=int, default=200)
    parser.add_argument("--aside", action="store_true", help="run the queries that mix the kinds")
    parser.add_argument("--others", action="store_true", help="run the queries of other shapes")
    parser.add_argument("--dir", type=Path, help="where the nodes' data are kept from run to run [a temporary folder]")
    parser.add_argument("--port", type=int, help="the first port of kept nodes, which know one another by it")
    options = parser.parse_args()
    queries = [it for it in (ASIDE if options.aside else OTHERS if options.others else QUERIES) if re.search(options.pattern, it.name)]
    with tempfile.TemporaryDirectory() as dir, ports.claim() as base_port:
        with contextlib.closing(Cluster(options.dir or dir, options.port or base_port, 3, memory="4GiB")) as cluster:
            with psycopg.connect(cluster.start().node(1).url, autocommit=True) as connection:
                comparison = Comparison(cluster, connection, options.turbines)
                report(comparison, queries)
                return int(bool(comparison.wrong))


if __name__ == "__main__":
    sys.exit(main())
