"""A transaction that fails loses no row that it deleted, and its end says truly what stays."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest
from psycopg import errors

from harness import PATIENCE, eventually
from harness.conversation import assert_goes_as_with
from harness.steps.rollbacks import BULKY, FILL, KINDS, LOOK, ROWS, SAVE_EARLY, put, rows


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u CASCADE")
    with shared_cluster.node(1).connect() as connection:
        connection.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}")
        yield connection


@pytest.fixture
def other(shared_cluster):
    return shared_cluster.node(2)


CONVERSATIONS = {
    "undone": f"""BEGIN | DELETE FROM t WHERE k < 3 | {put((1, 11))} | {put((2, "x"))} | ROLLBACK | {LOOK}
        | BEGIN | TRUNCATE t | INSERT INTO t (k, v) SELECT 1, 1 / 0 | COMMIT | {LOOK}
        | DELETE FROM t; BEGIN | ROLLBACK | DELETE FROM t; ROLLBACK | TRUNCATE t; {put((7, 7))}; {put((8, "x"))}""",
    "a namesake": """CREATE SCHEMA staging | CREATE TABLE staging.t AS SELECT 0 AS k | BEGIN | TRUNCATE t
        | INSERT INTO t (k) SELECT 1 / k FROM staging.t | ROLLBACK | DROP SCHEMA staging CASCADE""",
    "committed": f"""BEGIN | DELETE FROM t WHERE k = 1 | DELETE FROM t WHERE t.v < 30 | {put((1, 11), (4, 40))}
        | {put((2, 21))} | COMMIT | {LOOK} | BEGIN | DELETE FROM t WHERE k = 1 | UPDATE t SET v = v + 1 | COMMIT""",
    "read back": f"""CREATE VIEW w AS SELECT k FROM t | BEGIN | DELETE FROM t WHERE k = 1 | SELECT count(*) FROM w
        | DELETE FROM t WHERE k = 2 | DELETE FROM t WHERE k = (SELECT min(k) FROM t) | {put((3, 31), (5, 50))}
        | DELETE FROM t WHERE k = 5 | {LOOK} | COMMIT | DROP VIEW w""",
    "savepoints": f"""BEGIN | DELETE FROM t WHERE k = 1 | SAVEPOINT a | DELETE FROM t WHERE k = 2 | {put((1, 11))}
        | ROLLBACK TO a | {put((1, 12))} | SAVEPOINT b | {LOOK} | ROLLBACK TO b | COMMIT""",
    "definitions": """BEGIN | DELETE FROM t | DROP TABLE t | ROLLBACK | BEGIN | DELETE FROM t WHERE k = 1
        | ALTER TABLE t ADD w int | INSERT INTO t (k, w) VALUES (1, 5) | ALTER TABLE t RENAME TO u | COMMIT
        | SELECT k, w FROM u ORDER BY k | ALTER TABLE u RENAME TO t""",
    "a widened column": " | ".join(
        f"""BEGIN | ALTER TABLE t ADD w bigint | UPDATE t SET w = v WHERE {end == "COMMIT"} | ALTER TABLE t DROP v
        | ALTER TABLE t RENAME w TO v | {put((4, 40))} | {end} | {LOOK}"""
        for end in ["ROLLBACK", "COMMIT"]
    ),
    "temporary tables": f"""CREATE TEMP TABLE t AS SELECT 0 AS k, 0 AS v | BEGIN | DISCARD TEMP | {LOOK} | ROLLBACK | {LOOK}
        | BEGIN | CREATE TEMP TABLE u (k int) | DISCARD TEMP | COMMIT | TABLE u""",
}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("name", CONVERSATIONS)
def test_a_transaction_that_deletes_goes_as_with_postgres(other, postgres, name, kind):
    other.sql("DROP TABLE IF EXISTS t, u CASCADE")
    steps = f"CREATE TABLE t {KINDS[kind]} | {FILL} | {CONVERSATIONS[name]} | {LOOK} | DROP TABLE t"
    assert_goes_as_with(postgres, other, steps)


def test_a_client_or_a_node_that_vanishes_deletes_nothing(cluster):
    cluster.sql(f"CREATE TABLE t {KINDS['keyless']}; {FILL}")
    leaving, doomed = cluster.node(2).connect(), cluster.node(1).connect()
    for connection in leaving, doomed:
        connection.execute("BEGIN; DELETE FROM t WHERE k IN (SELECT generate_series(1, 2))")
    leaving.close()
    cluster.node(1).kill()
    doomed.close()
    assert eventually(lambda: rows(cluster.node(2))) == ROWS


def test_a_deletion_of_many_rows_waits_too(one, other):
    one.execute("INSERT INTO t SELECT g, 0 FROM generate_series(4, 120000) g")
    one.execute("BEGIN; TRUNCATE t; ROLLBACK")
    one.execute(f"BEGIN; DELETE FROM t; {put((1, 11))}")
    other.sql(put((0, 0)))
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    assert other.value("SELECT count(*) FROM t") == 120_001
    one.execute(f"BEGIN; TRUNCATE t; {put((1, 11))}; COMMIT")
    assert rows(other) == [(1, 11)]


def test_rows_that_follow_a_deletion_one_by_one_come_with_it(one, other, shared_cluster):
    new = [(k, -k) for k in range(2, 500)]
    with psycopg2.connect(other.url) as connection, connection.cursor() as cursor:
        cursor.executemany("DELETE FROM t WHERE k = %s", [[1], [2], [3]])
        cursor.executemany("INSERT INTO t VALUES (%s, %s)", new)
        assert rows(other) == ROWS
    connection.close()
    assert rows(other) == new
    shared_cluster.verify()


def test_a_commit_that_meets_anothers_write_or_a_taken_key_changes_nothing(one, other):
    one.execute(f"BEGIN; DELETE FROM t WHERE k = 1; {put((4, 40))}")
    other.sql("UPDATE t SET v = 0 WHERE k = 1")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    with pytest.raises((errors.UniqueViolation, errors.SerializationFailure), match="key"):
        one.execute(f"BEGIN; DELETE FROM t WHERE k = 1; {put((2, 21))}; COMMIT")
    assert rows(other) == [(1, 0), *ROWS[1:]]


def test_a_deletion_does_not_outlive_the_archive_that_could_not_be_made(one, other):
    one.execute("BEGIN; CREATE TABLE u AS TABLE t; DELETE FROM t")
    other.sql("CREATE TABLE u (k int)")
    with pytest.raises(errors.DuplicateTable):
        one.execute("COMMIT")
    assert rows(other) == ROWS


@pytest.mark.parametrize(
    ("write", "note"),
    [
        ("UPDATE t SET v = v + 1", "stay updated"),
        ("INSERT INTO t SELECT max(k) + 1, 0 FROM t", "stay saved"),
        (f"DELETE FROM t WHERE k = (SELECT min(k) FROM t); {'; '.join(SAVE_EARLY)}", "stay deleted"),
    ],
)
def test_every_end_of_a_transaction_owns_up_to_what_stays(one, other, write, note):
    one.execute(BULKY)
    with pytest.raises(errors.DivisionByZero, match=note):
        one.execute(f"{write}; SELECT 1 / 0")
    one.execute(f"{write}; BEGIN")
    with pytest.raises(errors.InvalidTransactionState):
        one.execute("ROLLBACK")
    one.execute(f"BEGIN; CREATE TABLE u (k int); {write}")
    other.sql("CREATE TABLE u (k int)")
    with pytest.raises(errors.DuplicateTable, match=note):
        one.execute("COMMIT")
    with pytest.raises(errors.DivisionByZero) as raised:
        one.execute("SELECT 1; SELECT 1 / 0")
    assert "stay" not in str(raised.value)


def test_a_pipelines_truncate_removes_no_row_that_is_written_afterwards(one, other):
    with one.pipeline():
        one.execute("TRUNCATE t")
        one.execute("SELECT 1").fetchall()
        writer = threading.Thread(target=other.sql, args=[put((4, 40))])
        writer.start()
        writer.join(1)
    writer.join()
    assert rows(other) == [(4, 40)]


@pytest.mark.parametrize("change", ["UPDATE t SET v = u.v FROM u", "DELETE FROM t WHERE k IN (SELECT v FROM u)"])
def test_a_change_that_reads_another_table_takes_the_transactions_snapshot(one, other, change):
    one.execute("CREATE TABLE u AS SELECT 1 AS v")
    one.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {change}")
    other.sql("UPDATE u SET v = 2")
    assert one.execute("TABLE u").fetchall() == [(1,)]
    with pytest.raises(errors.FeatureNotSupported):
        one.execute(change)
    one.close()


def test_a_long_insert_from_a_query_is_one_write(one, other):
    one.execute("CREATE TABLE u (k int PRIMARY KEY, note text)")
    insert = "INSERT INTO u SELECT g % 90000, repeat('x', 1000) || g FROM generate_series({}, 90000) g ORDER BY g".format
    with pytest.raises(errors.UniqueViolation):
        one.execute(insert(0))
    assert other.value("SELECT count(*) FROM u") == 0
    assert one.execute(insert(1)).rowcount == 90_000


@pytest.mark.parametrize("last_key", [1, 4])
def test_an_insert_of_over_a_gibibyte_with_a_key_twice_saves_nothing(one, other, last_key):
    one.execute("ALTER TABLE t ADD note text")
    with pytest.raises(errors.UniqueViolation):
        one.execute(
            f"INSERT INTO t SELECT coalesce(nullif(g, 140000), {last_key}), 0, repeat('x', 8000) "
            "FROM generate_series(4, 140000) g"
        )
    assert rows(other) == ROWS


def test_an_insert_of_over_four_million_rows_saves_each_once(one, other):
    one.execute("CREATE TABLE u (a bigint, b bigint, c bigint)")
    count = one.execute("INSERT INTO u SELECT g, g, g FROM generate_series(1::bigint, 7500000) g").rowcount
    assert (count, other.value("SELECT count(*) FROM u")) == (7_500_000, 7_500_000)


@pytest.mark.parametrize("removal", ["DELETE FROM u; TABLE u", "UPDATE u SET v = 0", "UPDATE u SET v = 0; TABLE u"])
def test_rows_that_are_moved_are_never_gone_from_both_tables(one, other, removal):
    one.execute("CREATE TABLE u AS SELECT 7 AS k, 70 AS v")
    one.execute(f"BEGIN; DELETE FROM t; INSERT INTO t TABLE u; {removal}")
    one.close()
    assert (7, 70) in other.sql("TABLE t UNION TABLE u")


def test_now_stands_still_in_a_transaction_and_the_statements_time_does_not(one):
    one.execute("CREATE TABLE u (k int, at timestamptz DEFAULT now())")
    times, seen = "SELECT now(), statement_timestamp(), clock_timestamp() FROM t WHERE k = 1", []
    for _ in range(2):
        with one.transaction():
            own = [one.execute(times).fetchone() for _ in range(8)]
            one.execute("INSERT INTO u (k) VALUES (1); INSERT INTO u VALUES (2, current_timestamp)")
            assert one.execute("SELECT count(*) FROM u WHERE at = now()").fetchone() == (2,)
            assert one.execute("SELECT count(*) FROM u WHERE at = timestamptz 'now'").fetchone() == (2,)
        assert [len(set(column)) for column in zip(*own, strict=True)] == [1, 8, 8]
        seen.append(own[0][0])
    assert seen[0] < seen[1] < one.execute(times).fetchone()[0]


def test_a_write_does_not_follow_a_deletion_into_a_table_that_has_replaced_its_own(one, other):
    one.execute("BEGIN; DELETE FROM t WHERE k = 1")
    other.sql("CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t")
    with pytest.raises(errors.UndefinedTable):
        one.execute(put((1, 11)))
    assert rows(other) == ROWS


def test_a_column_is_not_dropped_if_the_rows_that_were_copied_from_it_are_refused(one, other):
    one.execute("CREATE TABLE u (k int PRIMARY KEY); INSERT INTO u VALUES (1)")
    with pytest.raises(errors.UniqueViolation):
        one.execute("BEGIN; ALTER TABLE u ADD v int; INSERT INTO u TABLE t; ALTER TABLE t DROP v; COMMIT")
    assert rows(other) == ROWS


def test_a_refresh_that_would_lack_its_transactions_writes_is_refused(one):
    one.execute("CREATE TABLE u AS SELECT 7 AS k, 70 AS v; CREATE MATERIALIZED VIEW m AS TABLE t")
    one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t; INSERT INTO t TABLE u")
    with pytest.raises(errors.FeatureNotSupported):
        one.execute("REFRESH MATERIALIZED VIEW m")


def test_transactions_that_delete_the_same_rows_take_turns(one, shared_cluster):
    one.execute("INSERT INTO t SELECT g, 0 FROM generate_series(4, 30) g")
    together = threading.Barrier(2)

    def purge(node):
        deleted, failures = 0, 0
        with node.connect() as connection:
            for k in range(1, 31):
                together.wait(PATIENCE)
                try:
                    with connection.transaction():
                        count = connection.execute("DELETE FROM t WHERE k <= %s", [k]).rowcount
                    deleted += count
                except errors.SerializationFailure:
                    failures += 1
        return deleted, failures

    with ThreadPoolExecutor(2) as pool:
        deleted, failures = map(sum, zip(*pool.map(purge, shared_cluster.nodes[:2]), strict=True))
    # A stall of the host can end a turn early.
    assert deleted == 30 and failures < 5


def test_a_day_keeps_its_rows_if_the_day_that_they_move_to_refuses_them(one, other):
    one.execute(f"CREATE TABLE u {KINDS['series']} WITH (time_window = '1 day')")
    one.execute("INSERT INTO u VALUES (1, 10, '2020-03-01Z'), (2, 20, '2026-03-01Z')")
    one.execute("BEGIN; DELETE FROM u; INSERT INTO u VALUES (1, 10), (2, 20)")
    other.sql("UPDATE u SET v = 0 WHERE k = 2")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    assert other.sql("SELECT k, v FROM u ORDER BY k") == [(1, 10), (2, 0)]
