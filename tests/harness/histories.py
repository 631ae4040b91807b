"""Histories of transactions that append to lists and read them, and a checker of their isolation.

Each element is appended to a list once, so the final list gives the order of its writers, and a read names the
writers that it followed and the one that it preceded. The anomalies are Adya's, and the method is that of Elle.
"""

import graphlib
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]


class Append(NamedTuple):
    key: int
    element: int


class Read(NamedTuple):
    """The lists that one statement returned, by key."""

    lists: dict[int, list[int]]


class RollBackTo(NamedTuple):
    """Undoes the transaction's appends, except the first `kept`."""

    kept: int


@dataclass(eq=False)
class Transaction:
    steps: list[Append | Read | RollBackTo] = field(default_factory=list)
    outcome: Literal["committed", "aborted", "unknown"] = "committed"
    #: When the client sent its first statement, and when it had the last reply.
    began: float = 0
    ended: float = float("inf")

    def appends(self, steps: int | None = None) -> list[Append]:
        """The appends that are in effect after so many steps, or at the end."""
        live: list[Append] = []
        for step in self.steps[:steps]:
            if isinstance(step, Append):
                live.append(step)
            elif isinstance(step, RollBackTo):
                del live[step.kept :]
        return live


class Anomaly(NamedTuple):
    kind: str
    evidence: object


Graph = defaultdict[Transaction, set[Transaction]]


def anomalies(history: list[Transaction], final: dict[int, list[int]], level: str) -> list[Anomaly]:
    """What the history shows that the level forbids. `final` was read after all of it."""
    return _Checker(history, final).check(level)


class _Checker:
    def __init__(self, history: list[Transaction], final: dict[int, list[int]]) -> None:
        self.history, self.final = history, final
        self.found: list[Anomaly] = []
        self.stored = {Append(key, element) for key, elements in final.items() for element in elements}
        self.committed = {it for it in history if self.has_committed(it)}
        self.writers = {append: it for it in self.committed for append in it.appends()}
        #: For each transaction, those that overwrote its writes, read its writes, and overwrote its reads.
        self.ww: Graph = defaultdict(set)
        self.wr: Graph = defaultdict(set)
        self.rw: Graph = defaultdict(set)

    def has_committed(self, transaction: Transaction) -> bool:
        if transaction.outcome == "unknown":
            return not self.stored.isdisjoint(transaction.appends())
        return transaction.outcome == "committed"

    def report(self, kind: str, *evidence: object) -> None:
        self.found.append(Anomaly(kind, evidence))

    def check(self, level: str) -> list[Anomaly]:
        self.check_final_lists()
        if self.found:
            return self.found
        for transaction in self.history:
            for at, step in enumerate(transaction.steps):
                if isinstance(step, Read):
                    self.check_read(transaction, step, transaction.appends(at))
        if self.found:
            return self.found
        dependencies = _union(self.ww, self.wr)
        graphs = {"G0": self.ww, "G1c": dependencies}
        if level != "READ COMMITTED":
            # Snapshot isolation allows only cycles with two adjacent anti-dependencies, so this covers G-single.
            graphs["G-single"] = _union(dependencies, _followed_by(dependencies, self.rw))
        if level == "SERIALIZABLE":
            graphs["G2"] = _union(dependencies, self.rw)
        for kind, graph in graphs.items():
            try:
                graphlib.TopologicalSorter(graph).prepare()
            except graphlib.CycleError as cycle:
                self.report(kind, *cycle.args[1][1:])
                break
        return self.found

    def check_final_lists(self) -> None:
        for append in self.writers.keys() - self.stored:
            writer = self.writers[append]
            self.report("lost update" if writer.outcome == "committed" else "partial commit", append, writer)
        for append in self.stored - self.writers.keys():
            self.report("G1a", append)
        for key, elements in self.final.items():
            if len(set(elements)) < len(elements):
                self.report("duplicate", key, elements)
                continue
            writers = [self.writers.get(Append(key, element)) for element in elements]
            for earlier, later in zip(writers, writers[1:]):
                if earlier and later and earlier is not later:
                    self.ww[earlier].add(later)
            for writer in set(writers) - {None}:
                own = _elements(writer.appends(), key)
                if [it for it in elements if it in own] != own and set(own) <= set(elements):
                    self.report("reordered appends", key, writer)

    def check_read(self, reader: Transaction, read: Read, own_appends: list[Append]) -> None:
        seen: dict[int, list[int]] = {}
        for key, elements in read.lists.items():
            own = _elements(own_appends, key)
            others = elements[: len(elements) - len(own)]
            if others + own != elements:
                return self.report("own write missed", key, elements, reader)
            if not self.stored.issuperset(Append(key, element) for element in others):
                return self.report("G1a", key, elements, reader)
            if others != self.final[key][: len(others)]:
                return self.report("incompatible order", key, elements, self.final[key])
            seen[key] = others
        visible = {self.writers[Append(key, element)] for key, others in seen.items() for element in others}
        for key, others in seen.items():
            missed = [self.writers[Append(key, element)] for element in self.final[key][len(others) :]]
            last = self.writers[Append(key, others[-1])] if others else None
            for writer in set(missed) - {reader}:
                if writer in visible:
                    self.report("G1b" if writer is last else "fractured read", key, read, writer)
                elif writer.outcome == "committed" and writer.ended < reader.began:
                    self.report("stale read", key, read, writer)
            if reader in self.committed:
                if last and last is not reader:
                    self.wr[last].add(reader)
                if missed and missed[0] is not reader:
                    self.rw[reader].add(missed[0])


def _elements(appends: list[Append], key: int) -> list[int]:
    return [append.element for append in appends if append.key == key]


def _union(first: Graph, second: Graph) -> Graph:
    return defaultdict(set, {it: first.get(it, set()) | second.get(it, set()) for it in {*first, *second}})


def _followed_by(first: Graph, second: Graph) -> Graph:
    return defaultdict(set, {it: {end for via in nexts for end in second.get(via, ())} for it, nexts in first.items()})
