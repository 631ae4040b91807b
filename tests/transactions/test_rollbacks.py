"""A transaction that is rolled back, fails or loses its client leaves nothing."""

import contextlib
import random
import threading

import psycopg2
import pytest
from psycopg import errors

from harness import eventually
from harness.conversation import assert_goes_as_with
from harness.steps.transactions import FILL, KINDS, LOOK, REPLACING, ROWS, goes_as_with, put, rows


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
    "undone": f"""BEGIN | DELETE FROM t WHERE k < 3 | {put((1, 11))} | {put((2, "x"))} | ROLLBACK | {LOOK}
        | BEGIN | TRUNCATE t | INSERT INTO t (k, v) SELECT 1, 1 / 0 | COMMIT | {LOOK}
        | DELETE FROM t; BEGIN | ROLLBACK | DELETE FROM t; ROLLBACK | TRUNCATE t; {put((7, 7))}; {put((8, "x"))}""",
    "inserts and updates": f"""BEGIN | {put((4, 40))} | UPDATE t SET v = v + 1 | {LOOK} | ROLLBACK | {LOOK}
        | {put((5, 50))}; {put((6, "x"))} | UPDATE t SET v = 0; SELECT 1 / 0 | {put((7, 70))}; COMMIT; {put((8, 80))}; ROLLBACK""",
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
        f"""BEGIN | ALTER TABLE t ADD w bigint | UPDATE t SET w = v | ALTER TABLE t DROP v
        | ALTER TABLE t RENAME w TO v | {put((4, 40))} | {end} | {LOOK}"""
        for end in ["ROLLBACK", "COMMIT"]
    ),
    "temporary tables": f"""CREATE TEMP TABLE t AS SELECT 0 AS k, 0 AS v | BEGIN | DISCARD TEMP | {LOOK} | ROLLBACK | {LOOK}
        | BEGIN | CREATE TEMP TABLE u (k int) | DISCARD TEMP | COMMIT | TABLE u""",
}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("name", CONVERSATIONS)
def test_a_transaction_that_writes_goes_as_with_postgres(other, postgres, name, kind):
    other.sql("DROP TABLE IF EXISTS t, u CASCADE")
    steps = f"CREATE TABLE t {KINDS[kind]} | {FILL} | {CONVERSATIONS[name]} | {LOOK} | DROP TABLE t"
    assert_goes_as_with(postgres, other, steps)


def test_a_client_or_a_node_that_vanishes_leaves_no_change_and_no_lock(cluster):
    cluster.sql(f"CREATE TABLE t {KINDS['keyed']}; {FILL}")
    leaving, doomed = cluster.node(2).connect(), cluster.node(1).connect()
    for k, connection in enumerate([leaving, doomed], 1):
        connection.execute(f"BEGIN; {put((k + 3, 0))}; DELETE FROM t WHERE k IN (SELECT generate_series({k}, {k})); TABLE t")
    leaving.close()
    cluster.node(1).kill()
    doomed.close()
    assert eventually(lambda: rows(cluster.node(2))) == ROWS
    eventually(lambda: cluster.node(2).sql(f"DELETE FROM t WHERE v < 30; {put((4, 40), (5, 50))}"))
    assert rows(cluster.node(2)) == [(3, 30), (4, 40), (5, 50)]


def test_rows_that_are_sent_one_by_one_show_at_the_commit(one, other, shared_cluster):
    new = [(k, -k) for k in range(2, 500)]
    with psycopg2.connect(other.url) as connection, connection.cursor() as cursor:
        cursor.executemany("DELETE FROM t WHERE k = %s", [[1], [2], [3]])
        cursor.executemany("INSERT INTO t VALUES (%s, %s)", new)
        assert rows(other) == ROWS
    connection.close()
    assert rows(other) == new
    shared_cluster.verify()


def test_a_deletion_does_not_outlive_the_archive_that_could_not_be_made(one, other):
    one.execute("BEGIN; CREATE TABLE u AS TABLE t; DELETE FROM t")
    other.sql("CREATE TABLE u (k int)")
    with pytest.raises(errors.DuplicateTable):
        one.execute("COMMIT")
    assert rows(other) == ROWS


@pytest.mark.parametrize(
    "write",
    ["UPDATE t SET v = v + 1", "INSERT INTO t SELECT max(k) + 1, 0 FROM t", "DELETE FROM t WHERE k = (SELECT min(k) FROM t)"],
)
def test_every_failing_end_of_a_transaction_undoes_its_writes(one, other, write):
    with pytest.raises(errors.DivisionByZero):
        one.execute(f"{write}; SELECT 1 / 0")
    one.execute(f"{write}; BEGIN")
    one.execute("ROLLBACK")
    one.execute(f"BEGIN; CREATE TABLE u (k int); {write}")
    other.sql("CREATE TABLE u (k int)")
    with pytest.raises(errors.DuplicateTable):
        one.execute("COMMIT")
    with pytest.raises(errors.DivisionByZero), one.pipeline():
        one.execute(write)
        one.execute("SELECT 1 / 0")
    assert rows(other) == ROWS


