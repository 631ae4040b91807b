"""Sites that write numbered batches, and panels that check them, spread over all the nodes.

A site's batch `n` has the value `n` in each row, and is sent until it is saved. So a panel must see
batches 1 to `n` whole, for an `n` between the last acknowledged before it and the last sent after it.
"""

import random
import threading
import time
import uuid
from collections import Counter, defaultdict
from datetime import datetime, timezone

import psycopg

from harness.waiting import is_passing

SITES = 400
WRITERS, READERS, FLEET_READERS = 16, 32, 2


class Traffic:
    """Runs for as long as its `with` block. `sizes` is the number of rows in each site's batches."""

    def __init__(self, nodes, options, table="readings", sizes=(1,) * SITES):
        self.nodes, self.options, self.table, self.sizes = nodes, options, table, sizes
        self.mine = f"sensor = '{uuid.uuid4().hex}'"
        self.since = datetime.now(timezone.utc)
        self.sent, self.saved, self.unsaved = [0] * SITES, [0] * SITES, {}
        self.waits, self.failures, self.wrong = defaultdict(list), Counter(), []
        self.stop = threading.Event()
        roles = [(self.write, WRITERS, options.batches), (self.read, READERS, options.panels)]
        roles.append((self.read_fleet, FLEET_READERS, options.panels / 100))
        self.threads = [
            threading.Thread(target=self.keep_asking, args=(ask, nth, count, rate), daemon=True)
            for ask, count, rate in roles
            for nth in range(count)
        ]

    def __enter__(self):
        self.began = time.monotonic()
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *failure):
        self.seconds = time.monotonic() - self.began
        self.stop.set()
        for thread in self.threads:
            thread.join(30)
        assert not self.wrong, self.wrong[:5]

    def keep_asking(self, ask, nth, count, rate):
        """One of `count` threads. A site always talks to the same node, and a panel to any."""
        dice, connections = random.Random(f"{self.options.seed} {ask.__name__} {nth}"), {}
        due, turn = time.monotonic() + dice.random() * count / rate, 0
        while not self.stop.wait(max(0, due - time.monotonic())):
            due, turn = max(due + count / rate, time.monotonic() - 1), turn + 1
            if ask == self.write:
                site = (nth + count * turn) % SITES
                node = self.nodes[site * len(self.nodes) // SITES]
            elif ask == self.read_fleet:
                site, node = None, self.nodes[-1 - nth]
            else:
                site = dice.randrange(SITES)
                node = dice.choice(self.nodes[nth % len(self.nodes) :: count])
            try:
                connections[node] = connections.get(node) or node.connect()
                began = time.monotonic()
                ask(connections[node], site)
                self.waits[ask.__name__].append(time.monotonic() - began)
            except Exception as error:
                connections.pop(node, None)
                if isinstance(error, psycopg.Error) and is_passing(error):
                    self.failures[f"{ask.__name__}: {error.sqlstate}"] += 1
                else:
                    self.wrong.append(f"{node}: {error!r}")
        for connection in connections.values():
            connection.close()

    def write(self, connection, site):
        number = self.sent[site] = self.saved[site] + 1
        at = self.unsaved.setdefault(site, datetime.now(timezone.utc))
        sensor = self.mine.split()[-1]
        rows = (f"('{at}', 'r', 's{site}', 'm', 't{t}', {sensor}, {number})" for t in range(self.sizes[site]))
        connection.execute(f"INSERT INTO {self.table} VALUES {', '.join(rows)}", prepare=False)
        self.saved[site] = number
        del self.unsaved[site]

    def read(self, connection, site):
        least = self.saved[site]
        where = f"site = 's{site}' AND {self.mine} AND time >= '{self.since}'"
        query = f"SELECT count(*), sum(value) FROM {self.table} WHERE {where}"
        self.judge(site, least, *connection.execute(query, prepare=False).fetchone())

    def read_fleet(self, connection, _site=None):
        least = list(self.saved)
        where = f"{self.mine} AND time >= '{self.since}'"
        query = f"SELECT site, count(*), sum(value) FROM {self.table} WHERE {where} GROUP BY site"
        found = {site: figures for site, *figures in connection.execute(query, prepare=False)}
        for site in range(SITES):
            self.judge(site, least[site], *found.get(f"s{site}", (0, 0)))

    def judge(self, site, least, rows, total):
        size = self.sizes[site]
        seen = rows // size
        assert least <= seen <= self.sent[site], (site, least, seen, self.sent[site])
        assert (rows, total or 0) == (size * seen, size * seen * (seen + 1) // 2), (site, rows, total)

    def check(self, node):
        """Once it has stopped: nothing that was acknowledged is missing."""
        query = f"SELECT site, count(*), sum(value) FROM {self.table} WHERE {self.mine} GROUP BY site"
        found = {site: figures for site, *figures in node.sql(query)}
        for site in range(SITES):
            self.judge(site, self.saved[site], *found.get(f"s{site}", (0, 0)))

    def figures(self):
        figures = {"failures": dict(self.failures)}
        for kind, waits in self.waits.items():
            waits = sorted(1000 * wait for wait in waits)
            spread = {"p50_ms": waits[len(waits) // 2], "p99_ms": waits[len(waits) * 99 // 100]}
            figures[kind] = {"per_second": len(waits) / self.seconds, **spread, "max_ms": waits[-1]}
        return figures
