"""A peer's best set-up for each query.

Trying every order on every query would spend nearly all of a run on the worst orders. So the set-ups
race on the first few queries of each shape, and those that are far behind drop out. Every query then
runs on all that are left, and is charged the least that it took.
"""

import collections
import time
from dataclasses import dataclass

import pyarrow as pa

HEATS = 4
#: A set-up that takes this many times the best in one heat runs no more heats.
HOPELESS = 6
#: One that comes this close to the best in any heat stays in.
CONTENDER = 1.25


@dataclass
class Result:
    cpu_seconds: float
    setup: str
    answer: pa.Table


def race(queries, setups, tries=1):
    """Each query's best result, of so many tries on each set-up that is left.

    `setups(sql)` names the ways to run a query, as functions of nothing.
    """
    shapes = collections.defaultdict(list)
    for query in queries:
        shapes[query.shape].append(query)
    results = {}
    for alike in shapes.values():
        running, contenders = set(setups(alike[0].sql)), set()
        for query in alike[:: len(alike) // HEATS or 1][:HEATS]:
            heat = _run(setups(query.sql), [*running] * tries)
            best = heat[0].cpu_seconds
            running = {it.setup for it in heat if it.cpu_seconds < HOPELESS * best}
            contenders |= {it.setup for it in heat if it.cpu_seconds < CONTENDER * best}
        results |= {query: _run(setups(query.sql), [*contenders] * tries)[0] for query in alike}
    return results


def _run(setups, names):
    """The results of these set-ups, the cheapest first."""
    results = []
    for name in sorted(names):
        began = time.process_time()
        answer = setups[name]()
        results.append(Result(time.process_time() - began, name, answer))
    return sorted(results, key=lambda result: result.cpu_seconds)
