"""A trial of `structures`: the same rows in Trefoil and in PostgreSQL, and the same queries to both."""

import contextlib
import math
from datetime import datetime, timedelta
from random import Random

import psycopg

from harness import postgres

from .sql import commas
from .structures import COLUMNS, DECLARED, Maker
from .table import LAYOUTS
from .trial import Outcome
from .verdict import DIFFERENT, EQUAL, ONLY_POSTGRES_FAILS, Answer, Failure, judge, reply

#: In the last two, the clocks change within the hours that the rows span.
ZONES = ["UTC", "Asia/Kathmandu", "America/New_York", "Europe/Berlin", "Europe/London"]
FIRST_TIME = datetime.fromisoformat("2024-03-30T22:00Z")
#: PostgreSQL rounds as it adds up means and variances.
TOLERANCE = 1e-9


class StructureTrial:
    QUERIES = 500

    def __init__(self, urls, seed):
        self.urls, self.seed, self.outcome = urls, seed, Outcome()
        self.tables = {f"large_{seed}": 30, f"small_{seed}": 7, f"empty_{seed}": 0}

    def run(self):
        with contextlib.ExitStack() as stack:
            self.clients = [stack.enter_context(psycopg.connect(url, autocommit=True)) for url in self.urls]
            self.oracle = stack.enter_context(postgres.shared().connect())
            self.load(Random(self.seed))
            for connection in (self.oracle, *self.clients):
                connection.execute("SET statement_timeout = '90s'")
            self.try_queries()
            self.clients[0].execute(f"DROP TABLE {commas(self.names())}")
        return self.outcome

    def names(self):
        """Those of all the tables that it makes."""
        return list(self.tables)

    def load(self, random):
        keys = [
            (FIRST_TIME + timedelta(hours=hours), site, unit)
            for hours in (0, 1, 2, 3, 4, 24, 26)
            for site in ("a", "b", "B")
            for unit in (0, 1, 2, 3)
        ]
        values = [(-1, 0, 1, 2, 3, 5), (0, 1, 2, 4, 2**40), (-1.5, 0.5, 1.0, 2.25, 2.25, 3.0, math.nan)]
        values += [("", "a", "b", "é"), (True, False)]
        columns = commas(f"{name} {DECLARED[type]}" for name, type in COLUMNS.items())
        layouts = commas(map("{} ({})".format, LAYOUTS, ("time", "site, unit", "unit, time")))
        for name, size in self.tables.items():
            definition = f"TABLE {name} ({columns}, PRIMARY KEY (time, site, unit))"
            self.oracle.execute(f"CREATE TEMPORARY {definition}")
            self.clients[0].execute(f"CREATE {definition} WITH (layouts = '{layouts}', shards = 2)")
            rows = [
                (*key, *(None if random.random() < 0.2 else random.choice(some) for some in values))
                for key in random.sample(keys, size)
            ]
            for connection in (self.oracle, self.clients[0]):
                with connection.cursor().copy(f"COPY {name} FROM STDIN") as stream:
                    for row in rows:
                        stream.write_row(row)
        # Rows are in a layout's order only once they have been flushed.
        self.clients[0].execute("CHECKPOINT")

    def try_queries(self):
        for number in range(self.QUERIES):
            self.try_query(number)

    def draw_query(self, random):
        # A query that finds nothing tests little, and one that PostgreSQL rejects tests nothing.
        while True:
            sql, parameters, ordered = Maker(random, self.tables).statement()
            theirs = reply(self.oracle, sql, parameters)
            if random.random() < (0.02 if isinstance(theirs, Failure) else 1 if theirs.rows else 0.2):
                return sql, parameters, ordered, theirs

    def try_query(self, number):
        random, counts = Random(f"{self.seed} {number}"), self.outcome.counts
        zone = random.choice(ZONES)
        self.oracle.execute(f"SET TimeZone = '{zone}'")
        sql, parameters, ordered, theirs = self.draw_query(random)

        replies = []
        for layout in random.sample(LAYOUTS, 2):
            client, staged = random.choice(self.clients), "on" if random.random() < 0.1 else "auto"
            client.execute(
                f"SET TimeZone = '{zone}'; SET trefoil.layout = {layout}; SET trefoil.distribute = '{staged}'"
            )
            replies.append((reply(client, sql, parameters), f"on layout {layout} with stages {staged}"))
        (ours, way), (other, other_way) = replies
        verdict = judge(ours, theirs, ordered, TOLERANCE)
        verdict.count(counts)
        counts["queries"] += 1
        counts["queries that return rows"] += verdict.kind == EQUAL and bool(ours.rows)

        problem = verdict.kind == DIFFERENT and f"{way}, {verdict.detail}"
        if not problem and verdict.kind != ONLY_POSTGRES_FAILS and type(ours) is not type(other):
            problem = f"one reply {way} and another {other_way}: {str(ours)[:300]} and {str(other)[:300]}"
        if not problem and isinstance(ours, Answer) and isinstance(other, Answer):
            if (contrast := judge(other, ours, ordered)).kind != EQUAL:
                problem = f"one answer {way} and another {other_way}: {contrast.detail}"
        if problem:
            self.outcome.findings.append(
                f"seed {self.seed}, structure {number}, in {zone}: {problem}\n  {sql}\n  with: {parameters}"
            )
