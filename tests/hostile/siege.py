"""Sends statements to a cluster, and watches from outside whether they harm it.

A statement may give any answer or error. It has done harm if a node ends, takes too much memory,
fails a bystander's write or query, or goes on working after the statement has been stopped. Work is
judged by processor time and by the states of threads, so a busy machine does not change the verdict.
"""

import contextlib
import http.client
import os
import signal
import socket
import struct
import threading
import time
from pathlib import Path

import pyarrow.flight

from harness import PATIENCE
from harness.flight import command
from harness.wire import Wire, message, query

MIB = 2**20
#: The flags of `trefoil up`.
OPTIONS = {"threads": 2, "query_memory": 256 * MIB}
#: What a node and its workers may hold beyond what they held at first: the workers' limit, and
#: as much again for what is allocated between two looks and for answers on their way.
MOST_GROWTH = 2 * (256 * MIB * 5 // 4 + 256 * MIB)
#: The processor time that the whole cluster may use, for anything, between a stop and its quiet.
MOST_SECONDS_AFTER = 3
ROWS = 20_000
TICKS = os.sysconf("SC_CLK_TCK")
PAGE = os.sysconf("SC_PAGE_SIZE")

PANEL = "SELECT k, avg(v) FROM r WHERE k IN ('k1', 'k2') GROUP BY 1 ORDER BY 1"
#: This one always needs a worker.
STUDY = "SELECT count(*) FROM r a JOIN r b USING (time, k) WHERE a.k = 'k1' AND b.k = 'k1'"

#: The ways to send a query, and to stop it.
WAYS = [
    "time-out", "cancel", "hang up", "stages", "prepare", "explain", "insert", "copy", "repeated",
    "flight", "http",
]  # fmt: skip


class Harm(AssertionError):
    pass


class Siege:
    """Attacks node 1, and gives each statement `patience` seconds before it is stopped."""

    def __init__(self, cluster, patience):
        self.cluster, self.node, self.patience = cluster, cluster.node(1), patience
        for name, more in {"r": "", "written": "", "notes": "note text,"}.items():
            cluster.sql(f"CREATE TABLE {name} (time timestamptz, k text, v float8, {more} PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")
        cluster.sql(f"""
            INSERT INTO r SELECT now() - (n::text || ' milliseconds')::interval, 'k' || (n % 4)::text, n
            FROM generate_series(1, {ROWS}) AS g(n)""")
        self.expected = {sql: cluster.sql(sql) for sql in (PANEL, STUDY)}
        self.pids = [node.pid for node in cluster.nodes]
        self.first_bytes = [memory(node) for node in cluster.nodes]
        self.most_growth = self.most_seconds_after = 0

    def attack(self, sql, way):
        """Returns the statement's SQLSTATE, "ok" or "stopped". Raises `Harm`."""
        outcome, harms, stopped = [], [], threading.Event()

        def run(work):
            try:
                work()
            except Exception as error:
                harms.append(f"{work.__name__}: {error!r}")

        def statement():
            outcome.append(self.send(sql, way, stopped))

        def bystander():
            self.stand_by(stopped)

        threads = [threading.Thread(target=run, args=[it], daemon=True) for it in (statement, bystander)]
        for thread in threads:
            thread.start()
        try:
            deadline = time.monotonic() + self.patience
            while threads[0].is_alive() and not stopped.is_set() and time.monotonic() < deadline:
                self.check_nodes()
                threads[0].join(0.02)
            # A time-out begins only once the node has the whole statement.
            self.wait_for_quiet(lambda: not threads[0].is_alive())
        finally:
            stopped.set()
        threads[1].join(PATIENCE)
        if harms or threads[1].is_alive():
            raise Harm(harms or "a bystander hangs")
        return outcome[0]

    def wait_for_quiet(self, has_ended):
        before, deadline = self.cpu_seconds(), time.monotonic() + PATIENCE
        while not (has_ended() and self.is_quiet()):
            self.check_nodes()
            after = self.cpu_seconds() - before
            self.most_seconds_after = max(self.most_seconds_after, after)
            if after > MOST_SECONDS_AFTER or time.monotonic() > deadline:
                raise Harm(f"the statement goes on, {after:.1f} CPU-seconds after it was stopped")
            time.sleep(0.02)
        self.check_nodes()

    def check_nodes(self):
        for node, pid, first in zip(self.cluster.nodes, self.pids, self.first_bytes):
            if not node.is_running():
                raise Harm(f"{node} has ended")
            growth = memory(node) - first
            self.most_growth = max(self.most_growth, growth)
            if growth > MOST_GROWTH:
                os.kill(pid, signal.SIGKILL)
                raise Harm(f"{node} has taken {growth // MIB} MiB, and was killed by this test")

    def cpu_seconds(self):
        return sum(cpu_seconds(node) for node in self.cluster.nodes)

    def is_quiet(self):
        """Whether no thread wants a processor at each of several moments."""
        pids = [pid for node in self.cluster.nodes for pid in (node.pid, *node.workers())]
        running = running_threads(pids)
        for _ in range(4):
            time.sleep(0.01 * bool(running))
            running &= running_threads(pids)
        return not running

    def stand_by(self, stopped):
        """Writes and reads through the node that is under attack. Any error is harm."""
        with self.node.connect() as connection:
            while True:
                connection.execute("INSERT INTO written VALUES (now(), 'a', 1)")
                for sql, expected in self.expected.items():
                    assert connection.execute(sql).fetchall() == expected
                if stopped.wait(0.3):
                    return

    def send(self, sql, way, stopped):
        if way == "flight":
            return self.send_by_flight(sql)
        if way == "http":
            return self.send_by_http(sql)
        sql = {
            "explain": f"EXPLAIN ANALYZE {sql}",
            "insert": f"INSERT INTO written SELECT now(), max(x::text), 1 FROM ({sql}) AS hostile(x)",
            "copy": f"COPY ({sql}) TO STDOUT",
        }.get(way, sql)
        with Wire(self.node) as wire:
            settings = f"SET trefoil.distribute = {'on' if way == 'stages' else 'auto'};"
            if way not in ("cancel", "hang up"):
                settings += f"SET statement_timeout = {int(self.patience * 1000)}"
            wire.send(query(settings))
            wire.until(b"Z")
            stop = {"cancel": wire.cancel, "hang up": lambda: wire.socket.shutdown(socket.SHUT_RDWR)}
            timer = threading.Timer(self.patience, stop.get(way, lambda: None))
            timer.start()
            try:
                # The third time, a query may be run by the node itself from a cached plan.
                for _ in range(3 if way == "repeated" else 1):
                    parse = message(b"P", b"\0" + sql.encode() + b"\0\0\0") + message(b"S")
                    wire.send(parse if way == "prepare" else query(sql))
                    if (outcome := last_word(wire)) != "ok":
                        break
                if outcome is None and way != "hang up":
                    raise Harm("the node hung up")
                return "stopped" if outcome in (None, "57014") else outcome
            finally:
                timer.cancel()

    def send_by_flight(self, sql):
        options = pyarrow.flight.FlightCallOptions(timeout=self.patience)
        with pyarrow.flight.connect(f"grpc://127.0.0.1:{self.node.flight_port}") as client:
            try:
                descriptor = pyarrow.flight.FlightDescriptor.for_command(command("StatementQuery", sql))
                for endpoint in client.get_flight_info(descriptor, options).endpoints:
                    for _ in client.do_get(endpoint.ticket, options):
                        pass
                return "ok"
            except (pyarrow.flight.FlightTimedOutError, pyarrow.flight.FlightCancelledError):
                return "stopped"
            except pyarrow.ArrowException:
                return "refused"

    def send_by_http(self, sql):
        connection = http.client.HTTPConnection("127.0.0.1", self.node.http_port, timeout=self.patience)
        deadline = time.monotonic() + self.patience
        with contextlib.closing(connection):
            try:
                connection.request("POST", "/sql", sql.encode())
                with connection.getresponse() as response:
                    while response.read(MIB):
                        if time.monotonic() > deadline:
                            return "stopped"
                    return "ok" if response.status == 200 else "refused"
            except (OSError, http.client.HTTPException):
                return "stopped"


def last_word(wire):
    """Reads an answer and throws it away. Gives "ok", a SQLSTATE, or None if the connection ends."""
    outcome = "ok"
    with contextlib.suppress(ConnectionError):
        while len(header := wire.read(5)) == 5:
            tag, length = struct.unpack("!cI", header)
            body = wire.read(length - 4)
            if tag == b"E":
                outcome = next(it[1:].decode() for it in body.split(b"\0") if it.startswith(b"C"))
            if tag == b"Z":
                return outcome
    return None


def stat(folder):
    """The fields of a process's or a thread's `stat` from its state on, or zeros if it has gone."""
    try:
        return (Path(folder) / "stat").read_text().rpartition(") ")[2].split() or ["0"] * 50
    except OSError:
        return ["0"] * 50


def cpu_seconds(node):
    """Those of a node and of all its workers, living and dead."""
    pids = [node.pid, *node.workers()]
    return sum(int(ticks) for pid in pids for ticks in stat(f"/proc/{pid}")[11:15]) / TICKS


def memory(node):
    """The bytes that a node and its workers hold, apart from the program that they share."""
    total = 0
    for pid in node.pid, *node.workers():
        with contextlib.suppress(OSError):
            _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
            total += (resident - shared) * PAGE
    return total


def running_threads(pids):
    threads = set()
    for pid in pids:
        with contextlib.suppress(OSError):
            threads.update(it for it in Path(f"/proc/{pid}/task").iterdir() if stat(it)[0] == "R")
    return threads
