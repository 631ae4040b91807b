"""What is lost when a transaction's changes are saved before its commit. See docs/known-issues.md."""

import contextlib

import psycopg
import pytest
from psycopg import errors

from harness import eventually
from harness.known_issues import StillBroken, known_issue

BULKY = f"CREATE TABLE bulky ({', '.join(f'v{it} float8' for it in range(32))})"
#: Too large to wait for the commit.
LARGE = f"INSERT INTO bulky SELECT {', '.join(['random()'] * 32)} FROM generate_series(1, 240000)"


@pytest.fixture
def node(up):
    return up(1, memory="1GiB")


def fill(node, table, rows):
    node.sql(f"CREATE TABLE {table} (time timestamptz, k int, v int, PRIMARY KEY (time, k))")
    node.sql(f"""INSERT INTO {table} SELECT '2026-03-01Z'::timestamptz + g / 100 * interval '1 s', g % 100, 100
        FROM generate_series(0, {rows - 1}) g""")
    eventually(lambda: node.sql(f"SELECT count(*) FROM {table}"))


@known_issue("the rows are saved for the query, and the column is not")
def test_a_large_move_to_a_new_column_that_is_read_back_outlasts_a_rollback(node, db):
    fill(node, "t", 1_500_000)
    with contextlib.suppress(psycopg.Error):
        db.execute("BEGIN; ALTER TABLE t ADD w bigint; UPDATE t SET w = v, v = NULL; SELECT count(w) FROM t")
    with contextlib.suppress(errors.InvalidTransactionState):
        db.execute("ROLLBACK")
    if (left := eventually(lambda: node.value("SELECT count(v) FROM t"))) != 1_500_000:
        raise StillBroken(f"{left} values are left")


@known_issue("its reads are checked only after its deletion has been saved")
def test_a_large_serializable_reload_beside_another_writer_leaves_the_old_rows_or_the_new(node, db):
    fill(node, "t", 2_000_000), fill(node, "staging", 2_000_000)
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM t WHERE time >= (SELECT min(time) FROM staging)")
    eventually(lambda: node.sql("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES ('2026-03-05Z', 500, 1); COMMIT"))
    with contextlib.suppress(errors.SerializationFailure):
        db.execute("INSERT INTO t TABLE staging; COMMIT")
    if (left := eventually(lambda: node.value("SELECT count(*) FROM t WHERE k < 100"))) != 2_000_000:
        raise StillBroken(f"{left} rows are left")


@known_issue("so many deleted keys are not listed, so all changes until then count as its own")
def test_a_large_deletion_that_is_saved_early_hides_no_update_of_anothers(node, db):
    fill(node, "t", 200_000)
    node.sql(f"{BULKY}; INSERT INTO t VALUES ('2026-03-05Z', 1, 100)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE time < '2026-03-02Z'")
    assert db.execute("SELECT v FROM t").fetchall() == [(100,)]
    node.sql("UPDATE t SET v = v + 10 WHERE time = '2026-03-05Z'")
    with contextlib.suppress(errors.SerializationFailure):
        db.execute(LARGE)
        db.execute("INSERT INTO t VALUES ('2026-03-05Z', 1, 101) ON CONFLICT (time, k) DO UPDATE SET v = excluded.v; COMMIT")
        raise StillBroken("it has overwritten the other's update")
