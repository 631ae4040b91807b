"""One run: Trefoil first, in real time, and then each peer on the rows that Trefoil was sent."""

import collections
import importlib
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .ours import Trefoil
from .race import better
from .tape import Tape

#: Refreshes of every dashboard that Trefoil answers at rest: to warm up, and then for a whole
#: minute, since where a window's ends lie in their minutes changes what it costs.
WARM_ROUNDS, ROUNDS = 1, 6
#: Other queries than those that are measured, to start the analysts' threads and connections.
WARM_STUDIES = 36


def measure(options, dir):
    say(f"seed {options.seed}: Trefoil, while the fleet writes")
    with Trefoil.up(dir / "cluster") as ours:
        flags = ["seed", "panels", "turbines", "sites", "shards", "history", "panel_rate"]
        size = {name: value for name in flags if (value := getattr(options, name)) is not None}
        report = ours.bench(**size, duration=f"{options.duration}s", scenario="cost")
        if unknown := unknown_outcomes(report):
            sys.exit(f"{unknown} writes of unknown outcome went uncorrected, so the peers would get other rows")
        tape, sizes = Tape.of(report), ours.bytes()
        say("Trefoil, at rest")
        panels, studies, cpu, expected = at_rest(ours, tape, options)
    stages = {stage["stage"]: stage for stage in report["trials"][0]["stages"]}
    busy, writing = stages["steady"], stages["ingest only"]

    say("DuckDB and ClickHouse")
    # Each in a process of its own, whose CPU time is then all that peer's.
    spawn = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1 + options.together, spawn, max_tasks_per_child=1) as processes:
        house = processes.submit(peer, "clickhouse", dir, tape, panels + studies, expected, options.duration)
        duck = processes.submit(peer, "duck", dir, tape, panels + studies, expected)
        house, duck = house.result(), duck.result()

    results = {
        "duckdb": duck["raw"],
        "duckdb_rollup": duck["rollup"],
        "clickhouse": house["raw"],
        "rollup": house["rollup"],
        "rounded": house["rounded"],
    }
    best = better(duck["rollup"], house["rollup"])
    cpu["peer"] = charged(best, panels + studies)
    cpu["peer_refresh"] = charged(best, [query for query in panels if query.is_refresh])
    findings = {"DuckDB": duck["findings"], "ClickHouse": house["findings"]}
    wrong = [f"{name}, {how}" for name, found in findings.items() for how in found.wrong.values()]
    failed = {"Trefoil": ours.failed} | {name: found.failed for name, found in findings.items()}
    return {
        "seed": options.seed,
        "mix": options.panels,
        "history": options.history,
        "cores": len(os.sched_getaffinity(0)),
        "rows": report["table_rows"],
        "panels": collections.Counter(query.kind for query in panels),
        "studies": collections.Counter(query.kind for query in studies),
        "cpu_ms": cpu | {name: by_kind(of_peer, mean_ms) for name, of_peer in results.items()},
        "setups": {name: by_kind(of_peer, winners) for name, of_peer in results.items()},
        "busy": busy["live"] | {"panels": busy["panels"]["count"] - busy["panels"]["misses"]},
        "ingest": {
            "trefoil": {"history": cost_of(report["history"]), "live": cost_of(writing["live"])},
            "clickhouse": house["ingest"],
        },
        "bytes": {"trefoil": sizes, "clickhouse": house["bytes"], "duckdb": duck["bytes"]},
        "wrong": wrong,
        "inexact": {name: len(found.inexact) for name, found in findings.items()},
        "failed": [
            {"by": name, "kind": query.kind, "error": error}
            for name, errors in failed.items()
            for query, error in errors.items()
        ],
        "empty": collections.Counter(query.kind for query, [answer, *_] in expected.items() if not answer.num_rows),
    }


def unknown_outcomes(report):
    phases = [report["history"], *(stage["live"] for stage in report["trials"][0]["stages"])]
    return sum(phase["unknown_attempts"] for phase in phases)


def at_rest(ours, tape, options):
    """The panels and studies for the peers, Trefoil's milliseconds for each kind, and its answers.

    With shortcuts it answers every refresh of every panel. The peers keep no results, so they get
    each panel once, at one of those refreshes, and so does Trefoil at first sight and without shortcuts.
    """
    refreshes = tape.queries("panels", options.panel_rate, WARM_ROUNDS + ROUNDS)
    measured = [query for query in refreshes if query.round >= WARM_ROUNDS]
    panels = [query for query in measured if query.round - WARM_ROUNDS == query.client % ROUNDS]
    studies = tape.queries("studies", WARM_STUDIES + options.studies)
    ours.ask(studies[:WARM_STUDIES])
    studies = studies[WARM_STUDIES:]
    cpu, expected = collections.defaultdict(dict), collections.defaultdict(list)
    wanted = {*panels, *studies}

    def ask(name, queries, **settings):
        if not queries:
            return 0
        used, answered = ours.ask(queries, wanted, **settings)
        cpu[name][queries[0].kind] = used / len(queries) * 1000
        for query, answer in answered.items():
            if answer not in expected[query]:
                expected[query].append(answer)
        return used

    for kind in sorted({query.kind for query in panels}):
        every, once = ([query for query in queries if query.kind == kind] for queries in (measured, panels))
        ours.ask([query for query in refreshes if query.round < WARM_ROUNDS and query.kind == kind])
        used = ask("refresh", [query for query in every if query.is_refresh])
        used += ask("opened", [query for query in every if not query.is_refresh])
        cpu["trefoil"][kind] = used / len(every) * 1000
        ask("planned", once, tiles="off")
        ask("new_text", once, tiles="off", is_new=True)
        ask("first_sight", once, tiles="off", plan_cache="off")
        ask("scanning", once, shortcuts="off")
    for kind in sorted({query.kind for query in studies}):
        ask("trefoil", [query for query in studies if query.kind == kind])
    return panels, studies, cpu, expected


def peer(module, dir, *arguments):
    with tempfile.TemporaryDirectory(dir=dir) as own:
        return importlib.import_module(f"peers.{module}").measure(*arguments, Path(own))


def charged(results, queries):
    """The milliseconds of each kind. A query that no peer could run costs them nothing."""
    costs = {query: results[query].cpu_seconds * 1000 if query in results else 0 for query in queries}
    return by_kind(costs, statistics.fmean)


def by_kind(results, summarise):
    kinds = collections.defaultdict(list)
    for query, result in results.items():
        kinds[query.kind].append(result)
    return {kind: summarise(kinds[kind]) for kind in sorted(kinds)}


def mean_ms(results):
    return sum(result.cpu_seconds for result in results) / len(results) * 1000


def winners(results):
    return dict(collections.Counter(result.setup for result in results).most_common())


def cost_of(phase):
    return {"rows": phase["rows"], "cpu_seconds": phase["node_cpu_seconds"]}


def say(step):
    print(time.strftime("%H:%M:%S"), step, file=sys.stderr, flush=True)
