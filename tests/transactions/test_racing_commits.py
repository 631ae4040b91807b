"""What others write while a transaction holds a table, or during its long commit, is neither undone nor missed."""

import contextlib
import os
import socket
import time
from concurrent.futures import wait

import pytest

from harness import PATIENCE, eventually
from harness.relays import Relays
from harness.steps.transactions import FILL, KINDS, REPLACING, in_background, outcome, put
from harness.workloads import Clients

OLD = 110_000
SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u, inbox, marks")
    with contextlib.closing(shared_cluster.node(1).connect()) as connection:
        yield connection


@pytest.fixture
def second(shared_cluster):
    with contextlib.closing(shared_cluster.node(2).connect()) as connection:
        yield connection


def write_during_commit(one, second, write):
    """The outcome of the commit, and how often `write` was sent meanwhile, with the numbers from 1."""
    commit, count = in_background(one, "COMMIT"), 0
    while not count or not commit.done():
        count += 1
        second.execute(write(count))
    return commit.result(), count


@pytest.mark.parametrize("new_rows", [0, 1000])
@pytest.mark.parametrize("begin", ["{}", "BEGIN; DELETE FROM inbox; {}; COMMIT"], ids=["alone", "in a block"])
def test_a_large_deletion_takes_no_row_that_comes_during_its_commit(one, second, shared_cluster, new_rows, begin):
    one.execute(f"CREATE TABLE t {REPLACING}; CREATE TABLE u (k int PRIMARY KEY); CREATE TABLE inbox AS SELECT 1 AS k")
    one.execute(f"INSERT INTO t SELECT g, 0 FROM generate_series(1, {OLD}) g")
    one.execute(f"BEGIN; DELETE FROM t; INSERT INTO u SELECT generate_series(1, {OLD})")
    one.execute(f"INSERT INTO t SELECT g, 1 FROM generate_series(1, {new_rows}) g")
    end, count = write_during_commit(one, second, lambda n: begin.format(put((-n, 7))))
    left = {"COMMIT": (count + new_rows, count, OLD), "40001": (count + OLD, count, 0)}[end]
    assert shared_cluster.sql("SELECT count(*), count(*) FILTER (WHERE v = 7), (SELECT count(*) FROM u) FROM t") == [left]
    shared_cluster.verify()


@pytest.mark.parametrize("table", [KINDS["keyed"], REPLACING], ids=["keyed", "replacing"])
def test_nor_do_its_own_rows_or_others_beside_it_stop_it(one, second, shared_cluster, table):
    one.execute(f"CREATE TABLE t {table}; ALTER TABLE t ADD note text; CREATE TABLE inbox (k int)")
    one.execute(f"INSERT INTO t (k, v, note) SELECT g, 0, 'old' FROM generate_series(1, {OLD}) g")
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 0; INSERT INTO t SELECT 2 * g, 1 FROM generate_series(1, {OLD}) g")
    one.execute(f"UPDATE t SET v = 2 WHERE k IN (2, 4); DELETE FROM t WHERE k IN (4, 6); {put((4, 3))}")
    end, beside = write_during_commit(one, second, lambda n: f"BEGIN; DELETE FROM inbox; {put((-n, 0))}; COMMIT")
    assert (end, shared_cluster.sql("SELECT count(*), sum(v) FROM t")) == ("COMMIT", [(OLD - 1 + beside, OLD + 2)])
    shared_cluster.verify()


def test_an_update_commits_among_steady_writers_of_its_partition(one, shared_cluster):
    one.execute(f"CREATE TABLE t {KINDS['series']} WITH (shards = 1); {FILL}; CREATE TABLE u AS SELECT 0 AS v")

    def write(connection, draw):
        return bool(connection.execute(put((draw.randrange(10, 1000), 0))))

    with Clients(shared_cluster.nodes, [write] * 6, lambda error: False) as clients:
        clients.advance(3)
        for _ in range(20):
            one.execute("BEGIN; UPDATE t SET v = v + 1 WHERE k = 1; UPDATE u SET v = v + 1; COMMIT")
    assert shared_cluster.sql("SELECT t.v, u.v FROM t, u WHERE k = 1") == [(30, 20)]


