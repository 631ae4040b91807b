"""Times a lookup, which costs little but its stamp, and a panel beside small commits, on three nodes of its own. Not a test.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests target/venv/bin/python -m measure.commits

The loads take turns. `plain` sends two single-partition writes for each commit of `blind`, which makes both in one
transaction. `transfers` moves money between the accounts of one partition, and the total is checked.
"""

import argparse
import contextlib
import multiprocessing
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import psycopg

from harness import ports
from harness.cluster import Cluster
from harness.fsync import Fsyncs

ACCOUNTS, WRITERS = 1000, 9
SETUP = [
    "CREATE TABLE readings (time timestamptz, turbine int, value float8, PRIMARY KEY (turbine, time))"
    " WITH (shards = 3)",
    "INSERT INTO readings SELECT timestamptz '2026-01-01Z' + s * interval '1 s', t, s % 97"
    " FROM generate_series(1, 3600) AS a(s), generate_series(1, 100) AS b(t)",
    "CREATE TABLE accounts (id int PRIMARY KEY, amount int) WITH (shards = 1)",
    f"INSERT INTO accounts SELECT n, 0 FROM generate_series(1, {ACCOUNTS}) AS a(n)",
    *(f"CREATE TABLE {it} (time timestamptz, id int, PRIMARY KEY (id, time)) WITH (shards = 1)" for it in "ab"),
    "CREATE TABLE one AS SELECT 1 AS id",
    "CHECKPOINT",
]


def messages(kind: str) -> list[str]:
    """What a client sends for one request."""
    low, high = sorted(random.sample(range(1, ACCOUNTS + 1), 2))
    inserts = [f"INSERT INTO {table} VALUES ('2026-01-01Z', {low})" for table in "ab"]
    transfer = [f"UPDATE accounts SET amount = amount + {by} WHERE id = {id}" for id, by in [(low, 1), (high, -1)]]
    return {
        "lookup": [f"SELECT id FROM one WHERE id = {low}"],
        "panel": [
            f"SELECT time_bucket('1 minute', time), avg(value) FROM readings WHERE turbine = {low % 100 + 1} GROUP BY 1"
        ],
        "plain": inserts,
        "blind": ["; ".join(inserts)],
        "transfers": ["; ".join(transfer)],
    }[kind]


def send(url: str, kind: str, rate: float, seconds: float) -> list[float]:
    """Sends requests at random moments, and returns the milliseconds of each. A conflict takes NaN."""
    times = []
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        due = time.perf_counter()
        end = due + seconds
        while (due := due + random.expovariate(rate)) < end and time.perf_counter() < end:
            time.sleep(max(0, due - time.perf_counter()))
            request, began = messages(kind), time.perf_counter()
            try:
                for message in request:
                    connection.execute(message)
                times.append(1000 * (time.perf_counter() - began))
            except psycopg.errors.SerializationFailure:
                times.append(float("nan"))
    return times


def ticks() -> np.ndarray:
    """All ticks of the machine's cores so far, and the stolen ones."""
    counts = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    return np.array([sum(counts), counts[7]])


def measure(cluster: Cluster, load: str, options: argparse.Namespace, seconds: float) -> str:
    clients = [(node.url, kind, options.reads) for kind in ("lookup", "panel") for node in cluster.nodes]
    if load != "none":
        clients += [(cluster.nodes[nth % 3].url, load, options.rate / WRITERS) for nth in range(WRITERS)]
    before = ticks()
    with multiprocessing.Pool(len(clients)) as pool:
        results = pool.starmap(send, [(*client, seconds) for client in clients], chunksize=1)
    total, stolen = ticks() - before
    line = f"{load:10} steal {100 * stolen / total:4.1f}%"
    for kind in dict.fromkeys(client[1] for client in clients):
        times = np.concatenate([it for client, it in zip(clients, results) if client[1] == kind])
        median, tail = np.nanpercentile(times, [50, 99])
        line += f" | {kind} {len(times) / seconds:4.0f}/s p50 {median:5.2f} p99 {tail:6.2f} ms"
        line += f", {conflicts} conflicts" if (conflicts := np.isnan(times).sum()) else ""
    return line


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("loads", nargs="*", default=["none", "plain", "blind", "transfers"])
    parser.add_argument("--rate", type=float, default=200, help="commits a second")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--slow-fsyncs", action="store_true", help="add 10 ms to each fsync of a log")
    parser.add_argument("--reads", type=float, default=150, help="queries a second, of each kind at each node")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ports.claim() as port:
        cluster = Cluster(Path(folder), port, 3, threads=2, memory="3GiB")
        try:
            fsyncs = Fsyncs(folder)
            cluster.start(env=fsyncs.env if options.slow_fsyncs else None)
            for statement in SETUP:
                cluster.sql(statement)
            for load in options.loads:
                measure(cluster, load, options, 1)
            with fsyncs.slowing("*.raftlog", "fsync") if options.slow_fsyncs else contextlib.nullcontext():
                for load in options.loads * options.repeats:
                    print(measure(cluster, load, options, options.seconds), flush=True)
            assert cluster.value("SELECT sum(amount) FROM accounts") == 0
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
