"""Writers of the same rows wait for one another or conflict, and no write is lost.

A test that takes `pair` also runs on PostgreSQL, which shows that it expects the right outcomes.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors

from harness import PATIENCE, eventually, wait_until
from harness.relays import Relays
from harness.steps.concurrent_writes import leader_and_sender
from harness.steps.transactions import FILL, KINDS, LOOK, REPLACING, ROWS, in_background, outcome, put, rows, waiting

UPSERT = "INSERT INTO t VALUES {} ON CONFLICT (k) DO UPDATE SET v = excluded.v".format
STRICT = ["REPEATABLE READ", "SERIALIZABLE"]


@pytest.fixture(params=["trefoil", "postgres"])
def pair(request):
    """Two connections, and an ordinary table `t`."""
    is_ours = request.param == "trefoil"
    servers = request.getfixturevalue("shared_cluster").nodes[:2] if is_ours else [request.getfixturevalue("postgres")] * 2
    with contextlib.ExitStack() as stack:
        own = stack.enter_context(servers[0].connect())
        own.execute(f"DROP TABLE IF EXISTS t, u CASCADE; CREATE TABLE t {KINDS['keyed']}; {FILL}")
        stack.callback(own.execute, "DROP TABLE IF EXISTS t, u CASCADE")
        yield [stack.enter_context(contextlib.closing(server.connect())) for server in servers]


@pytest.fixture
def one(shared_cluster):
    """A connection, and a table `t` that replaces."""
    shared_cluster.sql("DROP TABLE IF EXISTS t, u CASCADE")
    with contextlib.closing(shared_cluster.node(1).connect()) as connection:
        connection.execute(f"CREATE TABLE t {REPLACING}; {FILL}")
        yield connection


@pytest.fixture
def other(shared_cluster):
    return shared_cluster.node(2)


def look(connection):
    return connection.execute(LOOK).fetchall()


BUMP, DROP = "UPDATE t SET v = v + 1 WHERE k = 1", "DELETE FROM t WHERE k = 1"
#: The first's statement and the second's. Then the second's outcome and the rows that differ from `ROWS`, once the
#: first has committed, and once it has rolled back.
MEETINGS = {
    "two updates": (BUMP, BUMP, ("UPDATE 1", {1: 12}), ("UPDATE 1", {1: 11})),
    "the condition no longer holds": (BUMP, "UPDATE t SET v = 0 WHERE v = 10", ("UPDATE 0", {1: 11}), ("UPDATE 1", {1: 0})),
    "an update of a deleted row": (DROP, BUMP, ("UPDATE 0", {1: None}), ("UPDATE 1", {1: 11})),
    "a deletion of an updated row": (BUMP, "DELETE FROM t WHERE v = 10", ("DELETE 0", {1: 11}), ("DELETE 1", {1: None})),
    "two deletions": (DROP, "DELETE FROM t WHERE v = 10", ("DELETE 0", {1: None}), ("DELETE 1", {1: None})),
    "one new key": (put((4, 1)), put((4, 2)), ("23505", {4: 1}), ("INSERT 0 1", {4: 2})),
    "a deleted key": (DROP, put((1, 2)), ("INSERT 0 1", {1: 2}), ("23505", {})),
    "do nothing": (put((4, 1)), f"{put((4, 2))} ON CONFLICT DO NOTHING", ("INSERT 0 0", {4: 1}), ("INSERT 0 1", {4: 2})),
    "an upsert": (DROP, UPSERT((1, 10)), ("INSERT 0 1", {}), ("INSERT 0 1", {})),
}


@pytest.mark.parametrize("begin", ["", "BEGIN;"], ids=["alone", "in a block"])
@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("name", MEETINGS)
def test_read_committed_waits_for_a_row_and_then_works_on_its_latest_version(pair, name, end, begin):
    (first, second), (earlier, later, *results) = pair, MEETINGS[name]
    then, changes = results[end == "ROLLBACK"]
    first.execute(f"BEGIN; {earlier}")
    with waiting(second, begin + later, then):
        first.execute(end)
    second.execute("COMMIT")
    assert look(first) == [(k, v) for k, v in (dict(ROWS) | changes).items() if v is not None]


@pytest.mark.parametrize("level", STRICT)
@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("write", [BUMP, DROP, UPSERT((1, 0))])
def test_stricter_levels_wait_and_then_fail_if_the_row_has_changed(pair, level, end, write):
    first, second = pair
    first.execute("BEGIN; UPDATE t SET v = 7 WHERE k = 1")
    second.execute(f"BEGIN ISOLATION LEVEL {level}; TABLE t")
    with waiting(second, f"{write}; COMMIT", "40001" if end == "COMMIT" else "COMMIT"):
        first.execute(end)
    assert ((1, 7) in look(first)) == (end == "COMMIT")


def test_an_idle_transaction_keeps_its_locks(pair):
    first, second = pair
    first.execute(f"BEGIN; {BUMP}")
    with waiting(second, BUMP, "UPDATE 1", seconds=12):
        first.execute("COMMIT")
    assert look(first)[0] == (1, 12)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_queries_and_writers_of_other_rows_neither_wait_nor_conflict(pair, level):
    first, second = pair
    first.execute(f"BEGIN ISOLATION LEVEL {level}; {BUMP}; {put((4, 40))}")
    assert look(second) == ROWS
    second.execute(f"UPDATE t SET v = 21 WHERE k = 2; DELETE FROM t WHERE k = 3; {put((5, 50))}")
    first.execute("COMMIT")
    assert look(second) == [(1, 11), (2, 21), (4, 40), (5, 50)]


def test_a_deadlock_fails_one_of_its_transactions(pair):
    for k, connection in enumerate(pair, 1):
        connection.execute(f"BEGIN; UPDATE t SET v = {k} WHERE k = {k}")
    ends = [in_background(connection, f"UPDATE t SET v = {k} WHERE k = {3 - k}; COMMIT") for k, connection in enumerate(pair, 1)]
    outcomes = [end.result(PATIENCE) for end in ends]
    assert sorted(outcomes) == ["40P01", "COMMIT"]
    winner = outcomes.index("COMMIT")
    assert look(pair[winner]) == [(1, winner + 1), (2, winner + 1), (3, 30)]


@pytest.mark.parametrize("undo", ["ROLLBACK TO s", "SELECT 1 / 0"])
def test_what_is_undone_holds_no_lock(pair, undo):
    first, second = pair
    first.execute(f"BEGIN; SAVEPOINT s; {BUMP}")
    outcome(first, undo)
    assert in_background(second, BUMP).result(PATIENCE) == "UPDATE 1"


@pytest.mark.parametrize(("setting", "code"), [("statement_timeout", "57014"), ("lock_timeout", "55P03")])
def test_a_wait_for_a_lock_can_time_out(pair, setting, code):
    first, second = pair
    first.execute(f"BEGIN; {BUMP}")
    second.execute(f"SET {setting} = 500")
    assert in_background(second, "UPDATE t SET v = 0").result(PATIENCE) == code
    first.execute("UPDATE t SET v = v + 1; COMMIT")
    assert look(first) == [(1, 12), (2, 21), (3, 31)]


def test_a_wait_for_a_lock_can_be_cancelled(pair):
    first, second = pair
    first.execute(f"BEGIN; {BUMP}")
    update = in_background(second, BUMP)
    wait_until(lambda: second.cancel() or wait([update], 0.5).done, "it has ended")
    first.execute("COMMIT")
    assert (update.result(), look(first)[0]) == ("57014", (1, 11))


@pytest.mark.parametrize("level", STRICT)
def test_two_updates_in_repeatable_read_meet_the_same_rows(pair, level):
    first, second = pair
    first.execute(f"BEGIN ISOLATION LEVEL {level}; UPDATE t SET v = v + 1")
    second.execute(put((4, 0)))
    first.execute("UPDATE t SET v = v + 100; DELETE FROM t WHERE v < 120; COMMIT")
    assert look(second) == [(2, 121), (3, 131), (4, 0)]


@pytest.mark.parametrize("level", STRICT)
@pytest.mark.parametrize(
    ("change", "left"),
    [("UPDATE t SET v = t.v + u.v FROM u", [(1, 12), (2, 22), (3, 32)]), ("DELETE FROM t WHERE k IN (SELECT v FROM u)", ROWS[1:])],
)
def test_a_change_that_reads_another_table_reads_the_transactions_snapshot(pair, level, change, left):
    first, second = pair
    first.execute("CREATE TABLE u AS SELECT 1 AS v")
    first.execute(f"BEGIN ISOLATION LEVEL {level}; {change}")
    second.execute("UPDATE u SET v = 2")
    assert first.execute("TABLE u").fetchall() == [(1,)]
    first.execute(f"{change}; COMMIT")
    assert look(second) == left


@pytest.mark.parametrize("between", ["ON CONFLICT DO NOTHING", "; INSERT INTO u VALUES (9)"])
def test_repeatable_read_does_not_conflict_with_its_own_deletion(pair, between):
    first, second = pair
    first.execute("CREATE TABLE u AS SELECT 1 AS k")
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE k IN (SELECT k FROM u)")
    first.execute(f"{put((4, 40))} {between}; {UPSERT((1, 11))}; COMMIT")
    assert look(second) == [(1, 11), *ROWS[1:], (4, 40)]


@pytest.mark.parametrize("rule", ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (k) DO UPDATE SET v = excluded.v"])
def test_repeatable_read_overwrites_its_own_rows_but_not_anothers(pair, rule):
    first, second = pair
    first.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; {put((4, 40))} {rule}")
    second.execute("UPDATE t SET v = v + 100")
    first.execute(UPSERT((4, 41)))
    with pytest.raises(errors.SerializationFailure), first.transaction():
        first.execute(UPSERT((1, 11)))
    first.execute("COMMIT")
    assert look(second) == [(1, 110), (2, 120), (3, 130), (4, 41)]


def test_a_transaction_commits_after_a_conflict_that_a_savepoint_has_caught(pair):
    first, second = pair
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE k = 3")
    second.execute(BUMP)
    with pytest.raises(errors.SerializationFailure), first.transaction():
        first.execute("UPDATE t SET v = 0")
    assert look(first) == ROWS[:2]
    first.execute("COMMIT")
    assert look(second) == [(1, 11), (2, 20)]


def test_transactions_that_delete_the_same_rows_take_turns(pair):
    pair[0].execute("INSERT INTO t SELECT g, 0 FROM generate_series(4, 30) g")
    together = threading.Barrier(2)

    def purge(connection):
        for k in range(1, 31):
            together.wait(PATIENCE)
            with connection.transaction():
                count = connection.execute("DELETE FROM t WHERE k <= %s", [k]).rowcount
            yield count

    with ThreadPoolExecutor(2) as pool:
        assert sum(pool.map(sum, map(purge, pair))) == 30


def test_a_writer_gets_its_turn_between_transactions_that_lock_its_row(one, shared_cluster):
    commits, has_ended = [], threading.Event()

    def hold(node):
        with node.connect() as connection:
            while not has_ended.is_set() and len(commits) < 300:
                connection.execute(f"BEGIN; {BUMP}")
                has_ended.wait(0.05)
                commits.append(connection.execute("COMMIT"))

    with ThreadPoolExecutor(3) as pool:
        holders = [pool.submit(hold, node) for node in shared_cluster.nodes]
        try:
            wait_until(lambda: commits, "they have begun")
            for _ in range(10):
                one.execute(BUMP)
        finally:
            has_ended.set()
    assert [it.result() for it in holders] and len(commits) < 300
    assert look(one)[0] == (1, 20 + len(commits))


def assert_conflicts(connection, statements="SELECT 1"):
    """The statements or the commit after them must get 40001."""
    assert outcome(connection, f"{statements}; COMMIT") == "40001"
    connection.execute("ROLLBACK")


@pytest.mark.parametrize("value", [10, 7], ids=["the same value", "another"])
@pytest.mark.parametrize("change", [BUMP, DROP, "DELETE FROM t WHERE v < 20", "TRUNCATE t"])
def test_a_blind_write_waits_for_no_row_and_is_not_undone(one, other, change, value):
    one.execute("CREATE TABLE u (k int)")
    one.execute(f"BEGIN; INSERT INTO u VALUES (1); {put((4, 40))}; {change}")
    other.sql(put((1, value)))
    assert_conflicts(one)
    assert (rows(other), other.sql("TABLE u")) == ([(1, value), *ROWS[1:]], [])


@pytest.mark.parametrize("earlier", ["", "TABLE t"])
def test_a_query_shows_no_update_over_a_later_version_of_its_row(one, other, earlier):
    one.execute(f"BEGIN; UPDATE t SET v = v - 1 WHERE k = 1; UPDATE t SET v = v + 1 WHERE k = 2; {earlier}")
    other.sql(put((1, 5), (3, 35)))
    with contextlib.suppress(errors.SerializationFailure):
        assert one.execute("SELECT sum(v) FROM t").fetchone() == (60,)


def test_blind_writes_of_one_row_take_effect_in_the_order_of_their_commits(one, other):
    one.execute(f"BEGIN; {put((1, 11), (4, 41))}; TABLE t")
    other.sql(put((1, 12), (2, 22), (4, 42)))
    assert look(one) == [(1, 11), (2, 22), (3, 30), (4, 41)]
    one.execute("COMMIT")
    assert rows(other) == [(1, 11), (2, 22), (3, 30), (4, 41)]


@pytest.mark.parametrize("size", [3, 120_000])
def test_a_row_that_is_sent_again_outlives_an_idle_transactions_deletion(one, other, size):
    one.execute(f"INSERT INTO t SELECT g, 0 FROM generate_series(4, {size}) g")
    one.execute("BEGIN; DELETE FROM t WHERE k > 1")
    other.sql(put((2, 20)))
    assert_conflicts(one)
    assert other.value("SELECT count(*) FROM t") == size
    one.execute("BEGIN; DELETE FROM t WHERE k > 1")
    other.sql(put((1, 10), (0, 0)))
    one.execute("COMMIT")
    assert rows(other) == [(0, 0), (1, 10)]


def test_so_does_a_batch_that_is_logged_without_its_rows(one, other):
    one.execute(f"CREATE TABLE u {KINDS['series']} WITH (shards = 1)")
    batch = "INSERT INTO u (k, v) SELECT g, g FROM generate_series(1, 5000) g"
    other.sql(batch)
    one.execute("BEGIN; DELETE FROM u WHERE k = 7")
    other.sql(batch)
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    assert other.value("SELECT count(*) FROM u") == 5000


def test_so_does_a_row_whose_leader_is_lost_meanwhile(cluster):
    cluster.sql(f"CREATE TABLE t {KINDS['series']} WITH (shards = 1); {FILL}")
    leader = cluster.node(eventually(lambda: cluster.value("SELECT coalesce(min(node), 1) FROM system.replicas WHERE leader")))
    other = cluster.node(leader.number % 3 + 1)
    with contextlib.closing(other.connect()) as one:
        one.execute("BEGIN; DELETE FROM t")
        other.sql(put((2, 20)))
        leader.kill()
        eventually(lambda: rows(other))
        assert outcome(one, "COMMIT") in ("40001", "57P03")
    assert eventually(lambda: rows(other)) == ROWS


def test_a_key_that_do_nothing_has_counted_is_not_left_to_another_in_silence(one, other):
    one.execute(f"BEGIN; {put((9, 1))} ON CONFLICT DO NOTHING")
    other.sql(put((9, 2)))
    assert_conflicts(one)
    assert rows(other) == [*ROWS, (9, 2)]


@pytest.mark.parametrize("level", STRICT)
@pytest.mark.parametrize("write", [BUMP, put((1, 11))])
def test_stricter_levels_read_their_own_write_and_undo_no_later_one(one, other, level, write):
    one.execute(f"BEGIN ISOLATION LEVEL {level}; {write}")
    other.sql(put((1, 100), (2, 200)))
    assert look(one) == [(1, 11), *ROWS[1:]]
    assert_conflicts(one)
    assert rows(other) == [(1, 100), (2, 200), (3, 30)]


@pytest.mark.parametrize("level", STRICT)
def test_nor_an_earlier_one_that_they_have_not_seen(one, other, level):
    one.execute(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM t WHERE k = 3")
    other.sql(BUMP)
    assert_conflicts(one, put((1, 0)))
    assert rows(other) == [(1, 11), *ROWS[1:]]


def test_a_repeatable_read_write_that_is_sent_twice_misses_no_update(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        leader, sender = leader_and_sender(cluster)
        write = "INSERT INTO t VALUES ('2026-03-01', '{}')".format
        with contextlib.closing(sender.connect()) as slow:
            slow.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; INSERT INTO t VALUES ('2026-03-01 01:00', 'early')")
            relays.held_from = b"stuck"
            end = in_background(slow, f"{write('stuck')}; {write('again')}; COMMIT")
            wait_until(lambda: relays.has_held.is_set() or end.done(), "the row is on its way")
            eventually(lambda: leader.sql(write("other")))
            has_come_between = leader.value("SELECT count(*) FROM t WHERE v = 'early'") == 0
            # The sender's connections break, so it sends the row again.
            relays.cut = {sender.number}
            time.sleep(1)
            relays.cut = set()
            relays.goes_on.set()
            result = end.result(PATIENCE)
        values = {v for (v,) in eventually(lambda: leader.sql("SELECT v FROM t"))}
        assert values & {"other", "stuck", "again"} == {"other"}
        assert ("early" in values) == (not has_come_between)
        assert result in (("40001", "57P03", "40003") if has_come_between else ("COMMIT", "40003"))


def test_a_write_does_not_follow_an_earlier_one_into_a_table_that_has_replaced_its_own(one, other):
    one.execute(f"BEGIN; {put((4, 40))}")
    other.sql(f"CREATE TABLE u {REPLACING}; INSERT INTO u TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t")
    assert outcome(one, f"{put((1, 11))}; COMMIT") in ("40001", "42P01")
    assert rows(other) == ROWS


@pytest.mark.parametrize("change", ["DROP TABLE t", "ALTER TABLE t DROP v; ALTER TABLE t ADD v bigint"])
def test_a_commit_fails_if_its_table_or_column_has_gone(one, other, change):
    one.execute("CREATE TABLE u (k int)")
    one.execute(f"BEGIN; INSERT INTO u VALUES (1); {put((4, 40))}")
    other.sql(change)
    assert outcome(one, "COMMIT") in ("40001", "42P01")
    assert other.sql("TABLE u") == []
