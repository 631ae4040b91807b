"""Records writes and queries by every protocol, over TLS, while nodes fail, and checks the record.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m under_faults.protocols --seed 1 --seconds 300 --dir DIR

The fault test sends single statements by the PostgreSQL protocol, without TLS. This adds batches of inserts,
Flight SQL, line protocol and SQL by HTTP, and kills worker processes as well as nodes. protocols/history.py
says what is written and what is checked. `--plant` makes the clients lie, to show that the check can fail.
"""

import collections
import itertools
import json
import logging
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import psycopg

from harness import Cluster, fault_runs, ports, readings, wait_until
from protocols import faults, history
from protocols.clients import BROKEN, PROTOCOLS, UNSENT, Failure, Postgres
from protocols.history import SEQUENCE, SITES, TABLE, Read, Write

LAYOUTS = ["by_time", "by_site", "by_line"]
CREATE = f"""
    CREATE TABLE {TABLE} (
      time timestamptz, site text, number bigint, line bigint, value double precision,
      PRIMARY KEY (time, site, number, line)
    ) WITH (
      layouts = 'by_time (time, site), by_site (site, time), by_line (line, time)',
      shard_by = 'site', shards = 4, time_window = '1 hour', retention = '90 days'
    )"""
#: Each gives rows of a stamp, a write's number, a count and a sum. The join runs only in workers.
QUERIES = {
    "totals": "SELECT {stamp}, number, count(*), sum(value) FROM {table} WHERE {where} GROUP BY number",
    "rows": "SELECT {stamp}, number, 1 AS one, value FROM {table} WHERE {where}",
    "join": "WITH r AS (SELECT * FROM {table} WHERE {where}) SELECT {stamp}, a.number, count(*), sum(b.value)"
    " FROM r a JOIN r b ON a.number = b.number AND a.line = b.line GROUP BY a.number",
}
WAYS = [(protocol, way) for protocol in PROTOCOLS for way in protocol.WAYS]

QUERY_ERRORS = {"57P03", "53000", UNSENT, BROKEN}
REFUSED, UNKNOWN = {"57P03", "53000", "53100", UNSENT}, {"40003", BROKEN}
NULL_KEY = "23502"

READERS = 4
#: A run in which any way of writing or reading succeeded less often than this has shown nothing.
LEAST_SUCCESSES = 20
PLANTS = ["unsent-write", "false-refusal", "stale-read", "ignored-pin"]
now = time.monotonic


def time_of(number):
    """A second for each write, so that windows are opened and sealed during a run."""
    return readings.at(number) - timedelta(days=30)


class Run:
    def __init__(self, urls, record, plant):
        self.urls, self.record, self.plant = urls, record, plant
        self.lock, self.over = threading.Lock(), threading.Event()
        self.numbers, self.newest = itertools.count(), 0
        self.writes, self.reads = {}, []
        self.counts, self.violations = collections.Counter(), collections.Counter()
        #: For each error of `faults.TRASHING`, the time until which it was to be expected.
        self.trashed_until = {}

    def trash_errors(self, since):
        return {code for code, until in list(self.trashed_until.items()) if until > since}

    def note(self, what, **details):
        with self.lock:
            self.counts[what] += 1
            self.record.write(json.dumps({"at": time.time(), "what": what, **details}, default=str) + "\n")

    def violation(self, what, evidence):
        self.violations[what] += 1
        self.note(f"VIOLATION {what}", evidence=evidence)
        if self.violations[what] <= 5:
            print("VIOLATION", what, str(evidence)[:2000], flush=True)


