"""What others do while a long commit is being saved."""

import contextlib
import os
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import wait_until
from harness.relays import Relays

OLD = 110_000
READINGS = "(time timestamptz DEFAULT '2026-03-01Z', k int, v int, PRIMARY KEY (time, k))"
# It is saved between the new rows of `t` and the deletion of its old ones.
DELAY = f"DELETE FROM u; INSERT INTO u SELECT generate_series(1, {OLD})"


@pytest.fixture
def both(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u, pins, marks")
    shared_cluster.sql(f"CREATE TABLE t {READINGS} WITH (shards = 2)")
    shared_cluster.sql("CREATE TABLE u (k int PRIMARY KEY); CREATE TABLE pins (k int PRIMARY KEY); CREATE TABLE marks (k int)")
    shared_cluster.sql(f"INSERT INTO t (k, v) SELECT generate_series(1, {OLD}), 0; INSERT INTO u VALUES (0)")
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(node.connect())) for node in shared_cluster.nodes[:2]]
    shared_cluster.sql("DROP TABLE t, u, pins, marks")


def await_new_row(connection, commit):
    while connection.execute("SELECT v FROM t WHERE k = 5").fetchall() != [(1,)] and not commit.done():
        pass


@pytest.mark.parametrize("rule", ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (time, k) DO UPDATE SET v = excluded.v"])
def test_a_large_reload_undoes_no_correction_of_a_new_row(both, shared_cluster, rule):
    one, second = both
    one.execute(f"BEGIN; DELETE FROM t; INSERT INTO t SELECT '2026-03-01Z', generate_series(1, 1000), 1 {rule}; {DELAY}")
    with ThreadPoolExecutor(1) as thread:
        commit = thread.submit(one.execute, "COMMIT")
        # One that holds a table is not held back.
        second.execute("BEGIN; DELETE FROM pins")
        await_new_row(second, commit)
        second.execute("INSERT INTO t (k, v) VALUES (5, 7); COMMIT")
        with contextlib.suppress(errors.StatementCompletionUnknown):
            commit.result()
    assert shared_cluster.sql("SELECT count(*), max(v) FROM t WHERE v > 0") == [(1000, 7)]
    shared_cluster.verify()


def cancel(connection):
    connection.cancel()


def hang_up(connection):
    with socket.socket(fileno=os.dup(connection.fileno())) as its:
        its.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("leave", [cancel, hang_up])
def test_a_serializable_commit_keeps_its_turn_while_it_goes_on_without_its_client(both, shared_cluster, leave):
    purger, pinner = both
    purger.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM t; INSERT INTO marks VALUES (1); {DELAY}; TABLE pins")
    pinner.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO pins VALUES (1); SELECT count(*) FROM t")
    with ThreadPoolExecutor(1) as thread, shared_cluster.connect() as watcher:
        commit = thread.submit(purger.execute, "COMMIT")
        while not watcher.execute("TABLE marks").fetchall() and not commit.done():
            pass
        leave(purger)
        with pytest.raises(errors.SerializationFailure):
            pinner.execute("COMMIT")
    wait_until(lambda: shared_cluster.value("SELECT count(*) FROM t") == 0, "the purge is saved")


def test_a_serializable_commit_that_holds_a_table_still_waits_for_a_slow_one(unstarted):
    cluster, logs = unstarted(), [f"log{it}" for it in range(30)]
    with Relays(cluster) as relays, contextlib.ExitStack() as stack:
        for table in "days", "nights", *logs:
            cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS on_call")
        slow, quick, watcher = (stack.enter_context(contextlib.closing(node.connect())) for node in cluster.nodes)
        for connection, own, more in (slow, "days", logs), (quick, "nights", []):
            connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE;" + "".join(f"INSERT INTO {it} VALUES (0);" for it in more))
            connection.execute(f"UPDATE {own} SET on_call = 0; SELECT * FROM days, nights")
        # The logs are saved first, and each takes at least this long.
        relays.delays = {(1, 2): 0.1, (1, 3): 0.1}
        with ThreadPoolExecutor(1) as thread:
            commit = thread.submit(slow.execute, "COMMIT")
            wait_until(lambda: watcher.execute("TABLE log0").rowcount == 2, "the commit has passed its checks")
            with pytest.raises(errors.SerializationFailure):
                quick.execute("COMMIT")
            commit.result()
