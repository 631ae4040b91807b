"""Trefoil's side: a run of `trefoil bench`, and the queries again on a table at rest."""

import contextlib
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa

from harness import Cluster, ports, trefoil
from harness.cluster import processes

NODES = 6
#: As many as one dashboard has panels.
AT_ONCE = 6


class Trefoil:
    """A new cluster, with default settings but one: no partition is sealed, so that queries pay for
    their fences after the writes have stopped as they did before."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.failed = {}

    @classmethod
    @contextlib.contextmanager
    def up(cls, dir):
        with ports.claim() as base_port:
            cluster = Cluster(dir, base_port, NODES)
            cluster.options = {"seal_after": "1day"}
            try:
                yield cls(cluster.start())
            finally:
                cluster.close()
                shutil.rmtree(dir)

    def cpu_seconds(self):
        """That of the nodes and their workers, living or not."""
        nodes = {node.pid for node in self.cluster.nodes}
        while True:
            ended = sum(map(_seconds_of_ended_children, nodes))
            workers = [pid for pid, parent in processes(with_ended=True) if parent in nodes]
            # A worker may end meanwhile.
            with contextlib.suppress(OSError):
                # Linux's clock for the CPU time of another process.
                living = sum(time.clock_gettime(~pid << 3 | 2) for pid in [*nodes, *workers])
                if ended == sum(map(_seconds_of_ended_children, nodes)):
                    return living + ended

    def bench(self, **options):
        """The report of a run. It fails if an answer was wrong."""
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        done = trefoil("bench", "--url", self.cluster.url, "--json", *flags, timeout=None)
        return json.loads(done.stdout)

    def bytes(self):
        """The files of each layout's replicas."""
        query = "SELECT layout, sum(bytes)::bigint FROM system.replicas GROUP BY 1 ORDER BY 1"
        return dict(self.cluster.sql(query))

    def ask(self, queries, wanted=(), is_new=False, **settings):
        """The nodes' CPU time for these queries, and the answers to those that are wanted.

        They are sent as plain text, a few at a time, each to its client's node. Any errors go to `failed`.
        If each `is_new`, a comment makes it a text that its node has no plan for.
        """
        with contextlib.ExitStack() as stack:
            lanes = [[] for _ in range(AT_ONCE)]
            for connections in lanes:
                for node in self.cluster.nodes:
                    connections.append(stack.enter_context(node.connect(prepare_threshold=None)))
                    for name, value in settings.items():
                        connections[-1].execute(f"SET trefoil.{name} = {value}")
            waiting, answered = iter(queries), {}

            def work(connections):
                for query in waiting:
                    connection = connections[query.client % len(connections)]
                    cursor = connection.cursor(row_factory=psycopg.rows.tuple_row)
                    try:
                        cursor.execute(query.sql.replace(" ", f" /* {query.number} */ ", 1) if is_new else query.sql)
                    except psycopg.Error as error:
                        self.failed[query] = f"{error}: {query.sql}"
                        continue
                    if query in wanted:
                        answered[query] = cursor

            began = self.cpu_seconds()
            with ThreadPoolExecutor(AT_ONCE) as threads:
                list(threads.map(work, lanes))
            used = self.cpu_seconds() - began
            return used, {query: _table(cursor) for query, cursor in answered.items()}


def _seconds_of_ended_children(pid):
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[13:15]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def _table(cursor):
    columns = [pa.array(column) for column in zip(*cursor.fetchall())]
    return pa.table(columns, names=[str(at) for at in range(len(columns))])
