"""A commit adds before it takes away, so that an interruption leaves too many rows, and never too few."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import eventually
from harness.steps.rollbacks import FILL, KINDS, ROWS, rows

#: Its partition refuses it at the commit, if another has saved a reading with that key by then.
REFUSED_LATE = "INSERT INTO {} VALUES (0, 1, '2026-03-01 00:00:00.0000001Z')".format


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS s, t, u, spare CASCADE")
    with contextlib.closing(shared_cluster.node(1).connect()) as connection:
        yield connection


@pytest.fixture
def other(shared_cluster):
    return shared_cluster.node(2)


def snapshots_during_commit(one, other):
    """Each shows what an interruption at that moment would have left."""
    with other.connect() as reader, ThreadPoolExecutor(1) as thread:
        commit, snapshots = thread.submit(one.execute, "COMMIT"), []
        while not snapshots or not commit.done():
            snapshots += reader.execute("SELECT trefoil_snapshot()").fetchone()
        commit.result()
        for snapshot in snapshots[:: 1 + len(snapshots) // 40]:
            reader.execute(f"SET trefoil.snapshot = {snapshot}")
            yield reader


def count(reader, rows):
    with contextlib.suppress(errors.UndefinedTable, errors.UndefinedColumn):
        return reader.execute(f"SELECT count(v) FROM {rows}", prepare=False).fetchone()[0]
    return 0


def test_a_large_reload_whose_new_rows_are_refused_at_the_commit_keeps_the_old(one, other):
    one.execute(f"CREATE TABLE t {KINDS['series']}; INSERT INTO t SELECT g, 0 FROM generate_series(1, 110000) g")
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 0; {REFUSED_LATE('t')}")
    other.sql("INSERT INTO t VALUES (0, 0)")
    with pytest.raises((errors.StatementCompletionUnknown, errors.DataException)):
        one.execute("COMMIT")
    assert count(one, "t") == 110_001


def test_rows_that_the_client_has_carried_to_a_table_that_refuses_them_stay(one, other):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; CREATE TABLE u {KINDS['series']}; INSERT INTO u VALUES (5, 0)")
    one.execute(f"BEGIN; DELETE FROM t; INSERT INTO t VALUES (4, 40); DELETE FROM u WHERE k = 5; {REFUSED_LATE('u')}")
    other.sql("INSERT INTO u VALUES (0, 0)")
    with pytest.raises(errors.StatementCompletionUnknown):
        one.execute("COMMIT")
    assert rows(other) == [*ROWS, (4, 40)]


@pytest.mark.parametrize("kind", KINDS)
def test_a_large_reload_never_has_too_few_rows(one, other, shared_cluster, kind):
    one.execute(f"CREATE TABLE t {KINDS[kind]}; ALTER TABLE t ADD w text")
    one.execute("INSERT INTO t (k, v, w) SELECT g, 0, 'old' FROM generate_series(1, 110000) g")
    one.execute("BEGIN; TRUNCATE t; INSERT INTO t (k, v) SELECT g, g % 2 FROM generate_series(50001, 160000) g")
    assert min(count(reader, "t") for reader in snapshots_during_commit(one, other)) >= 110_000
    assert other.sql("SELECT count(*), min(k), sum(v), count(w) FROM t") == [(110_000, 50_001, 55_000, 0)]
    shared_cluster.verify()


def test_a_large_reload_with_some_of_the_same_rows_is_applied_alike_after_a_crash(cluster):
    cluster.sql(f"CREATE TABLE t {KINDS['series']} WITH (time_window = '1 day')")
    fill = "INSERT INTO t SELECT g % 9, 1, '2026-03-01Z'::timestamptz + g * interval '2 s' FROM generate_series({}) g".format
    cluster.sql(fill("1, 130000"))
    hours = "SELECT time_bucket('1 hour', time) AS hour, sum(v) AS v FROM t GROUP BY 1"
    cluster.sql(f"CREATE MATERIALIZED VIEW hours WITH (timescaledb.continuous) AS {hours}")
    cluster.sql("REFRESH MATERIALIZED VIEW hours")
    cluster.sql(f"TRUNCATE t; {fill('20001, 60000')}")
    sums = "SELECT sum(v) FROM t UNION ALL SELECT sum(v) FROM hours"
    assert cluster.sql(sums) == [(40_000,)] * 2
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    assert eventually(lambda: cluster.sql(sums)) == [(40_000,)] * 2
    cluster.settle()
    cluster.verify()


@pytest.mark.parametrize(
    "steps",
    [
        "CREATE TABLE u AS TABLE t; DELETE FROM t; INSERT INTO t SELECT k, 0 FROM u; ALTER TABLE t DROP w",
        "CREATE TABLE u AS TABLE t; DELETE FROM t; INSERT INTO t SELECT k, 0 FROM u; DROP TABLE spare",
        "DELETE FROM s; INSERT INTO s SELECT k, 0 FROM t; DELETE FROM spare; INSERT INTO spare SELECT k, v FROM t; "
        "DELETE FROM t; INSERT INTO t SELECT k, 0 FROM generate_series(1, 30000) k",
        "DELETE FROM s WHERE k = 0; UPDATE s SET v = 0; DELETE FROM spare; INSERT INTO spare SELECT k, v FROM t; "
        "DELETE FROM t; INSERT INTO t TABLE s",
        "CREATE TEMP TABLE m AS SELECT k, v FROM t; DELETE FROM t; INSERT INTO t TABLE s; DELETE FROM spare; INSERT INTO spare TABLE m",
        "DELETE FROM s WHERE k = 1; DROP TABLE spare; CREATE TABLE spare AS TABLE t; UPDATE t SET v = 0; UPDATE s SET v = 2",
        "DROP TABLE spare; CREATE TABLE spare AS TABLE t; DELETE FROM t; ALTER TABLE t DROP w",
        "DELETE FROM spare; INSERT INTO spare SELECT k, v FROM t; DROP TABLE t; CREATE TABLE t (k int, v int)",
        "DELETE FROM spare; INSERT INTO spare SELECT k, v FROM t; DROP TABLE t; CREATE TABLE t AS SELECT 0 AS v",
        "DELETE FROM spare; INSERT INTO spare SELECT k, v FROM t; ALTER TABLE t DROP v; CREATE TABLE u AS SELECT 0 AS v",
        "DELETE FROM spare; INSERT INTO spare SELECT k, v FROM t; UPDATE t SET v = 0; GRANT SELECT ON t TO PUBLIC; CREATE TABLE u (k int)",
    ],
)
def test_values_that_a_commit_moves_are_always_in_some_table(one, other, steps):
    one.execute("CREATE TABLE t (k int PRIMARY KEY, v int, w int); INSERT INTO t SELECT generate_series(1, 30000), 1")
    one.execute("CREATE TABLE spare (k int PRIMARY KEY, v int); INSERT INTO spare VALUES (1, 0)")
    one.execute("CREATE TABLE s (k int PRIMARY KEY, v int); INSERT INTO s SELECT k, 3 FROM t")
    one.execute(f"BEGIN; {steps}")
    for reader in snapshots_during_commit(one, other):
        tables = reader.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").fetchall()
        assert sum(count(reader, f"{table} WHERE v = 1") for (table,) in tables) >= 30_000
    assert sum(count(one, f"{table} WHERE v = 1") for table in ["t", "u", "spare"]) == 30_000
    assert not other.sql("SELECT 1 FROM pg_tables WHERE tablename LIKE 'unfinished%'")


def test_a_grant_shows_no_row_that_its_transaction_has_archived(one, other):
    one.execute("CREATE USER guest PASSWORD 'a-long-secret'")
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; INSERT INTO t SELECT generate_series(1, 50000), 1")
    one.execute("GRANT SELECT ON t TO guest; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    one.execute("BEGIN; CREATE TABLE u AS TABLE t; DELETE FROM t; CREATE POLICY two ON t USING (k = 2)")
    with other.connect(user="guest", password="a-long-secret") as guest, ThreadPoolExecutor(1) as thread:
        commit = thread.submit(one.execute, "COMMIT")
        while not commit.done():
            assert count(guest, "t") == 0
        commit.result()


@pytest.mark.parametrize(
    "step",
    ["REFRESH MATERIALIZED VIEW m", "CREATE MATERIALIZED VIEW n AS TABLE t", "REFRESH MATERIALIZED VIEW days", "PURGE TRASH"],
)
def test_a_deletion_is_undone_after_a_refresh_or_a_purge(one, other, step):
    one.execute(f"CREATE TABLE t {KINDS['series']}; {FILL}; CREATE MATERIALIZED VIEW m AS TABLE t")
    days = "SELECT time_bucket('1 day', time), sum(v) AS v FROM t GROUP BY 1"
    one.execute(f"CREATE MATERIALIZED VIEW days WITH (timescaledb.continuous) AS {days}")
    with contextlib.closing(other.connect()) as hanging_up:
        hanging_up.execute(f"BEGIN; DELETE FROM t WHERE k > 1; {step}")
    assert rows(other) == ROWS
    one.execute(f"BEGIN; DELETE FROM t WHERE k > 1; {step}; COMMIT")
    assert other.value(f"SELECT sum(v) FROM {(step.split() + ['t'] * 2)[3]}") == 10


def test_a_transactions_refresh_commits_although_another_has_ended_first(one, other):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; CREATE TABLE u (v int)")
    one.execute("CREATE MATERIALIZED VIEW m AS SELECT v FROM t UNION ALL TABLE u")
    one.execute("BEGIN; DELETE FROM t WHERE k > 1; REFRESH MATERIALIZED VIEW m")
    other.sql("INSERT INTO u VALUES (1); REFRESH MATERIALIZED VIEW m")
    one.execute("COMMIT")
    assert other.value("SELECT sum(v) FROM m") == 11
    one.execute("BEGIN; REFRESH MATERIALIZED VIEW m; DELETE FROM t")
    other.sql("REFRESH MATERIALIZED VIEW m")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
    assert rows(other) == ROWS[:1]


@pytest.mark.parametrize("last", ["", "GRANT SELECT ON t TO PUBLIC"])
@pytest.mark.parametrize("first", ["", "TRUNCATE t"])
def test_rows_that_wait_are_saved_after_a_longer_retention(one, other, first, last):
    one.execute(f"CREATE TABLE t {KINDS['series']} WITH (retention = '5 days'); INSERT INTO t VALUES (0, 0, now())")
    one.execute(f"BEGIN; ALTER TABLE t SET (retention = '50 days'); {first}")
    one.execute(f"INSERT INTO t VALUES (1, 1, now() - interval '30 days'); {last}; COMMIT")
    assert rows(other) == ([] if first else [(0, 0)]) + [(1, 1)]


def test_a_commit_that_has_saved_its_rows_and_lost_its_view_asks_for_no_retry(one, other):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; INSERT INTO t VALUES (0, 0), (1, 1)")
    one.execute("CREATE MATERIALIZED VIEW m AS TABLE t")
    one.execute("BEGIN; DELETE FROM t WHERE k = 0; UPDATE t SET v = v + 1; REFRESH MATERIALIZED VIEW m")
    other.sql("DROP MATERIALIZED VIEW m")
    with pytest.raises(errors.UndefinedTable, match="rows are saved"):
        one.execute("COMMIT")
    assert rows(other) == [(1, 2)]


@pytest.mark.parametrize("last", ["", "REFRESH MATERIALIZED VIEW m"])
def test_a_refresh_that_has_lost_is_not_run_again_in_another_schema(one, other, last):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; CREATE SCHEMA IF NOT EXISTS second")
    one.execute("CREATE MATERIALIZED VIEW m AS TABLE t; CREATE MATERIALIZED VIEW second.m AS TABLE t")
    one.execute(f"BEGIN; REFRESH MATERIALIZED VIEW m; SET search_path = second; {last}")
    other.sql("REFRESH MATERIALIZED VIEW m")
    with pytest.raises(errors.SerializationFailure):
        one.execute("COMMIT")
