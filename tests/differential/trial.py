"""One seed's table, writes and queries, and what came of them."""

import contextlib
import math
import re
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path
from random import Random

import duckdb
import psycopg
from psycopg.rows import tuple_row
from psycopg.types.numeric import Int8BinaryLoader

from harness import Cluster, ports

from . import disguises, queries
from .history import History
from .oracle import YEAR_2000, Oracle, bits, values
from .sql import commas
from .table import LAYOUTS, Table

QUERIES_IN_A_TRIAL = 200
LARGEST = {"double precision": sys.float_info.max, "real": 3.4028234663852886e38}
OVERFLOWS = "answers refused for a sum that overflows"
ROUNDS = 4
#: Most tables are small. Some pass DataFusion's batches of 8,192 rows, and blocks of the usual size.
SIZES = [300] * 12 + [1000] * 20 + [2000] * 7 + [20_000]

HAS_AVX2 = Path("/proc/cpuinfo").exists() and " avx2 " in Path("/proc/cpuinfo").read_text()
#: No two nodes share a number of threads or their vector instructions, or cut their rows into the same blocks and segments.
NODES = [
    {"threads": 1, "block_rows": 24, "buffer": "8KiB", "vectors": "portable"},
    {"threads": 3, "block_rows": 100, "buffer": "32KiB", "vectors": "avx2" if HAS_AVX2 else "portable"},
    {"threads": 8},
]


@dataclass
class Outcome:
    counts: Counter = field(default_factory=Counter)
    findings: list = field(default_factory=list)

    def add(self, other):
        self.counts += other.counts
        self.findings += other.findings

    def __str__(self):
        return "\n".join(f"{number:>10,}  {what}" for what, number in sorted(self.counts.items()))


class Client:
    """A connection that gets doubles as their bits, and times as integers."""

    def __init__(self, url):
        options = {"row_factory": tuple_row, "cursor_factory": psycopg.RawCursor}
        self.connection = psycopg.connect(url, autocommit=True, prepare_threshold=None, **options)
        self.connection.adapters.register_loader("timestamptz", Int8BinaryLoader)
        self.connection.execute("SET statement_timeout = '90s'")
        self._settings = {}

    def ask(self, sql, parameters=None, **settings):
        """A setting of None is put back to its default."""
        changes = [
            f"SET {'' if name in ('timezone', 'search_path') else 'trefoil.'}{name} = {'DEFAULT' if value is None else repr(value)}"
            for name, value in settings.items()
            if self._settings.get(name) != value
        ]
        if changes:
            self.connection.execute("; ".join(changes))
        self._settings |= settings
        return self.connection.execute(sql, parameters or None, binary=True).fetchall()

    def close(self):
        self.connection.close()


