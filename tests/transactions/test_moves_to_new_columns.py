"""A transaction that fails, even in its COMMIT, loses no value that it has moved to a new column."""

import contextlib

import pytest
from psycopg import errors

from harness.steps.transactions import SPOILT, spoil

MOVE = "ALTER TABLE t ADD w int; UPDATE t SET w = v, v = NULL"
GRANT = "GRANT SELECT ON t TO PUBLIC"
CLOSINGS = ["REVOKE SELECT ON t FROM PUBLIC", "ALTER TABLE t ENABLE ROW LEVEL SECURITY", "DROP POLICY p ON t"]


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, side, spare, spoilt")
    shared_cluster.sql("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10), (2, 20)")
    shared_cluster.sql("CREATE TABLE side (k int PRIMARY KEY, v int); INSERT INTO side VALUES (1, 11), (2, 21)")
    shared_cluster.sql("CREATE TABLE spare (k int); CREATE POLICY p ON t USING (k = 1)")
    with contextlib.closing(shared_cluster.connect()) as connection:
        yield connection


def look(connection, table="t"):
    cursor = connection.execute(f"TABLE {table} ORDER BY k")
    return [it.name for it in cursor.description], cursor.fetchall()


def assert_failed_commit_changes_nothing(connection, cluster, statements):
    cluster.sql(SPOILT)
    before = look(connection), look(connection, "side")
    connection.execute(f"BEGIN; {statements}")
    spoil(connection, cluster)
    with pytest.raises(errors.SerializationFailure):
        connection.execute("COMMIT")
    assert (look(connection), look(connection, "side")) == before


MOVES = {
    "grant": f"{MOVE}; {GRANT}",
    "drop": f"{MOVE}; DROP TABLE spare",
    "another table's revoke": f"{MOVE}; REVOKE SELECT ON side FROM PUBLIC",
    "default": f"ALTER TABLE t ADD x int; ALTER TABLE t ALTER x SET DEFAULT 1; {MOVE}; {GRANT}",
    "by the client": f"ALTER TABLE t ADD w int; UPDATE t SET w = k * 10, v = NULL; {GRANT}",
    "upsert": f"""ALTER TABLE t ADD w int; INSERT INTO t SELECT k, NULL, v FROM t
        ON CONFLICT (k) DO UPDATE SET v = excluded.v, w = excluded.w; {GRANT}""",
    "from another table": f"""ALTER TABLE t ADD w int; UPDATE t SET w = side.v FROM side WHERE side.k = t.k;
        UPDATE side SET v = NULL; {GRANT}""",
    "in two updates": f"ALTER TABLE t ADD w int; UPDATE t SET w = v; UPDATE t SET v = NULL; {GRANT}",
    "upsert of another table": f"""ALTER TABLE t ADD w int; UPDATE t SET w = side.v FROM side WHERE side.k = t.k;
        INSERT INTO side VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET v = excluded.v; {GRANT}""",
    "taken name": """ALTER TABLE t RENAME v TO old; ALTER TABLE t ADD v bigint; UPDATE t SET v = old, old = NULL;
        ALTER TABLE t DROP old""",
}


@pytest.mark.parametrize("name", MOVES)
def test_a_commit_that_fails_loses_no_value_that_it_moves_to_a_new_column(one, shared_cluster, name):
    assert_failed_commit_changes_nothing(one, shared_cluster, MOVES[name])


@pytest.mark.parametrize("name", MOVES)
def test_nor_does_a_transaction_that_fails_before_its_commit(one, name):
    with pytest.raises(errors.DivisionByZero):
        one.execute(f"{MOVES[name]}; SELECT 1 / 0")
    assert one.execute("TABLE t UNION ALL TABLE side ORDER BY v").fetchall() == [(1, 10), (1, 11), (2, 20), (2, 21)]


@pytest.mark.parametrize("name", MOVES)
def test_one_that_succeeds_leaves_what_its_transaction_saw(one, shared_cluster, name):
    one.execute(f"BEGIN; {MOVES[name]}")
    seen = look(one)
    one.execute("COMMIT")
    with shared_cluster.node(2).connect() as other:
        assert look(other) == seen


@pytest.mark.parametrize("change", ["UPDATE t SET w = v", "DELETE FROM t WHERE k = 2; UPDATE t SET w = v, v = NULL"])
def test_a_commit_whose_definitions_are_refused_changes_no_value(node, change):
    node.sql("CREATE USER acme PASSWORD 'a-long-secret'; GRANT admin TO acme")
    node.sql("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10)")
    with node.connect(user="acme", password="a-long-secret") as acme:
        acme.execute(f"BEGIN; ALTER TABLE t ADD w int; {change}; {GRANT}")
        node.sql("REVOKE admin FROM acme")
        with pytest.raises(errors.InsufficientPrivilege):
            acme.execute("COMMIT")
    assert node.sql("TABLE t") == [(1, 10)]


@pytest.mark.parametrize("closing", CLOSINGS)
@pytest.mark.parametrize(
    ("move", "left"),
    [
        (MOVE, [(1, None, 10), (2, None, 20)]),
        ("ALTER TABLE t ADD w int; UPDATE t SET w = (SELECT max(v) FROM side); DELETE FROM side", [(1, 10, 21), (2, 20, 21)]),
    ],
)
def test_a_move_commits_with_a_loss_of_rights(one, closing, move, left):
    one.execute(f"BEGIN; {closing}; {move}; COMMIT")
    assert look(one) == (["k", "v", "w"], left)


@pytest.mark.parametrize("closing", CLOSINGS)
def test_a_backfill_is_not_refused_for_what_else_its_migration_changes(one, closing):
    one.execute("BEGIN; ALTER TABLE t ADD w int; DELETE FROM t WHERE k = 2; UPDATE t SET w = v")
    one.execute(f"{closing}; UPDATE side SET v = v + 1; COMMIT")
    one.execute("BEGIN; ALTER TABLE t ADD x int; UPDATE t SET x = k, v = 0; UPDATE t SET w = w + 1")
    one.execute(f"CREATE POLICY q ON t USING (k = 1); {closing.replace(' p ', ' q ')}; COMMIT")
    assert one.execute("TABLE t").fetchall() == [(1, 0, 11, 1)]


def test_nor_for_deleting_the_rows_that_a_join_has_left_unfilled(one):
    one.execute("BEGIN; ALTER TABLE t ADD w int; UPDATE t SET w = side.v FROM side WHERE side.k = t.k AND t.k = 1")
    one.execute(f"DELETE FROM t WHERE w IS NULL; {CLOSINGS[1]}; COMMIT")
    assert one.execute("TABLE t").fetchall() == [(1, 10, 11)]


def test_values_that_a_client_carries_to_a_new_column_outlast_a_failed_commit_with_a_revoke(one, shared_cluster):
    move = f"ALTER TABLE t ADD w int; UPDATE t SET w = 10, v = NULL WHERE k = 1; {CLOSINGS[0]}"
    assert_failed_commit_changes_nothing(one, shared_cluster, move)
