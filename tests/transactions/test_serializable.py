"""Two SERIALIZABLE transactions do not each miss the other's writes, and those that read no table of the other's both commit."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors

from harness import PATIENCE, eventually, wait_until
from harness.relays import Relays
from harness.steps.old_disks import reboot
from harness.steps.self_healing import until_whole
from harness.steps.transactions import KINDS, in_background, outcome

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
    ["UPDATE u SET v = 0 WHERE k = 1", "DELETE FROM s.t WHERE v = 1", "INSERT INTO u VALUES (8, 8)", "TABLE u", "SELECT k AS t FROM u", "TABLE s.t", "TABLE of_u"],
)
def test_a_transaction_commits_beside_one_that_wrote_what_it_has_not_read(both, read):
    both[0].execute(f"{BEGIN}; INSERT INTO u VALUES (7, 7); {read}")
    both[1].execute(f"{BEGIN}; INSERT INTO t VALUES (7, 7); UPDATE t SET v = 5 WHERE k = 2; COMMIT")
    both[0].execute("COMMIT")
    assert both[1].execute("SELECT count(*) FROM t JOIN u USING (k) WHERE k = 7").fetchone() == (1,)


def test_a_row_that_its_own_write_hides_makes_up_for_none_that_it_has_missed(both):
    both[0].execute(f"{BEGIN}; INSERT INTO t VALUES (1, 9), (5, 9) ON CONFLICT (k) DO UPDATE SET v = excluded.v")
    both[0].execute("UPDATE t SET v = 0 WHERE v = 1")
    both[1].execute(f"{BEGIN}; INSERT INTO t VALUES (3, 1); UPDATE t SET v = 0 WHERE v = 9; COMMIT")
    with pytest.raises(errors.SerializationFailure):
        both[0].execute("COMMIT")


@pytest.mark.parametrize(
    ("lone", "parameters"),
    [
        ("INSERT INTO u SELECT 7, count(*) FROM t", None),
        ("INSERT INTO u SELECT 7, count(*) FROM t; SELECT 1", None),
        ("INSERT INTO u VALUES (%s, (SELECT count(*) FROM t))", [7]),
        ("UPDATE u SET v = v + %s + (SELECT count(*) FROM t) WHERE k = 1", [0]),
    ],
)
def test_a_statement_outside_begin_counts_as_a_serializable_transaction(both, shared_cluster, lone, parameters):
    both[0].execute(f"{BEGIN}; INSERT INTO t SELECT 7, sum(v) FROM u")
    both[1].execute("SET default_transaction_isolation = serializable")
    assert both[1].execute(lone, parameters).rowcount == 1
    assert shared_cluster.value("SELECT sum(v) FROM u") == 5
    with pytest.raises(errors.SerializationFailure):
        both[0].execute("COMMIT")


@pytest.mark.parametrize(
    ("copy", "change"),
    [
        ("k + 2, v FROM t WHERE k = 1", "INSERT INTO t VALUES (7, 7)"),
        ("k + 2, v FROM of_t WHERE k = 1", "UPDATE t SET v = 0 WHERE k = 2"),
        ("3, sum(v) FROM t WHERE k = 1 AND now() > '2020-01-01'", "DELETE FROM t WHERE k = 2"),
        ("3, 1 WHERE NOT EXISTS (SELECT FROM t WHERE k = 8)", "INSERT INTO t VALUES (7, 7)"),
        ("3, 1 WHERE NOT EXISTS (SELECT FROM t WHERE k = 7)", "INSERT INTO t VALUES (7, 7)"),
        ("k + 2, v FROM t WHERE k = 1", "UPDATE t SET v = 0 WHERE k = 1"),
        ("k + 2, v FROM t WHERE k <> 2", "INSERT INTO t VALUES (7, 7)"),
        ("k + 2, 1 FROM t ORDER BY v", "UPDATE t SET v = 0 WHERE k = 2"),
        ("k + 2, 1 / v FROM t WHERE k <> 2", "INSERT INTO t VALUES (7, 0)"),
    ],
)
def test_a_copy_conflicts_with_serializable_writes_to_its_source_and_with_no_others(both, copy, change):
    for level, end in ("SERIALIZABLE", "40001"), ("READ COMMITTED", "COMMIT"):
        both[1].execute("DELETE FROM t; INSERT INTO t VALUES (1, 1), (2, 2)")
        copied = both[0].execute(BEGIN).execute(f"INSERT INTO u SELECT {copy}").rowcount
        both[1].execute(f"BEGIN ISOLATION LEVEL {level}; {change}; TABLE u; COMMIT")
        assert outcome(both[0], "COMMIT") == end
        assert both[1].execute("SELECT v FROM u WHERE k > 2").fetchall() == [(1,)] * copied * (end == "COMMIT")


def test_so_does_one_without_begin(both):
    both[0].execute("SET default_transaction_isolation = serializable")
    both[0].pgconn.enter_pipeline_mode()
    # Its commit waits for the end of the pipeline.
    both[0].pgconn.send_query_params(b"INSERT INTO u SELECT k + 2, v FROM t WHERE k = $1", [b"1"])
    both[0].pgconn.send_flush_request()
    both[0].pgconn.flush()
    assert both[0].pgconn.get_result().command_tuples == 1
    both[1].execute(f"{BEGIN}; UPDATE t SET v = (SELECT count(*) FROM u); COMMIT")
    both[0].pgconn.pipeline_sync()
    assert both[0].pgconn.get_result() is None
    assert both[0].pgconn.get_result().error_field(ord("C")) == b"40001"
    assert both[1].execute("SELECT v FROM u WHERE k > 2").fetchall() == []


def test_a_query_after_a_copy_still_reads_its_whole_table(both):
    both[0].execute(f"{BEGIN}; INSERT INTO u SELECT k + 2, v FROM t WHERE k = 1; TABLE t")
    both[1].execute(f"{BEGIN}; INSERT INTO t VALUES (7, 7); TABLE u; COMMIT")
    with pytest.raises(errors.SerializationFailure):
        both[0].execute("COMMIT")


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("rows", ["(VALUES ({}, 7))", "(SELECT unnest(ARRAY[{}]), 7)"])
def test_a_join_that_reads_no_table_can_come_in_pages(both, level, rows):
    both[0].execute(f"BEGIN ISOLATION LEVEL {level}")
    for page in 1, 2:
        both[0].execute(f"UPDATE t SET v = x.v FROM {rows.format(page)} x (k, v) WHERE t.k = x.k")
    both[1].execute(f"{BEGIN}; INSERT INTO u VALUES (7, 7); COMMIT")
    both[0].execute("COMMIT")
    assert both[1].execute("SELECT sum(v) FROM t").fetchone() == (14,)


def test_such_a_join_does_not_miss_a_row_that_it_would_meet(both):
    both[0].execute(f"{BEGIN}; UPDATE t SET v = 0 FROM (VALUES (1), (7)) x (k) WHERE t.k = x.k; INSERT INTO u VALUES (7, 7)")
    both[1].execute(f"{BEGIN}; INSERT INTO t VALUES (7, 7); TABLE u; COMMIT")
    assert outcome(both[0], "COMMIT") == "40001"


def test_two_transactions_do_not_both_miss_the_others_row_in_one_table(both):
    for k, connection in enumerate(both, 3):
        assert connection.execute(f"{BEGIN}; INSERT INTO t VALUES ({k}, 0)").execute("SELECT count(*) FROM t").fetchone() == (3,)
    assert [outcome(connection, "COMMIT") for connection in both] == ["COMMIT", "40001"]


def test_a_transaction_that_only_reads_always_commits(both):
    both[0].execute(f"{BEGIN}; TABLE t")
    both[1].execute(f"{BEGIN}; UPDATE t SET v = 0; UPDATE u SET v = 0; COMMIT")
    assert both[0].execute("SELECT sum(v) FROM u").fetchone() == (3,)
    both[0].execute("COMMIT")


@pytest.mark.parametrize("kind", ["keyed", "series"])
@pytest.mark.parametrize(
    ("probe", "seen"),
    [("INSERT INTO seen VALUES (1, 0) ON CONFLICT DO NOTHING", "INSERT 0 0"), ("INSERT INTO seen VALUES (1, 0)", "23505")],
    ids=["do nothing", "a caught duplicate"],
)
def test_a_key_that_an_insert_has_found_counts_as_read(both, kind, probe, seen):
    one, other = both
    one.execute(f"DROP TABLE IF EXISTS seen; CREATE TABLE seen {KINDS[kind]}; INSERT INTO seen VALUES (1, 1)")
    one.execute(f"{BEGIN}; SAVEPOINT s")
    assert outcome(one, probe) == seen
    one.execute(f"{'ROLLBACK TO' if seen == '23505' else 'RELEASE'} s; INSERT INTO u VALUES (7, 7)")
    other.execute(f"{BEGIN}; TABLE u")
    purge = in_background(other, "DELETE FROM seen WHERE NOT EXISTS (SELECT FROM u WHERE k = 7); COMMIT")
    # It may wait for the key's lock.
    wait([purge], 3)
    assert sorted([outcome(one, "COMMIT"), purge.result(PATIENCE)]) == ["40001", "COMMIT"]


def test_a_refresh_of_a_continuous_aggregate_is_no_writer(both, shared_cluster):
    one, other = both
    one.execute(f"CREATE TABLE s.r {KINDS['series']}; INSERT INTO s.r VALUES (1, 1)")
    one.execute("CREATE MATERIALIZED VIEW s.days WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', time), sum(v) FROM s.r GROUP BY 1")
    one.execute(f"{BEGIN}; INSERT INTO u SELECT 7, sum FROM s.days")
    other.execute("SET default_transaction_isolation = serializable")
    other.execute("CALL refresh_continuous_aggregate('s.days', NULL, NULL)")
    one.execute("COMMIT")
    one.execute(f"{BEGIN}; INSERT INTO u SELECT 8, sum FROM s.days")
    other.execute("INSERT INTO s.r SELECT 2, count(*) FROM u")
    assert outcome(one, "COMMIT") == "40001"


def test_rows_can_be_put_back_after_a_deletion_that_reads_another_table(both):
    both[0].execute("UPDATE u SET v = 7; DELETE FROM u WHERE k = 2")
    both[0].execute(f"{BEGIN}; DELETE FROM t WHERE k IN (SELECT k FROM u); INSERT INTO t TABLE u; COMMIT")
    assert both[1].execute("TABLE t ORDER BY k").fetchall() == [(1, 7), (2, 2)]


@pytest.mark.parametrize("first", ["DELETE FROM t WHERE k IN (SELECT k FROM u)", "UPDATE t SET v = 0 FROM u WHERE u.k = 9"])
@pytest.mark.parametrize("table", ["u", "s.other"])
def test_what_either_of_them_reads_is_checked(both, first, table):
    both[0].execute("CREATE TABLE s.other AS SELECT 1 AS k, 1 AS v")
    both[0].execute(f"{BEGIN}; {first}; INSERT INTO t SELECT 7, count(*) FROM s.other")
    both[1].execute(f"{BEGIN}; INSERT INTO {table} VALUES (7, 7); TABLE t; COMMIT")
    with pytest.raises(errors.SerializationFailure):
        both[0].execute("COMMIT")


def test_such_statements_are_saved_by_the_time_that_they_are_answered(both):
    both[0].execute("SET default_transaction_isolation = serializable")
    for statement, total in [
        ("UPDATE t SET v = v + %s", 9),
        ("INSERT INTO t VALUES (%s + 2, 1)", 11),
        ("DELETE FROM t WHERE k = %s", 2),
    ]:
        both[0].cursor().executemany(statement, [[1], [2]])
        assert both[1].execute("SELECT sum(v) FROM t").fetchone() == (total,)
    both[0].execute("TRUNCATE t")
    assert both[1].execute("TABLE t").fetchall() == []


@pytest.fixture(params=["REPEATABLE READ", "SERIALIZABLE"])
def refreshing(both, request):
    """The same, once the first has begun a transaction."""
    for view, table in ("m", "t"), ("n", "of_t"), ("of_m", "m"):
        both[0].execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT sum(v) AS v FROM {table}")
    both[0].execute("INSERT INTO t VALUES (3, 3)")
    both[0].execute(f"BEGIN ISOLATION LEVEL {request.param}")
    return both


@pytest.mark.parametrize("between", ["", "REFRESH MATERIALIZED VIEW of_m"])
def test_a_deletion_takes_no_row_that_its_transactions_refresh_has_missed(refreshing, between):
    one, other = refreshing
    one.execute("REFRESH MATERIALIZED VIEW n")
    other.execute("INSERT INTO t VALUES (7, 7)")
    one.execute(f"{between}; DELETE FROM t; COMMIT")
    assert other.execute("SELECT v FROM t UNION ALL TABLE n ORDER BY 1").fetchall() == [(6,), (7,)]


@pytest.mark.parametrize("first", ["", "TABLE t"])
def test_refreshes_read_the_transactions_snapshot_and_one_another(refreshing, first):
    one, other = refreshing
    one.execute(f"{first}; REFRESH MATERIALIZED VIEW m")
    other.execute("INSERT INTO t VALUES (7, 7)")
    one.execute("REFRESH MATERIALIZED VIEW n; REFRESH MATERIALIZED VIEW of_m")
    assert one.execute("SELECT * FROM m, n, of_m").fetchall() == [(6, 6, 6)]


def both_leave(cluster, relays):
    """Each of two goes off call, and sees whether the other is on it. Says whether both saw so, and have committed."""
    frozen, other, _ = cluster.nodes
    for table in "days", "nights":
        eventually(lambda: other.sql(f"CREATE TABLE IF NOT EXISTS {table} AS SELECT 'on call' AS note"))
    until_whole(other)

    def leave(connection, own, others, note):
        connection.execute(f"{BEGIN}; UPDATE {own} SET note = '{note}'")
        return connection.execute(f"TABLE {others}").fetchall() == [("on call",)]

    def leave_at_once():
        with contextlib.closing(other.connect()) as connection, contextlib.suppress(errors.SerializationFailure):
            saw_other_on_call = leave(connection, "nights", "days", "gone")
            connection.execute("COMMIT")
            return saw_other_on_call

    with contextlib.closing(frozen.connect()) as slow, ThreadPoolExecutor(1) as thread:
        assert leave(slow, "days", "nights", "stuck")
        relays.held_from = b"stuck"
        commit = thread.submit(slow.execute, "COMMIT")
        try:
            wait_until(lambda: relays.has_held.is_set() or commit.done(), "it has passed its checks, and sends its row")
            with frozen.paused():
                has_left = eventually(leave_at_once)
        finally:
            relays.goes_on.set()
        return has_left and commit.exception() is None


def test_a_serializable_commit_whose_node_freezes_after_its_checks_allows_no_write_skew(unstarted):
    for _ in range(2):
        with Relays(cluster := unstarted()) as relays:
            assert not both_leave(cluster, relays)
        cluster.close()


def test_a_lone_insert_commits_after_a_power_cut(up):
    cluster = up(1)
    node = cluster.node(1)
    node.sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    cluster.kill(cluster.nodes)
    reboot(cluster.nodes)
    eventually(lambda: node.sql("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING"))
    with contextlib.closing(node.connect()) as connection:
        connection.execute("SET default_transaction_isolation = serializable")
        connection.execute("INSERT INTO t VALUES (3)")
    assert node.value("SELECT count(*) FROM t") == 3