@pytest.mark.parametrize("rule", ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (time, k) DO UPDATE SET v = excluded.v"])
def test_a_large_reload_undoes_no_correction_of_a_new_row(one, second, shared_cluster, rule):
    one.execute(f"CREATE TABLE t {REPLACING}; CREATE TABLE u (k int); INSERT INTO t SELECT generate_series(1, {OLD}), 0")
    one.execute(f"BEGIN; DELETE FROM t; INSERT INTO t SELECT generate_series(1, 1000), 1 {rule}")
    one.execute(f"INSERT INTO u SELECT generate_series(1, {OLD})")
    commit = in_background(one, "COMMIT")
    while second.execute("SELECT v FROM t WHERE k = 5").fetchall() != [(1,)] and not commit.done():
        pass
    second.execute(put((5, 7)))
    assert (commit.result(PATIENCE), shared_cluster.sql("SELECT count(*), max(v) FROM t")) == ("COMMIT", [(1000, 7)])
    shared_cluster.verify()


def cancel(connection):
    connection.cancel()


def hang_up(connection):
    with socket.socket(fileno=os.dup(connection.fileno())) as its:
        its.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("delay", [0, 0.03, 0.3])
@pytest.mark.parametrize("leave", [cancel, hang_up])
def test_a_commit_whose_client_leaves_is_whole_or_absent_and_still_serializable(one, second, shared_cluster, leave, delay):
    one.execute(f"CREATE TABLE t {REPLACING}; CREATE TABLE u (k int); CREATE TABLE marks (k int)")
    one.execute(f"INSERT INTO t SELECT generate_series(1, {OLD}), 0")
    one.execute(f"{SERIALIZABLE}; DELETE FROM t; INSERT INTO u SELECT generate_series(1, {OLD}); TABLE marks")
    second.execute(f"{SERIALIZABLE}; INSERT INTO marks VALUES (1); SELECT count(*) FROM t")
    commit = in_background(one, "COMMIT")
    time.sleep(delay)
    leave(one)
    first_end, second_end = commit.result(PATIENCE), outcome(second, "COMMIT")
    counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM u), (SELECT count(*) FROM marks)"
    [left] = shared_cluster.sql(counts)
    assert left == {"COMMIT": (OLD, 0, 1), "40001": (0, OLD, 0)}[second_end]
    assert first_end in (None, "40003", "COMMIT" if second_end == "40001" else "57014")


def test_two_serializable_commits_at_once_do_not_both_miss_the_other_over_slow_links(unstarted):
    cluster, logs = unstarted(), [f"log{it}" for it in range(10)]
    with Relays(cluster) as relays, contextlib.ExitStack() as stack:
        for table in "days", "nights", *logs:
            cluster.sql(f"CREATE TABLE {table} AS SELECT 1 AS on_call")
        slow, quick = (stack.enter_context(contextlib.closing(node.connect())) for node in cluster.nodes[:2])
        for head_start in 0, 0.1, 0.2, 0.3, 0.5:
            relays.delays = {}
            cluster.sql("UPDATE days SET on_call = 1; UPDATE nights SET on_call = 1")
            for connection, own, more in (slow, "days", logs), (quick, "nights", []):
                connection.execute(f"{SERIALIZABLE};" + "".join(f"INSERT INTO {it} VALUES (0);" for it in more))
                connection.execute(f"UPDATE {own} SET on_call = 0; SELECT * FROM days, nights")
            relays.delays = {(1, 2): 0.1, (1, 3): 0.1}
            commit = in_background(slow, "COMMIT")
            time.sleep(head_start)
            assert sorted([outcome(quick, "COMMIT"), commit.result(PATIENCE)]) == ["40001", "COMMIT"]
            assert cluster.value("SELECT days.on_call + nights.on_call FROM days, nights") == 1


def test_serializable_hears_of_a_commit_that_came_while_its_node_was_paused(cluster):
    cluster.sql(f"CREATE TABLE t {KINDS['keyed']}; {FILL}")
    book = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES ({}, 0) ON CONFLICT DO NOTHING; SELECT count(*) FROM t".format
    with contextlib.closing(cluster.node(2).connect()) as late:
        late.execute(book(4))
        with cluster.node(2).paused():
            # Its peers have then given up calling it.
            time.sleep(4)
            eventually(lambda: cluster.node(1).sql(f"{book(5)}; COMMIT"))
        cluster.settle()
        assert outcome(late, "COMMIT") == "40001"


def write_beside(connection, statement):
    """Gives the write time to get past a hold, which lapses when its client has been idle for about 2 s."""
    write = in_background(connection, statement)
    wait([write], 5)
    return write