class Client:
    """One thread's connections, to any node by any protocol."""

    def __init__(self, run, seed):
        self.run, self.rng, self.connections = run, random.Random(seed), {}

    def call(self, protocol, node, method, *arguments):
        try:
            if (protocol, node) not in self.connections:
                self.connections[protocol, node] = protocol(self.run.urls[node])
            return getattr(self.connections[protocol, node], method)(*arguments)
        except Failure as failure:
            # A connection is kept after any other error, since it must then still be in step.
            if failure.code == BROKEN:
                self.connections.pop((protocol, node)).close()
            time.sleep(0.02)
            raise

    def close(self):
        for connection in self.connections.values():
            connection.close()

    def any_node(self):
        return self.rng.randrange(len(self.run.urls))

    def lies(self, plant):
        return self.run.plant == plant and self.rng.random() < 0.05

    def write(self, protocol, way):
        run, node, name = self.run, self.any_node(), f"{protocol.__name__} {way}"
        number = run.newest = next(run.numbers)
        rows = [(time_of(number), f"s{row % SITES}", number, row, float(value)) for row, value in SEQUENCE]
        acceptable = len(rows)
        if is_bad := self.rng.random() < 0.1:
            place = self.rng.randrange(len(rows))
            spoiled = (rows[place][0], None, *rows[place][2:])
            if way == "lines":
                # All the good lines must be saved. The client fails unless just this one is named.
                rows.insert(place, spoiled)
                is_bad = False
            else:
                rows[place] = spoiled
                acceptable = 0

        began, outcome, done, message = now(), "saved", len(SEQUENCE), None
        try:
            if is_bad or not self.lies("unsent-write"):
                self.call(protocol, node, way, TABLE, rows, self.rng)
            if self.lies("false-refusal"):
                raise Failure("57P03", "planted")
        except Failure as failure:
            outcome, done, message = failure.code, 0, str(failure)
        refused = REFUSED | run.trash_errors(began)
        possible = done if outcome in refused | {NULL_KEY} else acceptable
        write = Write(number, name, node + 1, began, now(), outcome, done, possible, way != "lines")
        run.writes[number] = write
        run.note(f"write {name}: {outcome}", **write._asdict(), message=message)
        if done > acceptable or (outcome == NULL_KEY and is_bad and done != acceptable):
            run.violation("BadInputMishandled", (write, acceptable, message))
        if outcome not in refused | UNKNOWN | {"saved"} and not (is_bad and outcome == NULL_KEY):
            run.violation("UndocumentedError", (write, message))
        return write

    def read(self, first, end, pinned_to=None, layout=None):
        """Asks any node, in any way, what it has of these writes. Returns nothing if it fails."""
        run, rng = self.run, self.rng
        protocol, node, shape = rng.choice(PROTOCOLS), self.any_node(), rng.choice(["totals", *QUERIES])
        settings = {"trefoil.layout": layout or rng.choice(["auto"] * 3 + LAYOUTS)}
        settings["trefoil.distribute"] = rng.choice(["auto", "auto", "on"])
        if pinned_to and not self.lies("ignored-pin"):
            settings["trefoil.snapshot"] = pinned_to.stamp
        if not pinned_to and self.lies("stale-read"):
            settings["trefoil.max_staleness"] = "5s"
        # A query that asks for its stamp is planned anew each time, so not all of them do.
        stamp = "0 AS stamp" if pinned_to or rng.random() < 0.3 else "trefoil_snapshot()"
        where = f"time >= '{time_of(first)}' AND time < '{time_of(end)}'"
        sql = QUERIES[shape].format(stamp=stamp, table=TABLE, where=where)
        how = (protocol.__name__, node + 1, shape, settings)
        what, began = f"{'pinned' if pinned_to else 'fresh'} read {protocol.__name__}", now()
        try:
            rows = self.call(protocol, node, "query", sql, settings)
        except Failure as failure:
            run.note(f"{what}: {failure.code}", how=how, began=began, message=str(failure))
            if failure.code == "72000" and pinned_to and pinned_to.since < faults.LAPSES.end_snapshots_before:
                return None
            if failure.code not in QUERY_ERRORS | (set() if pinned_to else run.trash_errors(began)):
                run.violation("UndocumentedError", (how, failure.code, str(failure)))
            return None
        ended, seen = now(), {}
        # While windows are expired, only a snapshot from before must still have their rows.
        if not pinned_to and faults.TRASHING[faults.expire_and_restore] in run.trash_errors(began):
            return None
        for _, number, count, total in rows:
            earlier = seen.get(number, (0, 0))
            seen[number] = (earlier[0] + count, earlier[1] + int(total))
        stamps = {pinned_to.stamp} if pinned_to else {row[0] for row in rows} - {0}
        if len(stamps) > 1:
            run.violation("WrongStamp", (how, began, stamps))
        since = pinned_to.since if pinned_to else began
        read = Read(how, began, ended, since, not pinned_to, min(stamps, default=None), first, end, seen)
        run.reads.append(read)
        run.note(f"{what}: answered", **read._asdict())
        return read

    def keep_writing(self, protocol, way):
        while not self.run.over.wait(0.02):
            write = self.write(protocol, way)
            if write.done and self.rng.random() < 0.5:
                self.read(max(write.number - 8, 0), write.number + 8)

    def keep_reading(self):
        """Reads the newest writes, now and then so many that the answer is streamed, and earlier snapshots again."""
        while not self.run.over.wait(0.02):
            recent = self.run.reads[-self.rng.choice([10, 100, 5000]) :]
            pinnable = [read for read in recent if read.stamp and now() - read.since < 500]
            if pinnable and self.rng.random() < 0.4:
                earlier = self.rng.choice(pinnable)
                self.read(earlier.first, earlier.end, pinned_to=earlier)
            else:
                [back] = self.rng.choices([20, 600], [30, 1])
                self.read(max(self.run.newest - back, 0), self.run.newest + 20)