@pytest.mark.parametrize("table", [*KINDS.values(), REPLACING], ids=[*KINDS, "replacing"])
def test_a_batch_with_a_bad_row_saves_none(one, other, table):
    one.execute(f"CREATE TABLE u {table}")
    with pytest.raises(errors.InvalidTextRepresentation):
        one.cursor().executemany("INSERT INTO u (k, v) VALUES (%s, %s)", [*((k, "0") for k in range(40_000)), (-1, "x")])
    assert other.sql("TABLE u") == []


def test_changes_of_users_and_rights_are_undone(one, other):
    one.execute("CREATE USER stays PASSWORD 'a-long-secret'; GRANT SELECT ON t TO stays")
    one.execute("BEGIN; CREATE USER brief PASSWORD 'a-long-secret'; GRANT ALL ON t TO brief")
    one.execute("REVOKE SELECT ON t FROM stays; DROP USER stays")
    users = "SELECT usename FROM pg_user WHERE usename IN ('brief', 'stays')"
    assert (one.execute(users).fetchall(), other.sql(users)) == ([("brief",)], [("stays",)])
    one.execute("ROLLBACK")
    assert other.sql(users) == [("stays",)]
    with other.connect(user="stays", password="a-long-secret") as stays:
        assert stays.execute(LOOK).fetchall() == ROWS


def test_a_pipelines_truncate_removes_no_row_that_is_written_afterwards(one, other):
    with one.pipeline():
        one.execute("TRUNCATE t")
        one.execute("SELECT 1").fetchall()
        writer = threading.Thread(target=other.sql, args=[put((4, 40))])
        writer.start()
        writer.join(1)
    writer.join()
    assert rows(other) == [(4, 40)]


@pytest.mark.parametrize("removal", ["DELETE FROM u; TABLE u", "UPDATE u SET v = 0", "UPDATE u SET v = 0; TABLE u"])
def test_rows_that_are_moved_stay_where_they_were(one, other, removal):
    one.execute("CREATE TABLE u AS SELECT 7 AS k, 70 AS v")
    one.execute(f"BEGIN; DELETE FROM t; INSERT INTO t TABLE u; {removal}")
    one.close()
    assert (rows(other), other.sql("TABLE u")) == (ROWS, [(7, 70)])


def test_a_column_is_not_dropped_if_the_rows_that_were_copied_from_it_are_refused(one, other):
    one.execute("CREATE TABLE u (k int PRIMARY KEY); INSERT INTO u VALUES (1)")
    with pytest.raises(errors.UniqueViolation):
        one.execute("BEGIN; ALTER TABLE u ADD v int; INSERT INTO u TABLE t; ALTER TABLE t DROP v; COMMIT")
    assert rows(other) == ROWS


RELOADS = {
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
@pytest.mark.parametrize("name", RELOADS)
def test_a_reload_is_undone_or_saved_whole(other, postgres, name, kind):
    steps = RELOADS[name]
    goes_as_with(postgres, other, kind, f"BEGIN | {steps} | SELECT 1 / 0 | ROLLBACK | {LOOK} | BEGIN | {steps} | COMMIT")


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(2))
def test_random_transactions_go_as_with_postgres(other, postgres, kind, seed):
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
        steps += ["BEGIN", statement()]
        for _ in range(4):
            steps += ["SAVEPOINT s", statement(), statement(), statement()] + ["ROLLBACK TO s"] * draw.randrange(2)
        steps += [draw.choice(["COMMIT", "COMMIT", "ROLLBACK"]), LOOK]
    goes_as_with(postgres, other, kind, " | ".join(steps))


def test_a_duplicate_key_can_be_passed_over_in_a_savepoint(other, postgres):
    steps = f"BEGIN | UPDATE t SET v = 1 WHERE k = 1 | SAVEPOINT s | {put((2, 0))} | ROLLBACK TO s | {put((4, 0))} | COMMIT"
    goes_as_with(postgres, other, "keyed", steps)


@pytest.mark.parametrize(
    "step",
    ["REFRESH MATERIALIZED VIEW m", "CREATE MATERIALIZED VIEW n AS TABLE t", "REFRESH MATERIALIZED VIEW days"],
)
def test_a_deletion_is_undone_after_a_refresh(one, other, step):
    one.execute(f"DROP TABLE t; CREATE TABLE t {KINDS['series']}; {FILL}; CREATE MATERIALIZED VIEW m AS TABLE t")
    days = "SELECT time_bucket('1 day', time), sum(v) AS v FROM t GROUP BY 1"
    one.execute(f"CREATE MATERIALIZED VIEW days WITH (timescaledb.continuous) AS {days}")
    with contextlib.closing(other.connect()) as hanging_up:
        hanging_up.execute(f"BEGIN; DELETE FROM t WHERE k > 1; {step}")
    assert rows(other) == ROWS
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 1; {step}; COMMIT")
    assert other.value(f"SELECT sum(v) FROM {step.split()[3]}") == 10


def test_a_purge_is_refused_in_a_block(one, other):
    with pytest.raises(errors.ActiveSqlTransaction):
        one.execute("BEGIN; DELETE FROM t; PURGE TRASH")
    assert rows(other) == ROWS
