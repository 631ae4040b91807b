"""Holds `trefoil advise` to its word: runs a workload on the default layouts, takes the advice, and runs it again.

    PYTHONPATH=tests python -m measure.advice DIR [devops iot iot-fleets ssb]

The workloads have the tables and the query types of the Time Series Benchmark Suite (`cpu-only` and `iot`) and of the
Star Schema Benchmark, each as one flat table. Their rows are made up here, and are not those of either's generator.
The cost is the replicas' processor time. Each round draws new parameters.
"""

import json
import random
import sys
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from harness import Cluster, ports, trefoil

ROUNDS, DRAWS = 3, 4
START = datetime(2016, 1, 1, tzinfo=UTC)


class Workload(NamedTuple):
    rows: int
    #: Expressions of the row's number `n`.
    time: str
    tags: dict[str, str]
    values: dict[str, str]
    queries: Callable[[random.Random], list[str]]


def pick(of: str, salt: int, count: int) -> str:
    """One of so many numbers, which depends on `of` as if by chance."""
    mixed = f"((({of}) * {48271 + 7919 * salt**3} + {salt}) % 2147483647)"
    return f"({mixed} * {mixed} % 2147483629 % {count})"


def span(dice: random.Random, hours: float) -> str:
    first = START + timedelta(seconds=dice.randrange(int((25 - hours) * 3600)))
    return f"time >= '{first}' AND time < '{first + timedelta(hours=hours)}'"


def devops(dice: random.Random) -> list[str]:
    def hosts(count: int) -> str:
        return f"hostname IN ({', '.join(map(str, dice.sample(range(4000), count)))})"

    def chart(bucket: str, function: str, metrics: int, condition: str, by: str = "") -> str:
        measures = ", ".join(f"{function}(usage_{it})" for it in range(metrics))
        return f"SELECT time_bucket('1 {bucket}', time){by}, {measures} FROM t WHERE {condition} GROUP BY 1{by}"

    singles = [(1, 1, 1), (1, 1, 12), (1, 8, 1), (5, 1, 1), (5, 1, 12), (5, 8, 1)]
    return [
        *(chart("minute", "max", m, f"{hosts(h)} AND {span(dice, hours)}") for m, h, hours in singles),
        *(chart("hour", "max", 10, f"{hosts(h)} AND {span(dice, 8)}") for h in (1, 8)),
        *(chart("hour", "avg", m, span(dice, 12), ", hostname") for m in (1, 5, 10)),
        f"SELECT * FROM t WHERE usage_0 > 90 AND {hosts(1)} AND {span(dice, 12)}",
        "SELECT DISTINCT ON (hostname) * FROM t ORDER BY hostname, time DESC",
    ]


def iot_fleets(dice: random.Random) -> list[str]:
    def fleet() -> str:
        return f"fleet = {dice.randrange(4)}"

    def sessions(hours: int, least: int) -> str:
        return f"""SELECT name, driver FROM (SELECT name, driver, time_bucket('10 minutes', time) FROM t
            WHERE {fleet()} AND {span(dice, hours)} GROUP BY 1, 2, 3 HAVING avg(velocity) > 1) s
            GROUP BY 1, 2 HAVING count(*) > {least}"""

    return [
        f"SELECT name, driver, last(latitude, time), last(longitude, time) FROM t WHERE {fleet()} GROUP BY 1, 2",
        f"SELECT name, driver FROM t WHERE {fleet()} AND {span(dice, 1 / 6)} GROUP BY 1, 2 HAVING avg(velocity) < 1",
        sessions(4, 22),
        sessions(24, 60),
    ]


def iot(dice: random.Random) -> list[str]:
    driving = """SELECT fleet, name, driver, time_bucket('10 minutes', time) ten FROM t
        GROUP BY 1, 2, 3, 4 HAVING avg(velocity) > 1"""
    return [
        *iot_fleets(dice),
        "SELECT fleet, avg(fuel_consumption) FROM t WHERE velocity > 1 GROUP BY 1",
        f"SELECT fleet, name, driver, time_bucket('1 day', ten), count(*) / 6.0 FROM ({driving}) s GROUP BY 1, 2, 3, 4",
    ]


def ssb(dice: random.Random) -> list[str]:
    def days(count: int) -> str:
        first = START + timedelta(days=dice.randrange(2556 - count))
        return f"time >= '{first}' AND time < '{first + timedelta(days=count)}'"

    def total(of: str, condition: str, by: str) -> str:
        keys = f"extract(year FROM time), {by}"
        return f"SELECT {keys}, sum({of}) FROM t WHERE {condition} GROUP BY {keys}"

    region, nation, category, maker = (dice.randrange(count) for count in (5, 25, 25, 4))
    regions, nations = f"c_region = {region} AND s_region = {region}", f"c_nation = {nation} AND s_nation = {nation}"
    parts, makers = f"p_category = {category} AND s_region = {region}", f"p_mfgr IN ({maker}, {maker + 1})"
    cities, profit = f"{nations} AND c_city IN (1, 5) AND s_city IN (1, 5)", "revenue - supplycost"
    cheap = "discount BETWEEN 1 AND 3 AND quantity < 25"
    return [
        *(f"SELECT sum(revenue * discount) FROM t WHERE {days(count)} AND {cheap}" for count in (365, 31, 7)),
        *(total("revenue", parts + brands, "p_brand") for brands in ("", " AND p_brand < 8", " AND p_brand = 9")),
        total("revenue", f"{regions} AND {days(2190)}", "c_nation, s_nation"),
        total("revenue", f"{nations} AND {days(2190)}", "c_city, s_city"),
        *(total("revenue", f"{cities} AND {days(count)}", "c_city, s_city") for count in (2190, 31)),
        total(profit, f"{regions} AND {makers}", "c_nation"),
        total(profit, f"{regions} AND {makers} AND {days(730)}", "s_nation, p_category"),
        total(profit, f"s_nation = {nation} AND p_category = {category} AND {days(730)}", "s_city, p_brand"),
    ]