def keep_breaking(run, cluster, rng, seconds):
    """Goes on until the time is up and every fault has come once."""
    until = now() + seconds
    threading.Thread(target=faults.LAPSES.watch, args=(cluster.url, run.over), daemon=True).start()
    rounds = (fault for _ in itertools.count() for fault in rng.sample(faults.FAULTS, len(faults.FAULTS)))
    for count, fault in enumerate(rounds):
        if count >= len(faults.FAULTS) and now() > until:
            return
        time.sleep(rng.choice([0, rng.uniform(1, 6), rng.uniform(1, 6)]))
        assert cluster.running() == cluster.nodes, f"a node has died: only {cluster.running()} run"
        run.note(f"fault {fault.__name__}")
        if error := faults.TRASHING.get(fault):
            run.trashed_until[error] = float("inf")
        fault(cluster, rng)
        if error:
            run.trashed_until[error] = now()


def play(run, admin_url, seed, meanwhile):
    rng = random.Random(seed)
    with psycopg.connect(admin_url, autocommit=True) as admin:
        admin.execute(CREATE)
    *clients, auditor = [Client(run, rng.random()) for _ in range(len(WAYS) + READERS + 1)]
    with ThreadPoolExecutor(len(clients)) as pool:
        tasks = [pool.submit(client.keep_writing, *way) for client, way in zip(clients, WAYS)]
        tasks += [pool.submit(client.keep_reading) for client in clients[len(WAYS) :]]
        try:
            meanwhile(rng)
            faults.wait_until_ready(admin_url)
        except (TimeoutError, AssertionError, psycopg.Error) as error:
            run.violation("NoRecovery", repr(error))
        finally:
            run.over.set()
        for task in tasks:
            task.result()

    try:
        for layout, first in itertools.product(LAYOUTS, range(0, len(run.writes), 2000)):
            wait_until(lambda: auditor.read(first, first + 2000, layout=layout), f"{layout} answers")
        verify = f"SELECT outcome FROM trefoil_verify('{TABLE}')"
        with psycopg.connect(admin_url, autocommit=True) as admin:
            if (outcomes := set(admin.execute(verify).fetchall())) != {("ok",)}:
                run.violation("DigestsDiffer", outcomes)
    except (TimeoutError, psycopg.Error) as error:
        run.violation("NoRecovery", repr(error))
    for client in [*clients, auditor]:
        client.close()

    for violation in history.check(run.writes, run.reads):
        run.violation(*violation)
    successes = [f"write {protocol.__name__} {way}: saved" for protocol, way in WAYS]
    successes += [f"{kind} read {it.__name__}: answered" for it in PROTOCOLS for kind in ["fresh", "pinned"]]
    if rare := [what for what in successes if run.counts[what] < LEAST_SUCCESSES]:
        run.violation("Vacuous", rare)


def play_on_own_cluster(options, record, base_port):
    settings = {"buffer": "256KiB", "log_tail": "256KiB", "grace": "5s", "seal_after": "5s"}
    cluster = Cluster(options.dir, base_port, options.nodes, secure=True, **settings)
    try:
        cluster.start()
        cluster.sql("CREATE USER gateway PASSWORD 'secret' IN ROLE writer")
        cluster.sql(readings.create())
        readings.copy(cluster, readings.grid(1))
        urls = [psycopg.conninfo.make_conninfo(node.url, user="gateway", password="secret") for node in cluster.nodes]
        run = Run(urls, record, options.plant)
        calm = lambda _: time.sleep(options.seconds)
        storm = lambda rng: keep_breaking(run, cluster, rng, options.seconds)
        play(run, cluster.url, options.seed, calm if options.plant else storm)
    finally:
        cluster.close()
    for name, log in cluster.logs().items():
        if "panicked at" in log:
            run.violation("NodeDied", name)
    return run


def main():
    parser = fault_runs.parser(__doc__)
    parser.add_argument("--url", help="the nodes of a cluster that someone else breaks, with commas between")
    parser.add_argument("--plant", choices=PLANTS, help="have the clients lie in this way, and inject no fault")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    # psycopg warns of every pipeline that an error cuts short.
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    # ADBC closes a cursor a second time if the first failed, and then complains of that.
    sys.unraisablehook = lambda it: "Underflow in closing" in str(it.exc_value) or sys.__unraisablehook__(it)
    with open(options.dir / "record.jsonl", "w") as record, ports.claim() as base_port:
        if options.url:
            run = Run(options.url.split(","), record, options.plant)
            play(run, run.urls[0], options.seed, lambda _: time.sleep(options.seconds))
        else:
            run = play_on_own_cluster(options, record, base_port)
    return fault_runs.report(run.counts, bool(run.violations))


if __name__ == "__main__":
    sys.exit(main())
