"""Two SERIALIZABLE transactions do not each miss the other's writes, and those that miss nothing both commit."""

import contextlib

import pytest
from psycopg import errors

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"


@pytest.fixture
def both(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS t, u CASCADE; DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s")
    for table in "t", "u", "s.t":
        shared_cluster.sql(f"CREATE TABLE {table} (k int PRIMARY KEY, v int); INSERT INTO {table} VALUES (1, 1), (2, 2)")
    shared_cluster.sql("CREATE VIEW of_t AS TABLE t; CREATE VIEW of_u AS TABLE u")
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(node.connect())) for node in shared_cluster.nodes[:2]]


@pytest.mark.parametrize(
    "read",
    [
        "UPDATE {} SET v = 0",
        "UPDATE {} SET v = 0 WHERE v > %(least)s",
        "DELETE FROM {} WHERE k = 7",
        "SELECT count(*) FROM of_{} WHERE v > %(least)s",
        "PREPARE p AS TABLE {}; EXECUTE p",
    ],
)
def test_two_transactions_do_not_both_miss_the_others_row(both, read):
    for connection, (own, others) in zip(both, ["tu", "ut"], strict=True):
        connection.execute(f"{BEGIN}; INSERT INTO {own} VALUES (7, 7)")
        connection.execute(read.format(others), {"least": 5} if "%" in read else None)
    both[0].execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        both[1].execute("COMMIT")


@pytest.mark.parametrize(
    "read",
    ["UPDATE t SET v = 0 WHERE k = 1", "DELETE FROM t WHERE v = 1", "TABLE u", "SELECT k AS t FROM u", "TABLE s.t", "TABLE of_u"],
)
def test_a_transaction_commits_beside_one_that_wrote_what_it_has_not_read(both, read):
    both[0].execute(f"{BEGIN}; INSERT INTO u VALUES (7, 7); {read}")
    both[1].execute(f"{BEGIN}; INSERT INTO t VALUES (7, 7); UPDATE t SET v = 5 WHERE k = 2; COMMIT")
    both[0].execute("COMMIT")
    assert both[1].execute("SELECT count(*) FROM t JOIN u USING (k) WHERE k = 7").fetchone() == (1,)


def test_a_row_that_its_own_write_hides_makes_up_for_none_that_it_has_missed(both):
    both[0].execute(f"{BEGIN}; INSERT INTO t VALUES (1, 9), (5, 9) ON CONFLICT (k) DO UPDATE SET v = excluded.v")
    both[0].execute("UPDATE t SET v = 0 WHERE v = 1")
    both[1].execute(f"{BEGIN}; DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (3, 1); UPDATE t SET v = 0 WHERE v = 9; COMMIT")
    with pytest.raises(errors.SerializationFailure):
        both[0].execute("COMMIT")