class Trial:
    def __init__(self, urls, seed, sizes=SIZES):
        self.urls, self.seed = urls, seed
        self.random = Random(seed)
        self.table = self.make_table(sizes)
        self.history = History(self.random, self.table)
        self.oracle = Oracle()
        self.stamps = []
        #: The float columns whose finite values have added up to more than their type holds, at some snapshot.
        self.overflowing = set()
        self.outcome = Outcome()

    def make_table(self, sizes):
        return Table(self.random, f"trial_{self.seed}", self.random.choice(sizes))

    @contextlib.contextmanager
    def begun(self):
        """With a client and a writer on each node, and the table made."""
        with contextlib.ExitStack() as stack:
            self.clients = [stack.enter_context(contextlib.closing(Client(url))) for url in self.urls]
            self.writers = [
                stack.enter_context(psycopg.connect(url, autocommit=True)) for url in self.urls
            ]
            self.writers[0].execute(self.table.create)
            disguises.make(self.writers[0], self.table)
            yield self
            disguises.drop(self.writers[0], self.table)
            self.writers[0].execute(f"DROP TABLE {self.table.name}")

    def run(self):
        with self.begun():
            for round in range(ROUNDS):
                self.history.advance(self.writers, until=(round + 1) / ROUNDS)
                disguises.copy(self.writers[0], self.table)
                self.take_snapshot()
                if round == self.seed % (2 * ROUNDS):
                    self.writers[0].execute(self.table.change_of_layouts(Random(f"{self.seed} layouts")))
                self.check_rows()
                for number in range(round, QUERIES_IN_A_TRIAL, ROUNDS):
                    self.try_query(number)
        return self.outcome

    def take_snapshot(self):
        [(stamp,)] = self.clients[0].ask("SELECT trefoil_snapshot()", snapshot=None)
        self.stamps.append(stamp)
        self.oracle.keep(stamp, self.table, self.history.live.values())
        for at, column in enumerate(self.table.columns):
            if column.declared in LARGEST:
                sizes = (abs(row[at]) for row in self.history.live.values() if row[at] is not None)
                if sum(filter(math.isfinite, sizes)) > LARGEST[column.declared]:
                    self.overflowing.add(column.name)
        return stamp

    def is_due_overflow(self, query, error):
        """Whether a query has failed for a sum that can be out of range. It may be of rows that the answer does not need."""
        is_overflow = error.sqlstate == "22003" and "overflow" in str(error)
        return is_overflow and "sum(" in query.sql and any(name in query.sql for name in self.overflowing)

    def check_rows(self):
        """Every layout must give back the very bits that were written."""
        rows = self.history.live.values()
        written = bits([(time - YEAR_2000, *rest) for time, *rest in rows], ordered=False)
        sql = f"SELECT {commas(column.name for column in self.table.columns)} FROM {self.table.name}"
        for layout in LAYOUTS:
            if bits(self.clients[0].ask(sql, layout=layout, search_path=None), ordered=False) != written:
                self.outcome.findings.append(
                    f"seed {self.seed}: layout {layout} has other rows than were written"
                )

    def try_query(self, number):
        random = Random(f"{self.seed} {number}")
        stamp = random.choice(self.stamps + self.stamps[-1:] * 2)
        zone = random.choice(["UTC", self.table.zone])
        query, expected = self.draw_query(random, stamp, zone)
        is_fresh = stamp == self.stamps[-1] and "now()" not in query.sql
        ways = [{"layout": layout, "routing": None} for layout in LAYOUTS]
        ways.append({"layout": None, "routing": "round_robin"})
        for way in ways:
            way["node"] = random.randrange(len(self.clients))
            way["distribute"] = "on" if random.random() < 0.1 else None
            way["shortcuts"] = random.choice([None, None, "off"])
            way["snapshot"] = None if is_fresh and random.random() < 0.5 else stamp
            way["timezone"] = zone
        # The third time, a node has a plan for it, and its replicas have what the second time left.
        ways += [ways[0] | {"shortcuts": "off" if ways[0]["shortcuts"] is None else None}]
        ways += [ways[0] | {"shortcuts": None, "distribute": None}]
        ways = [way | {"search_path": None} for way in ways]
        # Ties are broken by the columns as they are stored, which a disguise changes.
        if not re.search(r"LIMIT|OFFSET|FETCH|\bOVER\b", query.sql):
            schema = disguises.any_schema(random, self.table)
            ways += [ways[-1] | {"layout": None, "search_path": schema}]

        if problem := self.check(query, expected, stamp, ways):
            self.report(f"query {number}", zone, query, problem)

    def report(self, name, zone, query, problem):
        self.outcome.findings.append(
            f"seed {self.seed}, {name}, in {zone}: {problem}\n"
            f"  {self.table.create}\n  Trefoil: {query.sql}\n  with: {query.parameters}\n"
            f"  DuckDB: {query.oracle_sql}"
        )

    def draw_query(self, random, stamp, zone):
        """A query and the oracle's answer. One that finds nothing tests little, so few of those are kept."""
        while True:
            query = queries.generate(random, self.table, stamp, zone)
            try:
                expected = self.oracle.ask(stamp, zone, query.oracle_sql) if query.oracle else None
            except duckdb.Error as error:
                return query, error
            if expected != [] or random.random() < 0.15:
                return query, expected

    def whole_table(self, stamp):
        """As `draw_query`, but one whose answer any missing or extra write would change."""
        sql = f"SELECT * FROM {self.table.name}"
        return queries.Query(sql, [], sql, False, "DuckDB"), self.oracle.ask(stamp, "UTC", sql)

    def check(self, query, expected, stamp, ways):
        """What is wrong with a query's answers, if anything."""
        if isinstance(expected, duckdb.Error):
            return f"DuckDB failed: {expected}"
        counts, answers = self.outcome.counts, []
        counts["queries"] += 1
        for way in list(ways):
            settings = {name: value for name, value in way.items() if name != "node"}
            try:
                answers.append(self.clients[way["node"]].ask(query.sql, query.parameters, **settings))
            except psycopg.Error as error:
                if error.sqlstate is None:
                    raise
                if not self.is_due_overflow(query, error):
                    return f"Trefoil failed: {error}\n  asked with {way}"
                counts[OVERFLOWS] += 1
                ways = [it for it in ways if it is not way]
                continue
            counts["answers"] += 1
            counts["answers with stages forced"] += way.get("distribute") == "on"
        if not answers:
            return None
        first = bits(answers[0], query.ordered)
        for way, answer in zip(ways[1:], answers[1:]):
            if bits(answer, query.ordered) != first:
                return f"two answers\n{_contrast(bits, query, {str(ways[0]): answers[0], str(way): answer})}"

        counts["queries at an older snapshot"] += stamp != self.stamps[-1]
        counts["queries with bound parameters"] += bool(query.parameters)
        counts["queries that return rows"] += bool(first)
        counts["rows in their answers"] += len(first)
        counts[f"queries checked by {query.oracle or 'no oracle'}"] += 1
        if query.oracle and values(expected, query.ordered) != values(answers[0], query.ordered):
            return f"a wrong answer\n{_contrast(values, query, {'Trefoil': answers[0], 'DuckDB': expected})}"
        return None


