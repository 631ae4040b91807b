"""A transaction undoes or misses no write that gets past the holds on its tables."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import eventually
from harness.steps.rollbacks import FILL, KINDS, put

OLD = 110_000


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u, inbox, marks")
    with contextlib.closing(shared_cluster.node(1).connect()) as connection:
        yield connection


@pytest.fixture
def second(shared_cluster):
    with contextlib.closing(shared_cluster.node(2).connect()) as connection:
        yield connection


@pytest.mark.parametrize("new_rows", [0, 1000])
def test_a_large_deletion_takes_no_row_that_comes_during_its_commit(one, second, shared_cluster, new_rows):
    one.execute(f"CREATE TABLE t {KINDS['series']} WITH (shards = 2); CREATE TABLE u (k int PRIMARY KEY)")
    one.execute("CREATE TABLE marks (k int); CREATE TABLE inbox AS SELECT 1 AS k")
    one.execute(f"INSERT INTO t SELECT g, 0 FROM generate_series(1, {OLD}) g")
    # The mark is saved after the commit's checks, and `u` keeps the deletion waiting for a while.
    one.execute(f"BEGIN; DELETE FROM t; INSERT INTO marks VALUES (1); INSERT INTO u SELECT generate_series(1, {OLD})")
    one.execute(f"INSERT INTO t SELECT g, 1 FROM generate_series(1, {new_rows}) g")
    with ThreadPoolExecutor(1) as thread:
        commit = thread.submit(one.execute, "COMMIT")
        second.execute("BEGIN; DELETE FROM inbox")
        while not second.execute("TABLE marks").fetchall() and not commit.done():
            pass
        second.execute(f"{put((-1, 7))}; COMMIT")
        with contextlib.suppress(errors.StatementCompletionUnknown):
            commit.result()
    assert shared_cluster.sql("SELECT count(*), max(v) FROM t WHERE v > 0") == [(new_rows + 1, 7)]
    shared_cluster.verify()


@pytest.mark.parametrize("kind", ["keyed", "series"])
def test_nor_do_its_own_rows_or_others_beside_it_stop_it(one, second, shared_cluster, kind):
    one.execute(f"CREATE TABLE t {KINDS[kind]}; ALTER TABLE t ADD note text; CREATE TABLE inbox (k int)")
    one.execute(f"INSERT INTO t (k, v, note) SELECT g, 0, 'old' FROM generate_series(1, {OLD}) g")
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 0; INSERT INTO t SELECT 2 * g, 1 FROM generate_series(1, {OLD}) g")
    one.execute(f"UPDATE t SET v = 2 WHERE k IN (2, 4); DELETE FROM t WHERE k IN (4, 6); {put((4, 3))}")
    with ThreadPoolExecutor(1) as thread:
        commit, beside = thread.submit(one.execute, "COMMIT"), 0
        while not commit.done():
            beside += 1
            second.execute(f"BEGIN; DELETE FROM inbox; {put((-beside, 0))}; COMMIT")
        commit.result()
    assert shared_cluster.sql("SELECT count(*), sum(v) FROM t") == [(OLD - 1 + beside, OLD + 2)]
    shared_cluster.verify()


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
        with pytest.raises(errors.SerializationFailure):
            late.execute("COMMIT")


def test_repeatable_read_that_writes_a_row_again_undoes_no_update_in_between(one, second):
    one.execute(f"CREATE TABLE t {KINDS['series']}; INSERT INTO t VALUES (1, 0), (2, 0); INSERT INTO t VALUES (0, 0, '2020-03-01Z')")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
    # The other day's share takes longer to save.
    rows = "SELECT g, 1, CASE WHEN g < 3 THEN timestamptz '2026-03-01Z' ELSE '2020-03-01Z' END FROM generate_series(1, 90000) g"
    with ThreadPoolExecutor(1) as thread:
        write = thread.submit(one.execute, f"INSERT INTO t {rows}")
        while second.execute("SELECT v FROM t WHERE k = 1 AND time > '2026-01-01Z'").fetchone() == (0,) and not write.done():
            pass
        second.execute(put((1, 2)))
        write.result()
    one.execute("INSERT INTO t VALUES (2, 3, '2026-03-01Z'), (3, 3, '2020-03-01Z')")
    with pytest.raises(errors.SerializationFailure):
        one.execute(put((1, 3)))


@pytest.mark.parametrize(
    ("lock", "emptying"),
    [
        ("ALTER TABLE t RENAME TO u; CREATE TABLE marks AS TABLE u", "TRUNCATE u; ALTER TABLE u RENAME TO t"),
        ("ALTER TABLE t ADD w int; CREATE TABLE marks AS TABLE t", "DELETE FROM t WHERE v > 0"),
        (f"TRUNCATE t; {FILL}; CREATE TABLE marks AS TABLE t", "TRUNCATE t"),
    ],
)
def test_a_deletion_takes_no_row_that_has_got_past_an_earlier_hold(one, second, shared_cluster, lock, emptying):
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}")
    one.execute(f"BEGIN; {lock}")
    second.execute(put((7, 7)))
    with pytest.raises(errors.SerializationFailure):
        one.execute(f"{emptying}; COMMIT")
    one.execute("ROLLBACK")
    one.execute(f"BEGIN; CREATE TABLE inbox AS TABLE t; {lock}; {emptying}; COMMIT")
    assert [shared_cluster.value(f"SELECT count(*) FROM {it}") for it in ("inbox", "t")] == [4, 0]


@pytest.mark.parametrize(
    ("condition", "write", "is_refused"),
    [
        ("k = 1", put((7, 7)), False),
        ("k = 1 AND v > 0", "UPDATE t SET v = 7 WHERE k = 2", False),
        ("k = 1", put((1, 7)), True),
        ("k IN (1, 7)", put((7, 7)), True),
        ("k % 2 = 1", put((7, 7)), True),
        ("k = 1 OR v = 7", put((8, 7)), True),
        ("k = 1 AND v = 7", "UPDATE t SET v = 7 WHERE k = 1", True),
        ("k = (SELECT count(*) - 3 FROM t)", put((7, 7)), True),
    ],
)
def test_such_a_deletion_minds_only_the_series_that_it_reads(one, second, condition, write, is_refused):
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}")
    one.execute("BEGIN; ALTER TABLE t ADD w int")
    second.execute(write)
    with pytest.raises(errors.SerializationFailure) if is_refused else contextlib.nullcontext():
        one.execute(f"DELETE FROM t WHERE {condition}")
    one.execute("COMMIT")
    assert second.execute("SELECT count(*) FROM t WHERE k = 1").fetchone() == (int(is_refused),)
    assert second.execute("SELECT count(*) FROM t WHERE v = 7").fetchone() == (1,)


def test_rollback_to_forgets_only_the_holds_since_its_savepoint(one, second):
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}; CREATE TABLE u {KINDS['series']}")
    one.execute("BEGIN; ALTER TABLE u ADD w int; SAVEPOINT s; ALTER TABLE t ADD w int; ROLLBACK TO s")
    second.execute(f"{put((7, 7))}; INSERT INTO u VALUES (7, 7)")
    assert one.execute("DELETE FROM t").rowcount == 4
    with pytest.raises(errors.SerializationFailure):
        one.execute("DELETE FROM u")
