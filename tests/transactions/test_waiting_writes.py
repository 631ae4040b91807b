"""The writes that wait for a commit: their transaction sees them, a failure undoes them, and they undo nobody's."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import PATIENCE, eventually, wait_until
from harness.steps.rollbacks import FILL, KINDS, LOOK, ROWS, put, rows
from harness.steps.waiting_writes import goes_as_with

UPSERT = "INSERT INTO t VALUES {} ON CONFLICT (k) DO UPDATE SET v = excluded.v".format


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u CASCADE")
    with contextlib.closing(shared_cluster.node(1).connect()) as connection:
        connection.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}")
        yield connection


@pytest.fixture
def other(shared_cluster):
    return shared_cluster.node(2)


CONVERSATIONS = {
    "two reloads": f"DELETE FROM t | {put((1, 11))} | DELETE FROM u | INSERT INTO u (k, v) VALUES (2, 22)",
    "reloads in turns": f"TRUNCATE t | TRUNCATE u | {put((1, 11))} | INSERT INTO u TABLE t | {put((5, 50))}",
    "a mark of progress": f"DELETE FROM t WHERE k = 1 | UPDATE u SET v = v + 1 | {put((1, 11))} | UPDATE u SET v = 2 * v",
    "a deletion of nothing": f"DELETE FROM t WHERE k = 9 | {put((9, 90))} | {LOOK}",
    "a clean-up": "DELETE FROM t WHERE v = 10 | DELETE FROM t WHERE 10 / (v - 10) = 1 | UPDATE t SET v = 60 / (v - 10)",
    "nothing twice": f"DELETE FROM t WHERE k = 1 | {put((4, 4))} | {put((1, 1), (2, 2), (4, 0), (5, 5), (5, 0))}"
    f" ON CONFLICT DO NOTHING | {LOOK}",
    "a view and a cursor": """CREATE VIEW w AS SELECT k FROM t | DELETE FROM t WHERE k = 1 | SELECT count(*) FROM w
        | DECLARE c CURSOR FOR SELECT k FROM t ORDER BY k | DELETE FROM t | FETCH ALL c | SELECT max(v) FROM t""",
    "a copy": f"DELETE FROM t WHERE k = 1 | {put((7, 7))} | DROP TABLE u | CREATE TABLE u AS TABLE t",
    "a new column": f"""DELETE FROM t WHERE k = 1 | {put((7, 7))} | ALTER TABLE t ADD w text
        | UPDATE t SET w = 'a' WHERE k > 2 | SELECT k, v, w FROM t ORDER BY k""",
}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("name", CONVERSATIONS)
def test_what_follows_a_deletion_is_undone_or_saved_with_it(other, postgres, name, kind):
    steps = CONVERSATIONS[name]
    goes_as_with(postgres, other, kind, f"BEGIN | {steps} | SELECT 1 / 0 | ROLLBACK | {LOOK} | BEGIN | {steps} | COMMIT")


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(2))
def test_random_transactions_that_begin_by_deleting_go_as_with_postgres(other, postgres, kind, seed):
    draw, steps = random.Random(seed), []
    key = "(k)" if kind == "keyed" else "(time, k)"
    rules = [f"ON CONFLICT {key} DO UPDATE SET v = excluded.v", "ON CONFLICT DO NOTHING"]
    rules = {"keyless": [""], "keyed": [*rules, ""], "series": rules}[kind]

    def statement():
        (table, second), k, v = draw.sample("tu", 2), draw.randrange(8), draw.choice(["NULL", *range(5)])
        return draw.choice(
            [
                *[f"INSERT INTO {table} (k, v) VALUES ({k}, {v}), ({k + 1}, 1) {draw.choice(rules)}"] * 3,
                f"INSERT INTO {table} (k, v) SELECT k, v FROM {second} WHERE k = {k} {draw.choice(rules)}",
                f"DELETE FROM {table} WHERE k = {k}",
                f"DELETE FROM {table} WHERE k IN (SELECT v FROM {second} WHERE k > {k})",
                f"UPDATE {table} SET v = coalesce(v, 0) + 1 WHERE k >= {k}",
                f"SELECT k, v FROM {table} ORDER BY k, v",
                f"SELECT count(*), sum(t.v + u.v) FROM t JOIN u USING (k) WHERE k <> {k}",
            ]
        )

    for _ in range(6):
        steps += ["BEGIN", f"DELETE FROM t WHERE k = {draw.randrange(8)}"]
        for _ in range(4):
            steps += ["SAVEPOINT s", statement(), statement(), statement()] + ["ROLLBACK TO s"] * draw.randrange(2)
        steps += [draw.choice(["COMMIT", "COMMIT", "ROLLBACK"]), LOOK]
    goes_as_with(postgres, other, kind, " | ".join(steps))


@pytest.mark.parametrize("distribute", ["auto", "on"])
def test_a_deletion_that_its_transaction_has_read_back_is_undone_by_a_hang_up(one, other, distribute):
    one.execute(f"SET trefoil.distribute = {distribute}; INSERT INTO t SELECT g, 0 FROM generate_series(4, 120000) g")
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 2; {put((5, 50))}; UPDATE t SET v = v + 1 WHERE k > 1")
    assert one.execute(LOOK).fetchall() == [(1, 10), (2, 21), (5, 51)]
    one.close()
    assert other.value("SELECT count(*) FROM t") == 120_000


def test_a_duplicate_key_can_be_passed_over_in_a_savepoint(other, postgres):
    steps = f"BEGIN | DELETE FROM t WHERE k = 1 | SAVEPOINT s | {put((2, 0))} | ROLLBACK TO s | {put((4, 0))} | COMMIT"
    goes_as_with(postgres, other, "keyed", steps)


def test_a_duplicate_key_is_found_before_a_large_deletion_is_saved(one, other):
    one.execute("INSERT INTO t SELECT g, 0 FROM generate_series(4, 120000) g")
    with pytest.raises(errors.UniqueViolation):
        one.execute(f"DELETE FROM t WHERE k > 2; {put((2, 0), (3, 0))}")
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 2; {put((0, 0), (3, 0))}")
    other.sql(put((0, 1)))
    with pytest.raises(errors.UniqueViolation):
        one.execute("COMMIT")
    assert other.value("SELECT count(*) FROM t") == 120_001


@pytest.mark.parametrize("size", [3, 120_000])
def test_a_row_that_is_sent_again_outlives_an_idle_transactions_deletion(one, other, size):
    one.execute(f"INSERT INTO t SELECT g, 0 FROM generate_series(4, {size}) g")
    one.execute("BEGIN; DELETE FROM t WHERE k > 1")
    other.sql(UPSERT((2, 20)))
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    assert other.value("SELECT count(*) FROM t") == size
    one.execute("BEGIN; DELETE FROM t WHERE k > 1")
    other.sql(UPSERT("(1, 10), (0, 0)"))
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
    cluster.sql(f"CREATE TABLE t {KINDS['keyed']} WITH (shards = 1); {FILL}")
    leader = cluster.node(eventually(lambda: cluster.value("SELECT coalesce(min(node), 1) FROM system.replicas WHERE leader")))
    other = cluster.node(leader.number % 3 + 1)
    with contextlib.closing(other.connect()) as one:
        one.execute("BEGIN; DELETE FROM t")
        other.sql(UPSERT((2, 20)))
        leader.kill()
        eventually(lambda: rows(other))
        with pytest.raises((errors.SerializationFailure, errors.CannotConnectNow)):
            one.execute("COMMIT")
    assert eventually(lambda: rows(other)) == ROWS


def test_a_conflict_in_the_last_table_leaves_the_first_as_it_was(one, other):
    one.execute("CREATE TABLE u AS TABLE t")
    one.execute(f"BEGIN; DELETE FROM t; {put((1, 11))}; DELETE FROM u; INSERT INTO u VALUES (1, 11)")
    other.sql("UPDATE u SET v = 0")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    assert rows(other) == ROWS


def test_days_that_exchange_rows_lose_none_if_one_refuses_its_share(one, other):
    one.execute(f"CREATE TABLE u {KINDS['series']} WITH (time_window = '1 day', shards = 1)")
    one.execute("INSERT INTO u VALUES (1, 10, '2020-03-01Z'), (2, 20, '2026-03-01Z')")
    one.execute("BEGIN; DELETE FROM u WHERE k < 3; INSERT INTO u VALUES (1, 10, '2026-03-01Z'), (2, 20, '2020-03-01Z')")
    one.execute("INSERT INTO u VALUES (3, 31, '2026-03-01 00:00:00.0000001Z')")
    other.sql("INSERT INTO u VALUES (3, 30)")
    with pytest.raises(errors.StatementCompletionUnknown):
        one.execute("COMMIT")
    assert other.sql("SELECT DISTINCT k, v FROM u ORDER BY k") == ROWS


def test_a_row_that_waits_is_refused_at_once_if_it_would_change_a_stored_reading(one):
    one.execute(f"CREATE TABLE u {KINDS['series']}; INSERT INTO u VALUES (1, 0), (2, 0), (3, 0), (4, NULL)")
    reading = "INSERT INTO u VALUES ({}, {}, '2026-03-01 00:00:00.0000001Z')".format
    one.execute(f"BEGIN; DELETE FROM u WHERE k = 1; {reading(1, 5)}; {reading(2, 0)}; {reading(4, 5)}; {reading(5, 5)}")
    with pytest.raises(errors.DataException, match="rounds"):
        one.execute(reading(3, 5))


@pytest.mark.parametrize("deleted", [1, 2])
def test_a_rounded_time_replaces_no_reading_that_waits(one, deleted):
    one.execute(f"CREATE TABLE u {KINDS['series']}; INSERT INTO u VALUES ({deleted}, 0)")
    reading = "INSERT INTO u VALUES (1, {}, '2026-03-01 00:00:00.000000{}Z')".format
    one.execute(f"BEGIN; DELETE FROM u; {reading(5, 1)}; {reading(5, 1)}")
    with pytest.raises(errors.DataException, match="rounds"):
        one.execute(reading(6, 2))


@pytest.mark.parametrize("write", ["UPDATE t SET v = 11 WHERE k = 1", UPSERT((1, 11))])
def test_serializable_reads_its_own_update_and_not_a_later_one(one, other, write):
    one.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {write}")
    other.sql("UPDATE t SET v = v + 100 WHERE k = 1")
    assert one.execute("SELECT v FROM t WHERE k = 1").fetchall() == [(11,)]


@pytest.mark.parametrize("between", ["ON CONFLICT DO NOTHING", "; INSERT INTO u VALUES (9)"])
def test_repeatable_read_does_not_conflict_with_its_own_deletion(one, other, between):
    one.execute("CREATE TABLE u AS SELECT 1 AS k")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE k IN (SELECT k FROM u)")
    one.execute(f"{put((4, 40))} {between}; {UPSERT((1, 11))}; COMMIT")
    assert rows(other) == [(1, 11), *ROWS[1:], (4, 40)]


def test_two_serializable_transactions_do_not_both_miss_the_others_write(one, other):
    with other.connect() as second:
        for k, connection in enumerate([one, second], 4):
            connection.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {put((k, 0))}")
            assert connection.execute("SELECT count(*) FROM t").fetchone() == (4,)
        second.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    assert rows(other) == [*ROWS, (5, 0)]


@pytest.mark.parametrize("kind", KINDS)
def test_a_tables_first_rows_can_be_changed_while_they_wait(one, other, kind):
    one.execute(f"DROP TABLE t; CREATE TABLE t {KINDS[kind]}")
    one.execute(f"BEGIN; TRUNCATE t; {FILL}; UPDATE t SET v = 0 WHERE k = 1; DELETE FROM t WHERE k = 2; COMMIT")
    assert rows(other) == [(1, 0), (3, 30)]


@pytest.mark.parametrize("kind", ["keyed", "series"])
@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_large_reload_can_change_its_own_rows(one, other, kind, level):
    one.execute(f"CREATE TABLE u AS TABLE t; DROP TABLE t; CREATE TABLE t {KINDS[kind]}")
    one.execute("INSERT INTO t SELECT g, 0 FROM generate_series(1, 110000) g")
    one.execute(f"BEGIN ISOLATION LEVEL {level}; TRUNCATE t; {put((4, 4), (5, 5), (6, 6))}")
    one.execute(f"UPDATE t SET v = 40 WHERE k = 4; DELETE FROM t WHERE v < 9; {put((5, 50))}; INSERT INTO t TABLE u; COMMIT")
    assert rows(other) == [*ROWS, (4, 40), (5, 50)]


def test_a_key_that_do_nothing_has_counted_is_not_left_to_another_in_silence(one, other):
    one.execute(f"BEGIN; DELETE FROM t WHERE k = 7; {put((9, 1))} ON CONFLICT DO NOTHING")
    other.sql(f"{put((9, 2))} ON CONFLICT DO NOTHING")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")


def test_an_upsert_that_waits_conflicts_with_a_change_since_the_snapshot(one, other):
    one.execute("CREATE TABLE u AS SELECT 1 AS k")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM u WHERE k IN (SELECT k FROM t)")
    other.sql("UPDATE t SET v = 0")
    with pytest.raises(errors.SerializationFailure):
        one.execute(f"{UPSERT((1, 11))}; COMMIT")
    assert other.sql("TABLE u") == [(1,)]


def test_a_large_reload_is_completed_although_its_client_hangs_up_once_the_old_rows_are_gone(one, other):
    one.execute("INSERT INTO t SELECT g, 0 FROM generate_series(4, 120000) g")
    one.execute("BEGIN; TRUNCATE t; INSERT INTO t SELECT g, -1 FROM generate_series(1, 200000) g")
    with other.connect() as watcher:
        one.pgconn.send_query(b"COMMIT")
        end = time.monotonic() + PATIENCE
        while watcher.execute("SELECT v FROM t WHERE k = 1").fetchall() == [(10,)]:
            assert time.monotonic() < end
        one.close()
    wait_until(lambda: other.value("SELECT count(*) FROM t") == 200_000, "the new rows are there")


def test_rows_that_wait_are_saved_before_a_retention_that_follows_them(one, other):
    one.execute(f"CREATE TABLE u {KINDS['series']}; INSERT INTO u VALUES (0, 0, now())")
    one.execute("BEGIN; DELETE FROM u; INSERT INTO u VALUES (1, 0, '2020-03-01Z'), (2, 0, now())")
    one.execute("ALTER TABLE u SET (retention = '2 days'); COMMIT")
    assert other.sql("SELECT k FROM u WHERE k = 2") == [(2,)]


def test_transactions_that_each_hold_the_others_table_do_not_stall(one, shared_cluster):
    one.execute("CREATE TABLE u AS TABLE t")
    together = threading.Barrier(2)

    def waits(node, tables):
        with node.connect() as connection:
            for _ in range(8):
                connection.execute(f"BEGIN; DELETE FROM {tables[0]} WHERE k = 1")
                together.wait(PATIENCE)
                began = time.monotonic()
                connection.execute(f"DELETE FROM {tables[1]} WHERE k = 2; COMMIT")
                yield time.monotonic() - began
                together.wait(PATIENCE)

    with ThreadPoolExecutor(2) as pool:
        assert min(pool.map(min, map(waits, shared_cluster.nodes, ["tu", "ut"]))) < 1.5
    assert rows(shared_cluster) == shared_cluster.sql("TABLE u") == [(3, 30)]


@pytest.mark.parametrize("last", ["ALTER TABLE t ENABLE ROW LEVEL SECURITY", "INSERT INTO t VALUES (9, 9); DROP TABLE spare"])
def test_archived_rows_go_only_once_their_archive_exists(one, other, last):
    one.execute("DROP TABLE IF EXISTS spare, bulk")
    one.execute("CREATE TABLE spare (k int); CREATE TABLE bulk (k int PRIMARY KEY)")
    slow_to_save = "INSERT INTO bulk SELECT generate_series(1, 50000)"
    one.execute(f"BEGIN; CREATE TABLE u AS TABLE t; DELETE FROM t; {slow_to_save}; {last}")
    with other.connect() as reader, ThreadPoolExecutor(1) as thread:
        commit = thread.submit(one.execute, "COMMIT")
        while not commit.done():
            places = "SELECT k FROM t WHERE k = 1 UNION ALL SELECT 1 FROM pg_tables WHERE tablename = 'u'"
            assert reader.execute(places).fetchall()
        commit.result()


def test_a_pin_shows_no_row_that_was_deleted_in_the_transaction_that_gave_it(one, other):
    one.execute("CREATE USER narrow PASSWORD 'a-long-secret'")
    one.execute("GRANT SELECT ON t TO narrow; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON t USING (k = 1)")
    with other.connect(user="narrow", password="a-long-secret") as narrow:
        [before] = narrow.execute("SELECT trefoil_snapshot()").fetchone()
        one.execute("DELETE FROM t WHERE k = 2; CREATE POLICY two ON t USING (k = 2)")
        with pytest.raises(errors.InsufficientPrivilege):
            narrow.execute(f"SET trefoil.snapshot = {before}; TABLE t")


def test_a_writer_gets_its_turn_between_transactions_that_delete(one, shared_cluster):
    commits, has_ended, has_begun = [], threading.Event(), threading.Event()

    def reload(k):
        with shared_cluster.node(k).connect() as connection:
            while not has_ended.is_set() and len(commits) < 200:
                connection.execute(f"BEGIN; DELETE FROM t WHERE k = {k}")
                has_ended.wait(0.05)
                connection.execute(f"{put((k, 0))}; COMMIT")
                commits.append(k)
                has_begun.set()

    with ThreadPoolExecutor(3) as pool:
        reloads = [pool.submit(reload, k) for k in (1, 2, 3)]
        assert has_begun.wait(PATIENCE)
        for k in range(10, 40):
            one.execute(put((k, 0)))
        has_ended.set()
        assert [it.result() for it in reloads] and len(commits) < 200


@pytest.mark.parametrize("kind", ["keyed", "series"])
def test_serializable_counts_a_row_that_do_nothing_has_passed_over_as_read(one, other, kind):
    one.execute(f"DROP TABLE t; CREATE TABLE t {KINDS[kind]}; CREATE TABLE u (k int); {FILL}")
    begin = "BEGIN ISOLATION LEVEL SERIALIZABLE"
    adopt = f"{begin}; INSERT INTO t VALUES ({{0}}, 0) ON CONFLICT DO NOTHING; INSERT INTO u VALUES ({{0}})".format
    purge = f"{begin}; DELETE FROM t WHERE k = {{}} AND k NOT IN (TABLE u); COMMIT".format
    one.execute(adopt(1))
    other.sql(purge(1))
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    one.execute(adopt(2))
    other.sql(purge(3))
    one.execute("COMMIT")
    assert (rows(other), other.sql("TABLE u")) == ([(2, 20)], [(2,)])
