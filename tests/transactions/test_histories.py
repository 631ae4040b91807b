"""Clients append to lists in several tables and partitions, and their history has no anomaly that its level forbids."""

import itertools
import time

import psycopg
import pytest

from harness import eventually, workloads
from harness.histories import LEVELS, Append, Read, RollBackTo, Transaction, anomalies
from harness.workloads import SMALL_BUFFER, Clients

CLIENTS, KEYS, BUSY_KEYS = 5, 600, 8
#: A key's table is its remainder by two.
TABLES = {
    "lists (k int PRIMARY KEY, list text)": "WITH (shards = 2)",
    "dated_lists (k int, list text, time timestamptz, PRIMARY KEY (time, k))": "WITH (shards = 2, time_window = '1 day')",
}
FILL = f"""INSERT INTO lists SELECT k, '' FROM generate_series(0, {KEYS - 1}, 2) k;
    INSERT INTO dated_lists SELECT k, '', timestamptz '2026-03-01Z' + k % 3 * interval '1 day'
    FROM generate_series(1, {KEYS - 1}, 2) k"""
ALL = "(SELECT k, list FROM lists UNION ALL SELECT k, list FROM dated_lists) AS both_tables"


def lists_of(rows):
    rows = list(rows)
    lists = {k: [int(element) for element in text.split()] for k, text in rows}
    assert len(lists) == len(rows), f"a key comes twice: {rows}"
    return lists


class Appender:
    def __init__(self, server, has_options=True):
        self.history, self._elements = [], itertools.count()
        with server.connect() as connection:
            for table, options in TABLES.items():
                connection.execute(f"CREATE TABLE {table} {options if has_options else ''}")
            connection.execute(FILL)

    def keys(self, draw, count):
        """A few keys are busy at a time, so that transactions meet, and lists stay short."""
        return [(len(self.history) // 25 + it) % KEYS for it in draw.sample(range(BUSY_KEYS), count)]

    def append(self, transaction, keys):
        """One statement, for those of the keys that are in the first one's table."""
        element, keys = next(self._elements), [key for key in keys if key % 2 == keys[0] % 2]
        transaction.steps += [Append(key, element) for key in keys]
        table = ["lists", "dated_lists"][keys[0] % 2]
        return f"UPDATE {table} SET list = list || ' {element}' WHERE k IN ({', '.join(map(str, keys))})"

    def read(self, connection, transaction, keys):
        table = ALL if len(keys) > 1 else ["lists", "dated_lists"][keys[0] % 2]
        lists = lists_of(connection.execute(f"SELECT k, list FROM {table} WHERE k IN ({', '.join(map(str, keys))})"))
        assert lists.keys() == set(keys)
        transaction.steps.append(Read(lists))

    def block(self, connection, transaction, draw):
        connection.execute("BEGIN")
        savepoint = None
        for step in draw.choices(["read", "append", "savepoint"], [5, 4, 2], k=draw.randint(2, 6)):
            keys = self.keys(draw, draw.choice([1, 1, 3]))
            if step == "read":
                self.read(connection, transaction, keys)
            elif step == "append":
                connection.execute(self.append(transaction, keys))
            elif savepoint is None:
                connection.execute("SAVEPOINT s")
                savepoint = len(transaction.appends())
            else:
                connection.execute("ROLLBACK TO s")
                transaction.steps.append(RollBackTo(savepoint))

    def step(self, connection, draw):
        transaction = Transaction(outcome="aborted", began=time.monotonic())
        self.history.append(transaction)
        form = draw.choices(["block", "rollback", "statement", "message", "query"], [8, 2, 1, 1, 2])[0]
        if form in ("statement", "message"):
            end = "; ".join(self.append(transaction, self.keys(draw, 3)) for _ in range(1 + (form == "message")))
        elif form == "query":
            self.read(connection, transaction, self.keys(draw, BUSY_KEYS))
            end = ""
        else:
            self.block(connection, transaction, draw)
            end = "COMMIT"
        if form == "rollback":
            connection.execute("ROLLBACK")
            return False
        try:
            connection.execute(end)
        except psycopg.Error as error:
            transaction.outcome = "unknown" if workloads.is_unknown(error) else "aborted"
            raise
        transaction.outcome, transaction.ended = "committed", time.monotonic()
        return bool(transaction.appends())

    def clients(self, servers, level, allowed=workloads.is_conflict, setup=""):
        setup = f"SET default_transaction_isolation = '{level}'; {setup}"
        return Clients(servers, [self.step] * CLIENTS, allowed, setup)

    def anomalies(self, server, level):
        def read_all():
            with server.connect() as connection:
                return lists_of(connection.execute(f"SELECT k, list FROM {ALL}"))

        return anomalies(self.history, eventually(read_all), level)


@pytest.mark.parametrize("level", LEVELS)
def test_postgres_passes_at_each_level_and_fails_at_the_next(postgres, level):
    """So the clients provoke the anomalies, and the checker raises no false alarm."""
    appender, stricter = Appender(postgres, has_options=False), LEVELS[LEVELS.index(level) + 1 :]
    try:
        for _ in range(30):
            with appender.clients([postgres], level, setup="SET deadlock_timeout = '10ms'") as clients:
                clients.advance(40)
            assert not appender.anomalies(postgres, level)
            if not stricter or appender.anomalies(postgres, stricter[0]):
                return
        pytest.fail(f"the clients have provoked nothing that {stricter[0]} forbids")
    finally:
        with postgres.connect() as connection:
            connection.execute("DROP TABLE lists, dated_lists")


@pytest.mark.parametrize("setup", ["", SMALL_BUFFER], ids=["buffered", "staged"])
@pytest.mark.parametrize("level", LEVELS)
def test_a_history_has_no_anomaly(cluster, level, setup):
    appender = Appender(cluster)
    with appender.clients(cluster.nodes, level, setup=setup) as clients:
        clients.advance(20)
    assert not appender.anomalies(cluster, level)[:3]
    cluster.verify()


@pytest.mark.parametrize("fault", [workloads.killed, workloads.paused])
@pytest.mark.parametrize("level", LEVELS)
def test_nor_has_it_while_nodes_fail(cluster, level, fault):
    appender = Appender(cluster)
    with appender.clients(cluster.nodes, level, workloads.is_conflict_or_fault) as clients:
        workloads.strike_leader_and_follower(cluster, clients, fault)
    assert not appender.anomalies(cluster, level)[:3]
    cluster.verify()
