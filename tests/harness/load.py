"""Writers that keep writing through faults, and remember what they were told.

Each batch has keys of its own, all in one partition, and is sent once. So afterwards each must be
whole if it was acknowledged, absent if it was refused, and one or the other if nobody knows.
"""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg

from . import readings
from .waiting import PATIENCE, is_passing, wait_until

REFUSED = {"57P03", "53000"}
SENSORS = 20
SITES = 16


class Load:
    """While the `with` block runs, two connections to each of `nodes` write to `readings`."""

    def __init__(self, nodes):
        self._writers = [Writer(node, number) for number, node in enumerate(2 * list(nodes))]
        self._stop = Event()

    def __enter__(self):
        self._threads = ThreadPoolExecutor(len(self._writers))
        self._running = [self._threads.submit(w.run, self._stop) for w in self._writers]
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._threads.shutdown(wait=False)
        for writer in self._running:
            writer.result(PATIENCE)

    def advance(self, through=None, batches=2 * SITES):
        """Waits until each writer, or each on the nodes `through`, has saved this many more.

        A writer takes the sites in turn and stays on one until it succeeds, so by default this
        shows that every partition takes writes.
        """
        writers = [w for w in self._writers if through is None or w.node in through]
        goals = [(writer, len(writer.saved) + batches) for writer in writers]

        def has_advanced():
            for writer in self._running:
                assert not writer.done(), writer.result()
            return all(len(writer.saved) >= goal for writer, goal in goals)

        wait_until(has_advanced, f"{batches} more batches are saved by each writer")

    def failures(self):
        """How many batches were refused, or got no answer."""
        return sum(writer.failures for writer in self._writers)

    def check(self, through, **settings):
        """Reads the table, and holds it against what the writers were told before the read."""
        saved = [batch for writer in self._writers for batch in list(writer.saved)]
        refused = [batch for writer in self._writers for batch in list(writer.refused)]
        found = defaultdict(list)
        for row in readings.read(through, **settings):
            found[row.time].append(row)

        sent = {rows[0].time: rows for writer in self._writers for rows in list(writer.sent)}
        assert [time for time in saved if time not in found] == [], "saved writes are lost"
        assert [time for time in refused if time in found] == [], "refused writes are visible"
        for time, rows in found.items():
            assert rows == sent.get(time), "a write is torn, changed or invented"


class Writer:
    """One connection's batches. A batch is known by its time, which no other batch has."""

    def __init__(self, node, number):
        self.node = node
        self.number = number
        self.sent, self.saved, self.refused = [], [], []
        self.failures = 0

    def run(self, stop):
        while not stop.is_set():
            try:
                with self.node.connect() as connection:
                    while not stop.is_set():
                        self._send(connection)
            except psycopg.Error as error:
                if not is_passing(error):
                    raise
                stop.wait(0.05)

    def _send(self, connection):
        second = len(self.sent) + self.number / 1000
        turbine = 2 * (len(self.saved) % SITES)
        rows = [readings.row(second, turbine, sensor, second + sensor) for sensor in range(SENSORS)]
        self.sent.append(rows)
        try:
            connection.execute(*readings.insert_statement(rows))
        except psycopg.Error as error:
            self.failures += 1
            if error.sqlstate in REFUSED:
                self.refused.append(rows[0].time)
            raise
        self.saved.append(rows[0].time)
