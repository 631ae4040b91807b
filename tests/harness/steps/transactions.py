"""Small tables and steps that the tests of transactions share."""

import contextlib
import threading
from concurrent.futures import Future, wait

import psycopg

from harness import PATIENCE
from harness.conversation import assert_goes_as_with

ROWS = [(1, 10), (2, 20), (3, 30)]
KINDS = {
    "keyed": "(k int PRIMARY KEY, v int)",
    "keyless": "(k int, v int)",
    "series": "(k int, v int, time timestamptz DEFAULT '2026-03-01Z', PRIMARY KEY (time, k))",
}
#: A plain write to such a table is blind: it replaces the row, and waits for no lock.
REPLACING = f"{KINDS['series']} WITH (shards = 2, time_window = '1 day')"
FILL = "INSERT INTO t (k, v) VALUES (1, 10), (2, 20), (3, 30)"
LOOK = "SELECT k, v FROM t ORDER BY k, v"


def rows(node):
    return node.sql("SELECT k, v FROM t ORDER BY k")


def put(*values):
    return f"INSERT INTO t (k, v) VALUES {', '.join(map(str, values))}"


def goes_as_with(postgres, node, kind, steps):
    node.sql("DROP TABLE IF EXISTS t, u CASCADE")
    tables = f"CREATE TABLE t {KINDS[kind]} | CREATE TABLE u {KINDS[kind]} | {FILL} | INSERT INTO u TABLE t"
    end = f"{LOOK} | SELECT k, v FROM u ORDER BY k, v | DROP TABLE t, u CASCADE"
    assert_goes_as_with(postgres, node, f"{tables} | {steps} | {end}")


def outcome(connection, statement):
    """Its tag, or its SQLSTATE."""
    try:
        cursor = connection.execute(statement)
        while cursor.nextset():
            pass
        return cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def in_background(connection, statement):
    """The future `outcome`. The thread holds up no test that fails while the statement waits."""
    future = Future()
    threading.Thread(target=lambda: future.set_result(outcome(connection, statement)), daemon=True).start()
    return future


@contextlib.contextmanager
def waiting(connection, statement, then, seconds=0.5):
    """The statement must not end before the `with` block begins, and its outcome afterwards must be `then`."""
    future = in_background(connection, statement)
    assert not wait([future], seconds).done, f"it has not waited, and gave {future.result()}"
    yield
    assert future.result(PATIENCE) == then


def spoil(connection, other):
    """Has the connection's open transaction update a row that another then replaces, so that it cannot commit."""
    connection.execute("UPDATE spoilt SET v = v + 1")
    other.sql("INSERT INTO spoilt VALUES (1, -1)")


SPOILT = f"CREATE TABLE spoilt {REPLACING}; INSERT INTO spoilt VALUES (1, 0)"