@pytest.mark.parametrize(
    ("lock", "emptying"),
    [
        ("ALTER TABLE t RENAME TO u; CREATE TABLE marks AS TABLE u", "TRUNCATE u; ALTER TABLE u RENAME TO t"),
        ("ALTER TABLE t ADD w int; CREATE TABLE marks AS TABLE t", "DELETE FROM t WHERE v > 0"),
        (f"TRUNCATE t; {FILL}; CREATE TABLE marks AS TABLE t", "TRUNCATE t"),
    ],
)
def test_a_deletion_takes_no_row_that_has_got_past_an_earlier_hold(one, second, shared_cluster, lock, emptying):
    """In PostgreSQL the writer would wait, so the archive lacks no row that the deletion takes."""
    one.execute(f"CREATE TABLE t {REPLACING}; {FILL}")
    one.execute(f"BEGIN; {lock}")
    write = write_beside(second, put((7, 7)))
    end = outcome(one, f"{emptying}; COMMIT")
    one.execute("ROLLBACK")
    assert write.result(PATIENCE) == "INSERT 0 1"
    assert shared_cluster.sql("SELECT count(*), max(k) FROM t") == [{"COMMIT": (1, 7), "40001": (4, 7)}[end]]
    one.execute(f"BEGIN; DROP TABLE IF EXISTS marks; CREATE TABLE inbox AS TABLE t; {lock}; {emptying}; COMMIT")
    assert [shared_cluster.value(f"SELECT count(*) FROM {it}") for it in ("inbox", "t")] == [1 if end == "COMMIT" else 4, 0]


@pytest.mark.parametrize(
    ("condition", "write"),
    [
        ("k = 1", put((7, 7))),
        ("k = 1 AND v > 0", "UPDATE t SET v = 7 WHERE k = 2"),
        ("k = 1", put((1, 7))),
        ("k IN (1, 7)", put((7, 7))),
        ("k % 2 = 1", put((7, 7))),
        ("k = 1 OR v = 7", put((8, 7))),
        ("k = 1 AND v = 7", "UPDATE t SET v = 7 WHERE k = 1"),
        ("k = (SELECT count(*) - 3 FROM t)", put((7, 7))),
    ],
)
def test_nor_does_a_deletion_of_some_series(one, second, condition, write):
    one.execute(f"CREATE TABLE t {REPLACING}; {FILL}")
    one.execute("BEGIN; ALTER TABLE t ADD w int")
    write = write_beside(second, write)
    assert outcome(one, f"DELETE FROM t WHERE {condition}; COMMIT") in ("COMMIT", "40001")
    one.execute("ROLLBACK")
    assert write.result(PATIENCE) in ("INSERT 0 1", "UPDATE 1")
    assert second.execute("SELECT count(*) FROM t WHERE v = 7").fetchone() == (1,)


def test_rollback_to_forgets_only_the_holds_since_its_savepoint(one, second):
    one.execute(f"CREATE TABLE t {REPLACING}; {FILL}; CREATE TABLE u {REPLACING}")
    one.execute("BEGIN; ALTER TABLE u ADD w int; SAVEPOINT s; ALTER TABLE t ADD w int; ROLLBACK TO s")
    second.execute(put((7, 7)))
    write = write_beside(second, "INSERT INTO u VALUES (7, 7)")
    assert one.execute("DELETE FROM t").rowcount == 4
    assert outcome(one, "DELETE FROM u; COMMIT") in ("COMMIT", "40001")
    one.execute("ROLLBACK")
    assert (write.result(PATIENCE), second.execute("SELECT k FROM u").fetchall()) == ("INSERT 0 1", [(7,)])


@pytest.mark.parametrize("write", ["UPDATE t SET a = a + 1", "DELETE FROM t WHERE k = 1", "INSERT INTO t VALUES (2, 2, 2)"])
@pytest.mark.parametrize(
    "replace",
    [
        "DROP TABLE t; CREATE TABLE t (k int PRIMARY KEY, a int, b int)",
        "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b",
    ],
    ids=["table", "columns"],
)
def test_nothing_is_written_to_what_has_replaced_a_table_or_a_column_since_the_snapshot(one, second, replace, write):
    one.execute("CREATE TABLE t (k int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 10, 20)")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
    second.execute(replace)
    before = second.execute("TABLE t").fetchall()
    assert outcome(one, f"{write}; COMMIT") == "40001"
    assert second.execute("TABLE t").fetchall() == before
