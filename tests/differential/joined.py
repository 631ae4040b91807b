"""Aggregates over readings that are joined to assets, forecasts and events, which the store can often begin below the joins.

Each is held against PostgreSQL, and against the bits that `trefoil.shortcuts = off` gives. It is asked again after a write, and
sometimes through a view, by a user whom a policy binds, or in a transaction that has changed the tables.
"""

import contextlib
import math
from collections.abc import Iterator
from dataclasses import replace
from datetime import datetime, timedelta
from random import Random
from typing import Any

import psycopg

from .beside import TOLERANCE, StructureTrial
from .sql import commas
from .table import LAYOUTS
from .verdict import DOUBLE, EQUAL, NUMERIC, ONLY_POSTGRES_FAILS, Answer, Failure, judge, reply

#: The clocks of Berlin change seven minutes later.
START = datetime.fromisoformat("2024-03-31T00:53Z")
SECONDS = 840
ZONES = ["UTC", "UTC", "Asia/Kathmandu", "Europe/Berlin"]
SITES, UNITS, SENSORS = ["a", "b", "longer than twelve"], range(5), ["power", "heat"]
TABLES = {
    "readings": "time timestamptz, site text, unit int, sensor text, value float8, state int, level real, PRIMARY KEY (time, site, unit, sensor)",
    "assets": "site text, unit int, owner text, rated float8, most float8, size int, fee numeric(6, 2), PRIMARY KEY (site, unit)",
    "crews": "site text, crew text, share float8",
    "forecasts": "at_time timestamptz, site text, forecast float8, grade int, PRIMARY KEY (at_time, site)",
    "prices": "at_time timestamptz, owner text, price float8",
    "states": "state int PRIMARY KEY, label text, weight float8",
    "events": "id int PRIMARY KEY, site text, unit int, started timestamptz, ended timestamptz, kind text",
}
#: For each small table: its columns that are labels, those that are numbers, and some conditions.
COLUMNS = {
    "a": (["a.owner", "a.size", "a.unit"], ["a.rated", "a.most", "a.size", "a.fee"], ["a.size > 1", "a.owner <> 'x'", "a.rated IS NULL"]),
    "c": (["c.crew"], ["c.share"], ["c.crew < 'y'", "c.share > 0.3"]),
    "f": (["f.at_time", "f.grade"], ["f.forecast", "f.grade"], ["f.forecast > 20", "f.grade IS NULL", "f.grade <> 1"]),
    "p": (["p.at_time", "p.price > 10"], ["p.price"], ["p.price > 10", "p.price < 0"]),
    "s": (["s.label"], ["s.weight"], ["s.label <> 'one'"]),
    "e": (["e.id", "e.kind"], ["e.id"], ["e.kind = 'fault'", "e.id % 3 = 0", "e.id IS NULL", "e.kind <> 'stop'"]),
}
#: How `EXPLAIN ANALYZE` shows each rule.
SIGNS = {
    "begun below a join": "\\u2063whole",
    "with constants of lanes": "constants=[",
    "with spans": "spans=[",
    "outside spans": "spans=[outside",
}


def at(seconds: float) -> datetime:
    return START + timedelta(seconds=seconds)


def bucket(seconds: int) -> str:
    return f"date_bin('{seconds} seconds', r.time, '2000-01-01Z')"


