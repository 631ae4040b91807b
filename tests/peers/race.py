"""A peer's best set-up for each query.

Trying every order on every query would spend nearly all of a run on the worst orders. So the set-ups
race on the first few queries of each sort, and those that are far behind drop out. Every query then
runs on all that are left, and is charged the least that it took.
"""

import collections
import time
from dataclasses import dataclass, field, replace

from .answers import disagreement
from .shapes import spellings
from .tape import ORDERS
from .writer import ROLLUPS, Writer

HEATS = 4
#: A set-up that takes this many times the best in one heat runs no more heats.
HOPELESS = 6
#: One that comes this close to the best in any heat stays in.
CONTENDER = 1.5


@dataclass(order=True)
class Result:
    cpu_seconds: float
    setup: str


@dataclass
class Findings:
    """What the checking of a peer's answers found, by query."""

    #: How an answer differs from Trefoil's.
    wrong: dict = field(default_factory=dict)
    #: The error of a set-up that could not run it.
    failed: dict = field(default_factory=dict)
    #: Those for which only the strict spelling gave Trefoil's answer.
    inexact: set = field(default_factory=set)


class Race:
    """A peer has a `dialect`, a type of `Error`, and the methods `ask`, `tries` and `with_names`.

    `expected` has Trefoil's answers to each query. Every set-up that runs is held against them.
    """

    def __init__(self, peer, expected):
        self.peer, self.expected, self.findings = peer, expected, Findings()
        self.on_rows = [Writer(peer.dialect, order) for order in ORDERS]
        self.on_rollups = [replace(writer, rollup=rollup) for writer in self.on_rows for rollup in ROLLUPS]
        # ClickHouse's index understands an `OR` of two ranges.
        if not peer.dialect.is_clickhouse:
            self.on_rollups += [replace(writer, splits_ends=True) for writer in self.on_rollups]

    def tuned(self, queries):
        """Each query's best result on the rows, and its best of all."""
        raw = self.best(queries, self.on_rows)
        return {"raw": raw, "rollup": better(raw, self.best(queries, self.on_rollups)), "findings": self.findings}

    def best(self, queries, writers):
        """The best result of each query that any of these set-ups can run."""
        sorts = collections.defaultdict(list)
        for query in queries:
            if setups := self.setups(query, writers):
                sorts[_sort(query), *setups].append((query, setups))
        results = {}
        for alike in sorts.values():
            running, contenders = set(alike[0][1]), set()
            for query, setups in alike[:: len(alike) // HEATS or 1][:HEATS]:
                if heat := self.run(query, {name: setups[name] for name in running | contenders}):
                    best = results[query] = heat[0]
                    running = {it.setup for it in heat if it.cpu_seconds <= HOPELESS * best.cpu_seconds}
                    contenders |= {it.setup for it in heat if it.cpu_seconds <= CONTENDER * best.cpu_seconds}
            for query, setups in alike:
                left = {name: setups[name] for name in contenders or running}
                if query not in results and (ran := self.run(query, left)):
                    results[query] = ran[0]
        return results

    def setups(self, query, writers):
        """The ways to run a query, by name: each a writer, which of its spellings it is, and that."""
        return {
            f"{writer.name}, spelling {at + 1}": (writer, at, sql)
            for writer in writers
            for at, sql in enumerate(spellings(writer, query))
        }

    def run(self, query, setups):
        """The results of these set-ups, the cheapest first."""
        results = []
        for name, (writer, at, sql) in sorted(setups.items()):
            try:
                costs = []
                for ask in self.peer.tries():
                    began = time.process_time()
                    answer = ask(sql)
                    costs.append(time.process_time() - began)
                results.append(Result(min(costs), name))
                self._check(query, writer, at, sql, answer)
            except self.peer.Error as error:
                self.findings.failed[query] = f"{str(error)[:300]}: {sql}"
        return sorted(results)

    def _check(self, query, writer, at, sql, answer):
        if not (found := self._disagreement(query, answer)):
            return
        # A rollup has no strict way to a deviation.
        rollup = None if "squares" in sql else writer.rollup
        strict = spellings(replace(writer, rollup=rollup, is_strict=True), query)[at]
        if strict != sql and not (found := self._disagreement(query, self.peer.ask(strict))):
            self.findings.inexact.add(query)
        else:
            self.findings.wrong[query] = f"{found}: {query.sql}\nas {strict}"

    def _disagreement(self, query, answer):
        answer = self.peer.with_names(answer)
        return next(filter(None, (disagreement(query, ours, answer) for ours in self.expected.get(query, []))), None)


def better(*results):
    """The cheapest of each query's results."""
    return {query: min(it[query] for it in results if query in it) for some in results for query in some}


def _sort(query):
    """Queries of one sort suit the same set-ups. Their windows are within a factor of two."""
    window = query.rows.window
    return query.kind, query.shape, tuple(query.rows.tags), window and (window[1] - window[0]).bit_length()
