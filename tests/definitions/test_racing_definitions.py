"""Definitions that overlap have the outcome of some order of them, or one fails and changes nothing."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.steps import identities
from harness.steps.identities import rows
from harness.steps.users import refused

db = identities.db


@pytest.fixture
def other(db, shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute(f"SET search_path = {db.first}, {db.second}")
        yield connection


@pytest.mark.parametrize(
    ("waiting", "meanwhile", "kept"),
    [
        ("DROP TABLE t CASCADE", "ALTER TABLE t RENAME TO live", "SELECT k FROM live"),
        ("DROP SCHEMA {first} CASCADE", "ALTER TABLE t SET SCHEMA {second}", "SELECT k FROM t"),
        ("ALTER TABLE t DROP spare", "ALTER TABLE t RENAME spare TO kept", "SELECT kept FROM t"),
        ("ALTER TABLE t RENAME TO a", "ALTER TABLE t RENAME TO b", "SELECT k FROM b"),
        ("DROP TABLE t CASCADE", "CREATE OR REPLACE VIEW v AS SELECT 1 AS k", "TABLE v"),
        ("DROP MATERIALIZED VIEW m", "REFRESH MATERIALIZED VIEW m", "TABLE m"),
    ],
)
def test_a_commit_fails_if_a_name_has_another_meaning(db, other, waiting, meanwhile, kept):
    db.execute("CREATE TABLE t AS SELECT 1 AS k, 1 AS spare; CREATE VIEW v AS SELECT k FROM t")
    db.execute("CREATE MATERIALIZED VIEW m AS SELECT k FROM t")
    db.execute("BEGIN")
    db.execute(waiting.format(first=db.first))
    other.execute(meanwhile.format(second=db.second))
    with refused("42703" if "spare" in waiting else "42P01"):
        db.execute("COMMIT")
    assert rows(db, kept) == [(1,)]


def test_columns_that_are_added_at_once_get_their_own_defaults(db, other):
    with ThreadPoolExecutor(2) as pool:
        for at in range(15):
            db.execute(f"CREATE TABLE t{at} (k int PRIMARY KEY)")
            add = f"ALTER TABLE t{at} ADD {{0}} int, ALTER {{0}} SET DEFAULT {{1}}"
            for it in [pool.submit(db.execute, add.format("x", 1)), pool.submit(other.execute, add.format("y", 2))]:
                it.result()
    query = f"SELECT DISTINCT column_name, column_default FROM information_schema.columns WHERE table_schema = '{db.first}'"
    assert dict(found := rows(db, query)) == {"k": None, "x": "1", "y": "2"} and len(found) == 3


@pytest.mark.parametrize("meanwhile", ["COMMENT ON TABLE t IS 'a'", "COMMENT ON VIEW w IS 'a'", "ALTER TABLE t ADD theirs int"])
def test_a_repeatable_read_keeps_its_own_alterations(db, other, meanwhile):
    db.execute("CREATE TABLE t AS SELECT 1 AS k, 10 AS v, 20 AS fixed; CREATE VIEW w AS SELECT k FROM t")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("ALTER TABLE t DROP v; ALTER TABLE t RENAME fixed TO v; ALTER TABLE t ADD own int; ALTER TABLE t RENAME TO u")
    assert rows(db, "TABLE u") == [(1, 20, None)]
    other.execute(meanwhile)
    assert rows(db, "SELECT * FROM u, w") == [(1, 20, None, 1)]
    db.execute("COMMIT")


def test_refreshes_at_once_all_succeed_and_have_their_clients_rows(shared_cluster):
    shared_cluster.sql("CREATE TABLE counted (n int PRIMARY KEY); CREATE MATERIALIZED VIEW copied AS TABLE counted")

    def write_and_refresh(n):
        with shared_cluster.node(n % 3 + 1).connect() as connection:
            connection.execute(f"INSERT INTO counted VALUES ({n})")
            connection.execute("REFRESH MATERIALIZED VIEW copied")
            return connection.execute(f"SELECT n FROM copied WHERE n = {n}").fetchall()

    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(write_and_refresh, range(12))) == [[(n,)] for n in range(12)]
    shared_cluster.sql("DROP TABLE counted CASCADE")


def test_a_refresh_that_a_power_cut_overtakes_is_not_told_of_a_pin(up):
    cluster = up()
    first, *others = cluster.nodes
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY) WITH (shards = 3); INSERT INTO t SELECT generate_series(1, 100)")
    slow = "SELECT min(length(md5(x::text))) FROM generate_series(1, 3000000) AS x(x)"
    cluster.sql(f"CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t WHERE k > ({slow}) WITH NO DATA")
    running = "SELECT 1 FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT * FROM%'"
    with ThreadPoolExecutor() as pool:
        refresh = pool.submit(first.sql, "REFRESH MATERIALIZED VIEW v")
        wait_until(lambda: refresh.done() or first.sql(running), "the refresh runs")
        with first.paused():
            cluster.kill(others)
            for node in others:
                node.forget_mark()
                node.start()
    assert refresh.exception() is None or refresh.exception().sqlstate in ("57P03", "53000", "40003")


@pytest.mark.parametrize(
    "waiting",
    [
        "CREATE TABLE {}.u (k int)",
        "CREATE VIEW {}.u AS TABLE t",
        "CREATE MATERIALIZED VIEW {}.u AS TABLE t",
        "ALTER TABLE t SET SCHEMA {}",
        "CREATE TABLE {}.u AS TABLE t; DELETE FROM t",
        "DELETE FROM t; INSERT INTO t VALUES (2); CREATE TABLE {}.u (k int); DROP TABLE spare",
    ],
)
def test_a_commit_brings_back_no_dropped_schema(db, other, waiting):
    db.execute("CREATE TABLE t AS SELECT 1 AS k; CREATE TABLE spare (k int)")
    db.execute(f"BEGIN; {waiting.format(db.second)}")
    other.execute(f"DROP SCHEMA {db.second}")
    with refused("40001"):
        db.execute("COMMIT")
    assert not rows(db, f"SELECT 1 FROM pg_namespace WHERE nspname = '{db.second}'")
    assert rows(db, "TABLE t") == [(1,)]
