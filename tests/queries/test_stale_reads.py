"""`trefoil.max_staleness`: true earlier snapshots, which need no leader."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually, readings, wait_until
from harness.readings import grid, row
from harness.relays import Relays

QUERY = "SELECT trefoil_snapshot() AS stamp, count(*) AS rows, now() AS now FROM readings"


@pytest.fixture
def filled(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    cluster.settle()
    return cluster


def stale_connection(node, bound):
    connection = node.connect()
    connection.execute(f"SET trefoil.max_staleness = '{bound}'")
    return connection


def read(connection):
    return connection.execute(QUERY).fetchone()


def until_on_a_cut(connection):
    """Within its bound, a connection moves on from its first snapshot only to the node's cuts."""
    first = read(connection).stamp
    wait_until(lambda: read(connection).stamp > first, "the node has taken a cut")


def test_a_stale_read_finds_a_table_that_is_newer_than_its_snapshot(filled):
    with stale_connection(filled.node(2), "5min") as connection:
        for table in [f"new_{number}" for number in range(5)]:
            read(connection)
            filled.sql(f"CREATE TABLE {table} (time timestamptz, value real, PRIMARY KEY (time))")
            assert connection.execute(f"SELECT count(*) AS rows FROM {table}").fetchone().rows == 0
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("SELECT count(*) FROM nothing")


def test_stale_reads_go_on_while_no_leader_can_be_elected(filled):
    reader, *others = filled.nodes
    with stale_connection(reader, "5min") as connection:
        until_on_a_cut(connection)
        readings.copy(others[0], grid(range(5, 10)))
        wait_until(lambda: read(connection).rows == len(grid(10)), "a cut has the new rows")
        filled.settle()
        filled.kill(others)

        with pytest.raises(psycopg.errors.CannotConnectNow):
            reader.sql(QUERY)
        answer = read(connection)
        assert answer.rows == len(grid(10))
        assert round(answer.now.timestamp() * 1e6) == answer.stamp
        assert readings.read(reader, max_staleness="5min") == sorted(grid(10))

        # That cut is as old as the refusal above took, and nothing newer can be had.
        with pytest.raises(psycopg.errors.CannotConnectNow):
            reader.sql(QUERY, max_staleness="1ms")

    for node in others:
        node.start()
    assert eventually(lambda: others[0].sql(QUERY, snapshot=answer.stamp)) == [answer]


def test_a_stale_read_never_goes_back_behind_its_connections_writes_or_reads(filled):
    with stale_connection(filled.node(2), "5min") as connection:
        until_on_a_cut(connection)
        rows = len(grid(5))
        for second in range(100, 120):
            connection.execute(*readings.insert_statement([row(second)]))
            assert read(connection).rows == (rows := rows + 1)

            readings.insert(filled.node(3), [row(second, turbine=1)])
            connection.execute("RESET ALL")
            fresh = read(connection)
            assert fresh.rows == (rows := rows + 1)
            connection.execute("SET trefoil.max_staleness = '5min'")
            assert read(connection).stamp >= fresh.stamp

        connection.execute(readings.create("another"))
        assert connection.execute("SELECT count(*) FROM another").fetchone()[0] == 0


def test_a_node_that_is_cut_off_goes_by_no_rights_of_the_past(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE TABLE t AS SELECT 1 AS k; CREATE USER ann PASSWORD 'a' IN ROLE reader; CREATE USER bob PASSWORD 'b'")
        cluster.settle()
        url = cluster.node(3).url
        with (
            psycopg.connect(url, user="ann", password="a", autocommit=True) as ann,
            psycopg.connect(url, user="bob", password="b", autocommit=True) as bob,
        ):
            ann.execute("SET trefoil.max_staleness = '5min'")
            first = ann.execute("SELECT trefoil_snapshot() FROM t").fetchone()
            wait_until(lambda: ann.execute("SELECT trefoil_snapshot() FROM t").fetchone() > first, "the node has taken a cut")
            ann.execute("DECLARE held CURSOR WITH HOLD FOR TABLE t")
            relays.cut.add(3)
            for change in ["GRANT SELECT ON t TO bob", "REVOKE reader FROM ann"]:
                eventually(lambda change=change: cluster.node(1).sql(change))
            for connection, statement in (ann, "TABLE t"), (bob, "TABLE t"), (ann, "FETCH held"):
                with pytest.raises(psycopg.errors.CannotConnectNow):
                    connection.execute(statement)


def test_a_node_that_is_cut_off_tells_a_dropped_admin_nothing_of_other_users(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE USER ann PASSWORD 'a' IN ROLE admin")
        cluster.node(3).sql("SELECT trefoil_snapshot()")
        relays.cut.add(3)
        eventually(lambda: cluster.node(1).sql("DROP USER IF EXISTS ann"))

        def check(table):
            cluster.node(3).sql(f"TABLE system.{table}")
            with psycopg.connect(cluster.node(3).url, user="ann", password="a", autocommit=True) as ann:
                with pytest.raises(psycopg.errors.CannotConnectNow):
                    ann.execute(f"TABLE system.{table}")

        with ThreadPoolExecutor(5) as pool:
            list(pool.map(check, ["users", "audit", "queries", "slow_queries", "query_totals"]))


@pytest.mark.parametrize(
    "steps",
    [
        ["TABLE dated; {}"],
        ["PREPARE p AS INSERT INTO dated VALUES ($1)", "EXECUTE p(now())"],
        ["PREPARE p AS INSERT INTO dated VALUES ($1)", "BEGIN; TABLE dated; EXECUTE p(now()); COMMIT"],
        ["BEGIN; TABLE dated; {}; COMMIT"],
        ["BEGIN", "{} WHERE %s", "COMMIT"],
        ["BEGIN; TABLE dated; SET LOCAL trefoil.max_staleness = 0; {}; COMMIT"],
        ["BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE dated; {}; COMMIT"],
        ["SET default_transaction_isolation = 'repeatable read'", "TABLE dated; {}"],
        [
            "SET default_transaction_isolation = 'repeatable read'; PREPARE p AS INSERT INTO dated VALUES ($1)",
            "TABLE dated; EXECUTE p(now())",
        ],
    ],
)
def test_no_write_is_dated_by_a_stale_snapshot(shared_cluster, steps):
    with stale_connection(shared_cluster, "5min") as connection:
        connection.execute("CREATE TEMP TABLE dated (time timestamptz PRIMARY KEY)")
        connection.execute("TABLE dated")
        before = shared_cluster.value("SELECT now()")
        for step in steps:
            connection.execute(step.format("INSERT INTO dated SELECT now()"), [True] if "%s" in step else None)
        assert connection.execute("SELECT time >= %s AS is_fresh FROM dated", [before]).fetchall() == [(True,)]


@pytest.mark.parametrize("first", ["", "TABLE dated;"])
def test_now_moves_only_at_the_first_write_after_stale_reads(shared_cluster, first):
    with stale_connection(shared_cluster, "5min") as connection:
        connection.execute("CREATE TEMP TABLE dated (k int PRIMARY KEY, seen timestamptz DEFAULT now())")
        with connection.transaction():
            connection.execute(f"{first} INSERT INTO dated VALUES (1); INSERT INTO dated VALUES (2)")
            assert connection.execute("SELECT count(*) FROM dated WHERE seen = now()").fetchone() == (2,)
