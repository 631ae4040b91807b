"""What an open transaction has written or read still means the same at its commit, or the transaction gets 40001."""

import contextlib
import random
import threading
import time

import pytest

from harness import PATIENCE, wait_until
from harness.known_issues import expect, known_issue
from harness.steps.transactions import KINDS, LOOK, in_background, outcome, put, rows, waiting

SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"


@pytest.fixture
def both(shared_cluster):
    """The empty tables `t` and `u` take no locks."""
    shared_cluster.sql(f"DROP TABLE IF EXISTS t, u, old CASCADE; CREATE TABLE t {KINDS['series']}; CREATE TABLE u {KINDS['series']}")
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(node.connect())) for node in shared_cluster.nodes[:2]]


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ("ALTER TABLE t ADD w int; ALTER TABLE t ADD site text PRIMARY KEY; COMMENT ON TABLE t IS 'why'", "COMMIT"),
        ("ALTER TABLE t ADD w int NOT NULL DEFAULT 7; ALTER TABLE t ALTER w DROP DEFAULT", "40001"),
        ("ALTER TABLE t ADD w int DEFAULT 7; ALTER TABLE t ALTER w DROP DEFAULT", "40001"),
        ("ALTER TABLE t ALTER v TYPE bigint USING coalesce(v, 7)", "40001"),
        ("ALTER TABLE t SET (on_duplicate = 'error')", "40001"),
    ],
)
@pytest.mark.parametrize("tables", ["t", "tu"], ids=["as_a_plain_write", "staged"])
def test_an_open_insert_commits_only_after_harmless_definitions(both, shared_cluster, change, expected, tables):
    for statement in "BEGIN", *(f"INSERT INTO {table} (k) VALUES (1)" for table in tables):
        both[0].execute(statement)
    both[1].execute(change)
    assert outcome(both[0], "COMMIT") == expected
    assert rows(shared_cluster) == [(1, None)] * (expected == "COMMIT")


@pytest.mark.parametrize(
    ("change", "expected"),
    [("ALTER TABLE t ALTER v TYPE bigint", "40001"), (f"DROP TABLE t; CREATE TABLE t {KINDS['series']}", "42P01")],
)
def test_a_transaction_gets_an_error_for_own_rows_that_it_can_no_longer_see(both, change, expected):
    both[0].execute(f"BEGIN; {put((1, 10))}")
    both[1].execute(change)
    assert outcome(both[0], LOOK) == expected


def test_a_truncate_leaves_no_row_from_after_its_transactions_snapshot(both, shared_cluster):
    both[0].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    both[1].execute(put((1, 10)))
    assert outcome(both[0], f"TRUNCATE t; {put((2, 20))}; COMMIT") == "40001"
    assert outcome(both[0], f"BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE t; {put((2, 20))}; COMMIT") == "COMMIT"
    assert rows(shared_cluster) == [(2, 20)]


@pytest.mark.parametrize("later", ["SELECT 1", "INSERT INTO t TABLE u"])
def test_nor_one_from_between_itself_and_a_later_snapshot(both, shared_cluster, later):
    both[1].execute(put((2, 20)))
    both[0].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE t")
    both[1].execute(f"{put((1, 10))}; INSERT INTO u TABLE t")
    assert outcome(both[0], f"{later}; COMMIT") == "40001"
    assert rows(shared_cluster) == [(1, 10), (2, 20)]


@known_issue("a definition takes the snapshot, and a TRUNCATE removes only that snapshot's rows")
def test_a_truncate_after_a_definition_commits_beside_a_writer(both):
    both[0].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE u ADD note text")
    both[1].execute(put((1, 10)))
    ending = outcome(both[0], "TRUNCATE t; COMMIT")
    assert ending in ("COMMIT", "40001")
    expect(ending == "COMMIT", ending)


@pytest.mark.parametrize(
    ("read", "change", "expected"),
    [
        ("t", f"ALTER TABLE t RENAME TO old; CREATE TABLE t {KINDS['series']}", "40001"),
        ("t", "ALTER TABLE t DROP v; ALTER TABLE t ADD v int", "40001"),
        ("of_t", "CREATE OR REPLACE VIEW of_t AS SELECT k FROM t WHERE false", "40001"),
        ("of_t", "ALTER TABLE t ADD w int; ALTER TABLE t ADD site text PRIMARY KEY", "COMMIT"),
    ],
)
def test_a_serializable_transaction_fails_if_what_it_has_read_is_replaced(both, read, change, expected):
    both[0].execute("CREATE VIEW of_t AS SELECT k FROM t")
    both[0].execute(f"{SERIALIZABLE}; TABLE {read}; INSERT INTO u (k) VALUES (1)")
    both[1].execute(f"{SERIALIZABLE}; TABLE u; {change}; COMMIT")
    assert outcome(both[0], "COMMIT") == expected