def machines(first: str, others: dict[str, int], values: list[str], queries: Callable) -> Workload:
    """Four thousand that report every ten seconds, for 25 hours."""
    tags = {first: "n % 4000"} | {tag: pick("n % 4000", at + 1, others[tag]) for at, tag in enumerate(others)}
    made = {name: f"(n % 4000 + n / 80000 + {pick('n', at + 1, 3)}) % 100" for at, name in enumerate(values)}
    return Workload(36_000_000, "n / 4000 * interval '10 seconds'", tags, made, queries)


def orders() -> Workload:
    """Seven years of them. A city is one of its nation's ten, and a brand one of its category's forty."""
    tags = {}
    for salt, (wide, narrow) in enumerate([("c_region", "c_nation"), ("s_region", "s_nation"), ("p_mfgr", "p_category")]):
        tags |= {wide: pick("n", salt + 1, 25) + " / 5", narrow: pick("n", salt + 1, 25)}
    counts = {"c_city": 10, "s_city": 10, "p_brand": 40, "quantity": 50, "discount": 11}
    counts |= {"revenue": 100_000, "supplycost": 10_000}
    values = {name: pick("n", at + 4, counts[name]) for at, name in enumerate(counts)}
    return Workload(6_000_000, "n * interval '36.8 seconds'", tags, values, ssb)


HOSTS = {"region": 9, "datacenter": 3, "rack": 100, "os": 3, "arch": 2, "team": 4, "service": 20, "environment": 3}
TRUCKS = {"fleet": 4, "driver": 6, "model": 3, "device_version": 4}
READINGS = ["latitude", "longitude", "elevation", "velocity", "heading", "grade", "fuel_consumption"]
WORKLOADS = {
    "devops": machines("hostname", HOSTS, [f"usage_{it}" for it in range(10)], devops),
    "iot": machines("name", TRUCKS, READINGS, iot),
    "iot-fleets": machines("name", TRUCKS, READINGS, iot_fleets),
    "ssb": orders(),
}


def load(cluster: Cluster, workload: Workload) -> None:
    rows, time, tags, values, _ = workload
    columns = ", ".join([*(f"{tag} int" for tag in tags), *(f"{value} float8" for value in values)])
    cluster.sql(f"CREATE TABLE t (time timestamptz, {columns}, PRIMARY KEY (time, {', '.join(tags)})) WITH (on_duplicate = 'replace')")
    cells = ", ".join([f"timestamptz '{START}' + {time}", *tags.values(), *values.values()])
    for first in range(0, rows, 250_000):
        cluster.sql(f"INSERT INTO t SELECT {cells} FROM generate_series({first}::bigint, {first + 249_999}) n")
    cluster.sql("CHECKPOINT")


def milliseconds(cluster: Cluster, workload: Workload) -> list[float]:
    """Of each round. The nodes begin with empty caches, and get the same queries each time that this is called."""
    cluster.stop()
    cluster.start()
    cluster.settle()
    dice, costs = random.Random(1), [0.0]
    for _ in range(ROUNDS):
        for query in [query for _ in range(DRAWS) for query in workload.queries(dice)]:
            cluster.sql(query)
        costs.append(cluster.value("SELECT sum(replica_cpu_ms) FROM system.query_totals") - sum(costs))
    return [round(cost, 1) for cost in costs[1:]]


def measure(cluster: Cluster, workload: Workload) -> None:
    before = milliseconds(cluster, workload)
    advice = json.loads(trefoil("advise", "t", "--url", cluster.url, "--json").stdout)
    print(f"  {advice['advice']}\n  before: {before} ms", flush=True)
    if advice["best_layouts"]:
        cluster.sql(f"ALTER TABLE t SET (layouts = '{advice['best_layouts']}')")
        cluster.settle()
        cluster.sql("CHECKPOINT")
        after = milliseconds(cluster, workload)
        print(f"  after:  {after} ms, with {advice['best_layouts']}")
        print(f"  predicted {advice['best_cost']:.2f}, measured {sum(after) / sum(before):.2f}", flush=True)


def main(dir: Path, names: list[str]) -> None:
    for name in names:
        print(name)
        with ports.claim() as base_port:
            cluster = Cluster(dir / name, base_port, 3)
            try:
                load(cluster.start(), WORKLOADS[name])
                measure(cluster, WORKLOADS[name])
            finally:
                cluster.close()


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), sys.argv[2:] or list(WORKLOADS))