def _contrast(encode, query, answers):
    """For each of two answers, the first rows that the other lacks or has elsewhere."""
    encoded = [encode(rows, ordered=True) for rows in answers.values()]
    lines = []
    for (name, rows), own, other in zip(answers.items(), encoded, reversed(encoded)):
        extra = Counter(own) - Counter(other)
        odd = [row for row, code in zip(rows, own) if code in extra]
        if query.ordered and not odd:
            odd = [row for row, code, theirs in zip(rows, own, other) if code != theirs]
        lines.append(f"  {name}: {len(rows)} rows, with {str(odd[:3])[:500]}")
    return "\n".join(lines)


def start(cluster, nodes=NODES):
    """Starts a cluster of three nodes that are unlike one another."""
    # Older snapshots read dropped copies, which a node would purge if the host's disk is nearly full.
    cluster.options["keep_free"] = "0"
    cluster.start().stop()
    for node, settings in zip(cluster.nodes, nodes, strict=True):
        file = node.dir / "config.toml"
        shared = re.sub(r"(?m)^threads = .*\n", "", file.read_text())
        file.write_text(shared + "".join(f"{name} = {value!r}\n" for name, value in settings.items()))
    return cluster.start()


def run_trials(seeds, kinds):
    """Runs each kind of trial for each seed, one after another, on a cluster of their own."""
    outcome = Outcome()
    with ports.claim() as port, tempfile.TemporaryDirectory() as dir:
        with contextlib.closing(Cluster(dir, port, len(NODES))) as cluster:
            urls = [node.url for node in start(cluster).nodes]
            for seed, kind in product(seeds, kinds):
                try:
                    outcome.add(kind(urls, seed).run())
                except Exception as error:
                    outcome.findings.append(f"seed {seed} could not be finished: {error!r}")
        for name, log in cluster.logs().items():
            if (panic := log.find("panicked at")) >= 0:
                outcome.findings.append(f"seeds {seeds}: {name} {log[panic : panic + 1000]}")
    return outcome