def test_a_lone_serializable_insert_that_passes_over_a_row_does_not_commit_after_its_deletion(both, shared_cluster):
    """In one order no row of the key is left, and in the other two are."""
    inserter, deleter = both
    inserter.execute("SET default_transaction_isolation = serializable")
    pauses = random.Random(1)
    for key in range(40):
        deleter.execute(put((key, 0)))
        deleter.execute(f"{SERIALIZABLE}; DELETE FROM t WHERE k = {key}")
        outcomes = []
        commit = threading.Timer(pauses.random() / 200, lambda outcomes=outcomes: outcomes.append(outcome(deleter, "COMMIT")))
        commit.start()
        time.sleep(pauses.random() / 200)
        outcomes.append(outcome(inserter, f"INSERT INTO t VALUES ({key}, 1, '2026-03-01Z'), ({key}, 1, '2025-03-01Z') ON CONFLICT DO NOTHING"))
        commit.join()
        assert "40001" in outcomes or shared_cluster.value(f"SELECT count(*) FROM t WHERE k = {key}") != 1, outcomes


def test_a_lone_delete_of_many_ordinary_rows_waits_for_their_locks(both, shared_cluster):
    both[0].execute(f"DROP TABLE t; CREATE TABLE t {KINDS['keyed']}")
    both[0].execute("INSERT INTO t SELECT g, 0 FROM generate_series(1, 100001) g")
    both[0].execute("BEGIN; UPDATE t SET v = 1 WHERE k = 1; INSERT INTO t VALUES (0, 0)")
    both[1].execute("SET lock_timeout = '200ms'")
    assert outcome(both[1], "DELETE FROM t") == "55P03"
    both[1].execute("RESET lock_timeout")
    with waiting(both[1], "DELETE FROM t", "DELETE 100002"):
        both[0].execute("COMMIT")
    assert rows(shared_cluster) == []


def test_a_rollback_to_a_savepoint_forgets_a_change_of_type_and_lets_the_writers_go(both, shared_cluster):
    both[0].execute("BEGIN; SAVEPOINT s; ALTER TABLE t ALTER v TYPE bigint; ROLLBACK TO s")
    both[1].execute("SET statement_timeout = '20s'")
    inserting = in_background(both[1], put((1, 10)))
    while not inserting.done():
        # A hold lasts for 30 s while its transaction is busy.
        both[0].execute("TABLE u")
    assert inserting.result() == "INSERT 0 1"
    assert outcome(both[0], "INSERT INTO u (k) VALUES (1); COMMIT") == "COMMIT"
    assert shared_cluster.value("SELECT count(*) FROM t, u") == 1


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_held_snapshot_writes_to_no_window_that_was_restored_or_replaced_since(both, shared_cluster, is_replaced):
    own, other = both
    old = "date_trunc('day', now()) - interval '10 days'"
    other.execute(f"ALTER TABLE t SET (time_window = '1 day'); INSERT INTO t VALUES (1, 1, {old})")
    hold = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
    if is_replaced:
        own.execute(hold)
    other.execute("ALTER TABLE t SET (retention = '3 days')")
    wait_until(lambda: rows(shared_cluster) == [], "the window has expired")
    # A deletion outdates the expired window, so that another takes its place.
    (other if is_replaced else own).execute("DELETE FROM t WHERE k = 1" if is_replaced else hold)
    other.execute("ALTER TABLE t RESET (retention)")
    assert outcome(own, "UPDATE t SET v = 2" if is_replaced else f"INSERT INTO t VALUES (2, 2, {old})") == "40001"


@pytest.mark.parametrize("deletion", ["TRUNCATE t", "DELETE FROM t WHERE k = 1"])
@pytest.mark.parametrize("counted_days", [1, 2])
def test_a_lone_deletion_takes_all_rows_of_a_concurrent_insert_or_none(both, shared_cluster, deletion, counted_days):
    deleter, inserter = both
    deleter.execute("ALTER TABLE t SET (time_window = '1 day')")
    pauses = random.Random(1)
    for _ in range(30):
        deleter.execute(f"TRUNCATE t; INSERT INTO t SELECT 1, 0, '2026-03-01 01:00Z'::timestamptz + g * interval '1 day' FROM generate_series(0, {counted_days - 1}) g")
        inserter.execute("BEGIN; INSERT INTO t VALUES (1, 100, '2026-03-01Z'), (1, -100, '2026-04-01Z'); TABLE t")
        deleting = in_background(deleter, deletion)
        time.sleep(pauses.random() / 300)
        inserter.execute("COMMIT")
        assert deleting.result(PATIENCE).startswith(deletion.split()[0])
        assert rows(shared_cluster) in ([], [(1, -100), (1, 100)], [(1, 100), (1, -100)])


def test_an_insert_of_only_defaults_is_an_open_write_like_any_other(both):
    both[0].execute(f"DROP TABLE t; CREATE TABLE t {KINDS['keyless']}")
    both[0].execute("BEGIN; INSERT INTO t DEFAULT VALUES")
    both[1].execute("ALTER TABLE t ADD w int NOT NULL DEFAULT 7")
    assert outcome(both[0], "COMMIT") == "40001"