def rows_of(random: Random) -> Iterator[tuple[str, list[tuple[Any, ...]]]]:
    def sometimes(value: Any) -> Any:
        return None if random.random() < 0.12 else value

    def reading(site: str, unit: int) -> float | None:
        odd = [None, 0.0, -0.0, *[math.nan] * (unit == 3 and site == "b")]
        return random.choice(odd) if unit > 2 and random.random() < 0.05 else round(random.gauss(20 + 8 * unit, 6), 1)

    machines = [(site, unit) for site in SITES for unit in UNITS]
    yield "readings", [
        (at(second + unit % 2 * 0.25), site, unit, sensor, reading(site, unit), sometimes(second // 100 % 4), random.randrange(64) / 4)
        for site, unit in random.sample(machines, 9)
        for sensor in SENSORS
        for second in range(random.choice([0, 0, 200]), SECONDS, 4)
    ]
    yield "assets", [
        (*it, *map(sometimes, (random.choice("xyz"), random.choice([30.0, 41.5, 0.7, -3.0]), round(random.uniform(10, 70), 1), random.randint(1, 3), 1.25)))
        for it in random.sample([*machines, ("none", 0)], 12)
    ]
    yield "crews", [tuple(map(sometimes, (random.choice([*SITES, "none"]), random.choice("xyz"), random.randint(1, 9) / 10))) for _ in range(7)]
    yield "forecasts", [
        (at(second), site, sometimes(round(random.uniform(0, 60), 1)), sometimes(random.randrange(3)))
        for second in range(-60, SECONDS + 60, 60)
        for site in SITES
        if random.random() < 0.85
    ]
    prices = [(at(second), owner, sometimes(round(random.uniform(-5, 30), 2))) for second in range(-180, SECONDS, 300) for owner in "xyz"]
    yield "prices", random.sample(prices, 10) + random.sample(prices, random.choice([0, 0, 2]))
    yield "states", [(0, "none", 0.1), (1, "one", None), (3, None, 2.5), (20, "twenty", 1.0), (44, "one", 0.3)]
    starts = [random.choice([random.uniform(-100, SECONDS), random.randrange(0, SECONDS, 60)]) for _ in range(30)]
    yield "events", [
        (number, *map(sometimes, (*random.choice(machines), at(start), at(start + random.choice([-8, 0, 4, 60, 61.5, 400])), random.choice(["fault", "stop"]))))
        for number, start in enumerate(starts)
    ]


def crowd(name: str) -> list[tuple[Any, ...]]:
    """Rows that match no reading, and make a table large enough to be narrowed to a query's machines, and searched in order."""
    rows = {
        "assets": lambda it: (f"far {it % 70}", it // 70, "x", 1.0, 1.0, 1, 1),
        "forecasts": lambda it: (at(3600 + it // 70 * 60), f"far {it % 70}", 1.0, 1),
        "events": lambda it: (100 + it, f"far {it % 70}", it // 70, None, None, "fault" if it % 9 else "trip"),
    }
    return [rows[name](it) for it in range(4200)] if name in rows else []


class Maker:
    """Makes one query, whose window is left open as `{window}`."""

    def __init__(self, random: Random) -> None:
        self.random, self.joined, self.has_end = random, [], random.random() < 0.7

    def one_of(self, *choices: Any) -> Any:
        return self.random.choice(choices)

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def of_small(self, kind: int) -> str:
        return self.one_of(*COLUMNS[self.one_of(*self.joined)][kind]) if self.joined else ("r.site", "r.unit", "r.unit > 1")[kind]

    def link(self, name: str) -> tuple[str, str]:
        """A small table, and how it is matched."""
        machine = self.one_of(*[f"{name}.site = r.site AND {name}.unit = r.unit"] * 3, f"{name}.site = r.site")
        minute = self.one_of("date_trunc('minute', r.time)", bucket(60), bucket(120), f"{bucket(60)} - interval '1 minute'")
        during = self.one_of(
            *["r.time >= e.started AND r.time < e.ended"] * 2,
            "r.time BETWEEN e.started AND e.ended",
            "r.time > e.started - interval '70 seconds' AND r.time <= e.started",
            "e.started <= r.time AND (e.ended IS NULL OR r.time < e.ended)",
            f"r.time >= e.started AND r.time < coalesce(e.ended, '{at(700)}')",
            "r.time > e.ended",
        )
        return {
            "a": ("assets a", machine),
            "c": ("crews c", self.one_of("c.site = r.site", "c.site = r.site", "c.site <= r.site", "c.site IS NOT DISTINCT FROM r.site")),
            "f": ("forecasts f", f"f.at_time = {minute}" + " AND f.site = r.site" * self.chance(0.85)),
            "p": ("prices p", f"p.at_time = {bucket(300)} AND p.owner = " + ("a.owner" if "a" in self.joined else "'x'")),
            "s": ("states s", self.one_of("s.state = r.state", "s.state = r.state", "s.state = floor(r.value)")),
            "e": ("events e", self.one_of(*[f"{machine} AND {during}"] * 6, during)),
        }[name]

    def source(self) -> tuple[str, list[str]]:
        own = ["{window}", *[self.one_of("r.sensor = 'power'", "r.sensor = 'heat'", "r.site <> 'b'", "r.value > 25")] * self.chance(0.8)]
        scopes = ["r.site = 'a'", "r.site IN ('b', 'none')", "r.site LIKE 'l%'", "r.unit > 1", "r.site IN (SELECT site FROM crews WHERE crew > 'x')"]
        own += [self.one_of(*scopes)] * self.chance(0.4)
        source, conditions = self.one_of(*["readings r"] * 4, "seen r"), own
        if self.chance(0.4):
            columns = self.one_of("*", "*", "time, site, unit, sensor, coalesce(value, 7) AS value, state, level")
            source, conditions = f"(SELECT {columns} FROM {source} WHERE {' AND '.join(own)}) r", []
        for name in sorted(self.random.sample("aaacffpseee", self.one_of(1, 1, 2, 3)), key=lambda it: it != "a"):
            if name in self.joined:
                continue
            table, on = self.link(name)
            if name in "ce" and self.chance(0.25):
                # Its key repeats, and still decides some of its columns.
                own = {"c": "c.site, c.crew, a.rated AS share", "e": "a.size AS id, e.site, e.unit, e.started, e.ended, e.kind"}[name]
                unit = {"c": "2", "e": "e.unit"}[name]
                table = f"(SELECT {own} FROM {table} JOIN assets a ON a.site = {name}.site AND a.unit = {unit}) {name}"
            on += f" AND {self.one_of(*COLUMNS[name][2])}" * self.chance(0.2)
            if self.chance(0.3 if name == "e" else 0.15):
                conditions = [*conditions, f"{self.one_of('', 'NOT ')}EXISTS (SELECT 1 FROM {table} WHERE {on})"]
                continue
            kind = self.one_of(*["JOIN"] * 5, "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
            source = f"{table} {kind} {source} ON {on}" if not self.joined and self.chance(0.3) else f"{source} {kind} {table} ON {on}"
            self.joined.append(name)
        return source, conditions + [self.one_of(self.of_small(2), self.of_small(2), self.mixed_test())] * self.chance(0.35)

    def mixed_test(self) -> str:
        number, test = self.of_small(1), self.one_of("<", "<=", ">", ">", ">=", "=", "<>")
        return self.one_of(
            f"r.value {test} {number}", f"{number} * 0.9 {test} r.value", f"r.value BETWEEN {number} AND {number} + 20", f"r.state {test} {number}"
        )

    def test(self) -> str:
        own = self.one_of("r.value > 30", "r.value IS NULL", "r.unit <> 2", "r.state = 1", f"r.time > '{at(301)}'")
        return self.one_of(own, self.of_small(2), self.of_small(2), self.mixed_test(), f"{own} AND {self.of_small(2)}")

    def call(self) -> str:
        own, small = self.one_of(*["r.value"] * 5, "r.state", "r.level::float8", "r.value * 2", "r.state::bigint"), self.of_small(1)
        mixed = self.one_of(
            f"r.value * {small}", f"r.value / nullif({small}, 0)", f"100 * r.value / ({small} + 7)", f"abs(r.value - {small})", f"{small} - r.value"
        )
        chosen = f"CASE WHEN {self.test()} THEN {self.one_of(own, own, '1', small)}{self.one_of('', ' ELSE 0', ' ELSE 2')} END"
        function = self.one_of("sum", "sum", "avg", "avg", "min", "max", "count", "stddev", "var_pop")
        call = self.one_of(
            *[f"{function}({self.one_of(own, own, own, small, small, mixed, mixed, chosen)})"] * 8,
            "count(*)",
            self.one_of("max(r.time)", "count(r.time)", "count(r.site)", "bool_or(r.value > 50)", "covar_pop(r.value, r.state)", "max(r.level)"),
            f"count(DISTINCT {self.one_of('r.unit', self.of_small(0))})",
        )
        return call + f" FILTER (WHERE {self.test()})" * self.chance(0.2)

    def best_rows(self) -> str:
        keys = commas(self.random.sample(["r.site", "r.unit", "r.sensor", bucket(300), "r.unit % 2"], self.one_of(1, 2)))
        first = self.one_of("r.value", "r.value", "r.state", "r.level") + self.one_of("", " DESC", " DESC NULLS LAST", " NULLS FIRST")
        order, rows = f"{first}, r.time {self.one_of('ASC', 'DESC')}, r.site, r.unit, r.sensor", "FROM readings r WHERE {window}"
        columns = commas(self.random.sample(["r.time", "r.site", "r.unit", "r.value", "r.state"], self.one_of(1, 3, 5)))
        return self.one_of(
            f"SELECT DISTINCT ON ({keys}) {columns} {rows} ORDER BY {keys}, {order}",
            f"SELECT * FROM (SELECT {columns}, row_number() OVER (PARTITION BY {keys} ORDER BY {order}) AS n {rows}) x WHERE n = 1",
        )

    def of_the_log(self) -> str:
        """One that reads no readings, which a node answers from its copies."""
        tests = ["e.site = 'a'", "e.site IN ('b', 'far 3')", "e.unit >= 58", "e.kind = 'trip'", "e.kind = 'stop'", "e.ended IS NULL", f"e.started > '{at(300)}'"]
        tests += [f"e.started BETWEEN '{at(60)}' AND '{at(600)}'", "e.site LIKE 'l%'"]
        source = self.one_of("events e", "events e", f"events e JOIN assets a ON a.site = e.site AND a.unit = e.unit AND {self.one_of(*COLUMNS['a'][2])}")
        rows = f"FROM {source} WHERE {' AND '.join(self.random.sample(tests, self.one_of(1, 1, 2)))}"
        return self.one_of(
            f"SELECT e.id, e.site, e.ended {rows}",
            f"SELECT e.kind, count(*), max(e.ended), sum(e.unit) {rows} GROUP BY 1",
            f"SELECT count(*) {rows}",
            f"SELECT e.id, e.kind {rows} ORDER BY e.ended DESC, e.id LIMIT 7",
        )

    def query(self) -> str:
        if self.chance(0.06):
            return self.best_rows()
        if self.chance(0.1):
            return self.of_the_log()
        source, conditions = self.source()
        where = f" WHERE {' AND '.join(conditions)}" * bool(conditions)
        if "e" in self.joined and self.chance(0.15):
            return f"SELECT e.id, r.time, r.unit, r.value FROM {source}{where}"
        own = ["r.site", "r.unit", "r.sensor", "upper(r.site)", bucket(60), bucket(210), "extract(hour FROM r.time)::int", "r.state"]
        keys = sorted({self.one_of(self.one_of(*own), self.of_small(0)) for _ in range(self.one_of(0, 1, 1, 2))})
        calls = [self.call() for _ in range(self.one_of(1, 1, 2, 3))]
        grouping = self.one_of(*[commas(keys)] * 7, f"ROLLUP ({commas(keys)})")
        return f"SELECT {commas(keys + calls)} FROM {source}{where}" + f" GROUP BY {grouping}" * bool(keys)

    def window(self, start: int) -> str:
        return f"r.time >= '{at(start)}'" + f" AND r.time < '{at(start + 640)}'" * self.has_end

    def write(self, sql: str) -> str:
        number, site = self.random.randrange(30), self.one_of(*SITES)
        event = f"{number}, '{site}', {number % 5}, '{at(25 * number)}', {self.one_of('NULL', repr(str(at(27 * number))))}, 'stop'"
        of_events = [
            f"UPDATE events SET ended = started + interval '{number * 7} seconds' WHERE id % 30 = {number} AND id < 200",
            f"UPDATE events SET site = '{site}', unit = {number % 5}, kind = 'fault' WHERE id = {number}",
            f"DELETE FROM events WHERE id = {number}",
            f"DELETE FROM events WHERE id = {number}; INSERT INTO events VALUES ({event})",
            f"INSERT INTO events VALUES ({event}) ON CONFLICT (id) DO UPDATE SET started = excluded.started, ended = excluded.ended",
        ]
        if "events" in sql and self.chance(0.6):
            return self.one_of(*of_events)
        return self.one_of(
            f"UPDATE readings SET value = {number}.5 WHERE unit = {number % 5} AND time BETWEEN '{at(28 * number)}' AND '{at(28 * number + 5)}'",
            f"DELETE FROM readings WHERE site = '{site}' AND time BETWEEN '{at(28 * number)}' AND '{at(28 * number + 3)}'",
            f"UPDATE assets SET rated = {number + 1}.3, most = {2 * number} WHERE site = '{site}' AND unit = {number % 5}",
            f"UPDATE forecasts SET forecast = {number}.1 WHERE site = '{site}' AND at_time = '{at(number // 2 * 60)}'",
        )


def without_dust(answer: Answer | Failure) -> Answer | Failure:
    """PostgreSQL rounds as it adds, so that a sum which cancels, or the spread of a constant, is not quite zero."""
    if isinstance(answer, Failure):
        return answer

    def cleaned(cell: str | None, type: int) -> str | None:
        return "0" if type in (DOUBLE, NUMERIC) and cell and abs(float(cell)) < 1e-6 else cell

    return replace(answer, rows=[tuple(map(cleaned, row, answer.types)) for row in answer.rows])


class JoinedTrial(StructureTrial):
    QUERIES = 100

    def __init__(self, urls: list[str], seed: int) -> None:
        super().__init__(urls, seed)
        self.schema = self.user = f"joined_{seed}"

    def names(self) -> list[str]:
        return list(TABLES)

    def load(self, random: Random) -> None:
        layouts = commas(map("{} ({})".format, LAYOUTS, ("time", "site, unit", "sensor, time")))
        window = random.choice(["10 minutes", "1 day"])
        options = f" WITH (layouts = '{layouts}', shard_by = '{random.choice(['site', 'unit'])}', shards = 2, time_window = '{window}')"
        tables = [(name, rows + crowd(name) * (self.seed % 2)) for name, rows in rows_of(random)]
        for connection in self.oracle, self.clients[0]:
            connection.execute(f"CREATE SCHEMA {self.schema}; SET search_path = {self.schema}")
            for name, rows in tables:
                connection.execute(f"CREATE TABLE {name} ({TABLES[name]})" + options * (name == "readings" and connection is not self.oracle))
                with connection.cursor().copy(f"COPY {name} FROM STDIN") as stream:
                    for row in rows:
                        stream.write_row(row)
            for statement in (
                "CREATE VIEW seen AS SELECT * FROM readings WHERE unit <> 1",
                f"CREATE USER {self.user} PASSWORD '{self.user}'",
                *(f"GRANT SELECT ON {name} TO {self.user}" for name in [*TABLES, "seen"]),
                *(f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY" for name in ("readings", "assets")),
                f"CREATE POLICY p ON readings TO {self.user} USING (site <> 'a' OR unit = 2)",
                f"CREATE POLICY p ON assets TO {self.user} USING (unit < 4)",
            ):
                connection.execute(statement)
        self.oracle.execute(f"GRANT USAGE ON SCHEMA {self.schema} TO {self.user}; ANALYZE {commas(TABLES)}")
        self.clients[0].execute("CHECKPOINT")

    def try_queries(self) -> None:
        with psycopg.connect(self.urls[1], autocommit=True, user=self.user, password=self.user) as self.bound:
            for connection in *self.clients, self.bound:
                connection.execute(f"SET search_path = {self.schema}")
            super().try_queries()
        self.clients[0].execute("DROP VIEW seen")

    def try_query(self, number: int) -> None:
        random = Random(f"{self.seed} {number}")
        while True:
            maker = Maker(random)
            sql, start = maker.query(), random.choice([-20, 0, 33, 120])
            # PostgreSQL has no full join without an equality.
            if isinstance(reply(self.oracle, sql.format(window=maker.window(start))), Answer):
                break
        way = random.choice(["plainly"] * 4 + ["under a policy", "in a transaction"])
        client, zone = self.bound if way == "under a policy" and "seen" not in sql else random.choice(self.clients), random.choice(ZONES)
        client.execute(f"SET TimeZone = '{zone}'; SET trefoil.plan_cache = {random.choice(['on', 'on', 'off'])}")
        self.oracle.execute(f"SET TimeZone = '{zone}'")
        with contextlib.ExitStack() as stack:
            for connection in [self.oracle, client] * (way == "in a transaction"):
                stack.enter_context(connection.transaction(force_rollback=True))
            for refresh in range(3):
                write = maker.write(sql)
                for connection in [self.oracle, self.clients[0] if client is self.bound else client] * (refresh > 0):
                    connection.execute(write)
                text = sql.format(window=maker.window(start + 9 * refresh))
                if problem := self.check(client, text):
                    self.outcome.findings.append(f"seed {self.seed}, joined {number}.{refresh}, {way}, in {zone}: {problem}\n  {text}")
                    return
        plan = str(reply(self.clients[0], f"EXPLAIN ANALYZE {text}"))
        self.outcome.counts["queries"] += 1
        for what, sign in SIGNS.items():
            self.outcome.counts[f"joined queries {what}"] += sign in plan
        is_narrowed = plan.count(f"scan of {self.schema}.readings") > 1
        self.outcome.counts["joined queries that first ask for their machines"] += is_narrowed

    def check(self, client: psycopg.Connection, sql: str) -> str | None:
        self.oracle.execute(f"SET ROLE {self.user if client is self.bound else 'NONE'}")
        theirs = reply(self.oracle, sql)
        self.oracle.execute("SET ROLE NONE")
        client.execute("SET trefoil.shortcuts = off")
        plain = reply(client, sql)
        client.execute("SET trefoil.shortcuts = on")
        ours = reply(client, sql)
        verdict = judge(without_dust(ours), without_dust(theirs), False, 100 * TOLERANCE)
        verdict.count(self.outcome.counts, "answers")
        self.outcome.counts["answers that have rows"] += isinstance(ours, Answer) and bool(ours.rows)
        if verdict.kind not in (EQUAL, ONLY_POSTGRES_FAILS):
            return f"{verdict.kind}: {verdict.detail}"
        if isinstance(ours, Answer) and (contrast := judge(ours, plain, False)).kind != EQUAL:
            return f"one answer with shortcuts, and another without: {contrast.detail}"
        return None
