"""Ranks the first sights of the benchmark's panels, and its studies, by their CPU time. Not a test.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.first_sights --dir DIR --port PORT [PATTERN]

Three nodes hold partitions of full size with an hour of history, which a first run loads. Each query is asked without tiles: once as a text that
is new to its node, and once more with its plan cached. The figures are means of the CPU time of all nodes and their workers.
"""

import argparse
import collections
import contextlib
import hashlib
import json
import re
import secrets
import statistics
import sys
from dataclasses import asdict, replace
from pathlib import Path

import psycopg

from harness import Cluster, trefoil
from measure.variations import cpu_of
from peers.tape import Query, Tape

TURBINES_IN_A_SHARD, SITES_IN_A_SHARD = 625, 6


def loaded(cluster: Cluster, options: argparse.Namespace) -> Tape:
    saved = options.dir / "tape.json"
    if not saved.exists():
        size = {"turbines": TURBINES_IN_A_SHARD * options.shards, "sites": SITES_IN_A_SHARD * options.shards, "shards": options.shards}
        flags = size | {"seed": options.seed, "history": options.history, "panels": "joined", "panel-rate": 6, "warmup": "1s", "duration": "2s", "check-time": "1s"}
        report = trefoil("bench", "--url", cluster.url, "--json", *(f"--{name}={value}" for name, value in flags.items()), timeout=None)
        saved.write_text(json.dumps(asdict(Tape.of(json.loads(report.stdout)))))
        cluster.sql("CHECKPOINT")
    return replace(Tape(**json.loads(saved.read_text())), panels=options.panels)


def ask(pids: list[int], db: psycopg.Connection, text: str, is_extended: bool) -> tuple[float, str]:
    """Its milliseconds of CPU, and a digest of its answer."""
    before = [cpu_of([it]) for it in pids]
    if is_extended:
        db.pgconn.prepare(b"", text.encode())
        answer = db.pgconn.exec_prepared(b"", [])
    else:
        answer = db.pgconn.exec_(text.encode())
    # A worker may have ended.
    cost = sum(max(0, cpu_of([pid]) - it) for pid, it in zip(pids, before))
    if answer.error_message:
        print(answer.error_message.decode(), text, file=sys.stderr)
    cells = [answer.get_value(row, column) for row in range(min(answer.ntuples, 2000)) for column in range(answer.nfields)]
    return cost, hashlib.sha256(repr((answer.ntuples, cells)).encode()).hexdigest()[:12]


def measure(cluster: Cluster, queries: list[Query], options: argparse.Namespace) -> None:
    costs, lines = collections.defaultdict(list), []
    with cluster.node(1).connect() as db:
        db.execute("SET trefoil.tiles = off")
        for number, query in enumerate(queries):
            if number % 50 == 0:
                pids = [pid for node in cluster.nodes for pid in [node.pid, *node.workers()]]
            tries = []
            for _ in range(options.tries):
                text = query.sql.replace(" ", f" /* {secrets.token_hex(4)} */ ", 1)
                tries.append([ask(pids, db, text, query.client % 2 == 1) for _ in range(2)])
            new, planned = (min(it[at][0] for it in tries) for at in range(2))
            costs[query.kind].append((new, planned))
            lines.append({"kind": query.kind, "new": new, "planned": planned, "answer": tries[0][0][1], "sql": query.sql})
    if options.save:
        options.save.write_text(json.dumps(lines))
    total = sum(it["new"] for it in lines)
    print("| CPU ms | queries | new | planned | share |\n" + "| --- " * 5 + "|")
    for kind, own in sorted(costs.items()):
        new, planned = map(statistics.fmean, zip(*own))
        print(f"| {kind} | {len(own)} | {new:.1f} | {planned:.1f} | {new * len(own) / total:.0%} |")
    print(f"| all | {len(lines)} | {total / len(lines):.2f} | {statistics.fmean(it['planned'] for it in lines):.2f} | |")
    for it in sorted(lines, key=lambda it: -it["new"])[: options.dearest]:
        print(f"{it['new']:.0f}, {it['planned']:.0f} ms, {it['kind']}: {it['sql']}", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("pattern", nargs="?", default="", help="picks queries by their kind and text")
    parser.add_argument("--dir", type=Path, required=True, help="where the nodes' data are kept from run to run")
    parser.add_argument("--port", type=int, required=True, help="the first port of the nodes, which know one another by it")
    parser.add_argument("--seed", type=int, default=1, help="that of a first run's load")
    parser.add_argument("--shards", type=int, default=2, help="likewise")
    parser.add_argument("--history", default="1h", help="likewise")
    parser.add_argument("--panels", choices=["varied", "mixed", "joined"], default="joined")
    parser.add_argument("--rate", type=int, default=60, help="that of the panels which are tried, and so a tenth of their number")
    parser.add_argument("--studies", type=int, default=44)
    parser.add_argument("--tries", type=int, default=2, help="the cheapest counts")
    parser.add_argument("--dearest", type=int, default=0, help="print so many of the queries")
    parser.add_argument("--save", type=Path, help="a file for each query's figures, and a digest of its answer")
    options = parser.parse_args()
    with contextlib.closing(Cluster(options.dir, options.port, 3, seal_after="1day")) as cluster:
        tape = loaded(cluster.start(), options)
        queries = tape.queries("panels", options.rate, 1) + tape.queries("studies", options.studies)
        measure(cluster, [it for it in queries if re.search(options.pattern, f"{it.kind}: {it.sql}")], options)


if __name__ == "__main__":
    main()
