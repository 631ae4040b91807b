"""A statement or a commit shows at one stamp or not at all, with its definitions and rights."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from harness import eventually
from harness.steps import final_buckets
from harness.steps.transactions import (
    FILL,
    KINDS,
    LOOK,
    REPLACING,
    ROWS,
    SPOILT,
    in_background,
    outcome,
    rows,
    spoil,
    waiting,
)

#: Its time is rounded, so it may change no value that its key has.
ROUNDED = "INSERT INTO {} VALUES (0, 1, '2026-03-01 00:00:00.0000001Z')".format


@pytest.fixture
def one(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS s, t, u, spare, spoilt CASCADE")
    with contextlib.closing(shared_cluster.node(1).connect()) as connection:
        yield connection


@pytest.fixture
def other(shared_cluster):
    return shared_cluster.node(2)


def contents(connection):
    """A summary of each table."""
    found = {}
    for (table,) in connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'", prepare=False):
        columns = [it.name for it in connection.execute(f"TABLE {table} LIMIT 0", prepare=False).description]
        sums = "".join(f", sum({it}), count({it})" for it in columns if it in ("k", "v"))
        found[table] = columns, connection.execute(f"SELECT count(*){sums} FROM {table}", prepare=False).fetchone()
    return found


def assert_shows_at_once(one, other, statement="COMMIT"):
    """Each snapshot that is taken while the statement runs has all of its changes, or none."""
    with other.connect() as reader, ThreadPoolExecutor(1) as thread:
        before = contents(reader)
        running, snapshots = thread.submit(one.execute, statement), []
        while not snapshots or not running.done():
            snapshots += reader.execute("SELECT trefoil_snapshot()").fetchone()
        running.result()
        after, has_shown = contents(reader), False
        assert after != before
        for snapshot in snapshots[:: 1 + len(snapshots) // 15]:
            reader.execute(f"SET trefoil.snapshot = {snapshot}")
            seen = contents(reader)
            has_shown |= seen == after
            assert seen == (after if has_shown else before)


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO t SELECT k + 100000, v, time FROM t",
        "UPDATE t SET v = 2",
        "DELETE FROM t WHERE v = 1",
        "DELETE FROM t WHERE k > 10",
        "TRUNCATE t",
    ],
)
def test_a_statement_over_several_partitions_shows_at_once(one, other, statement):
    one.execute(f"CREATE TABLE t {REPLACING}")
    # One day has far more rows, so its share takes longer.
    one.execute("""INSERT INTO t SELECT g, 1, timestamptz '2026-03-01Z' + least(g / 20, 3) * interval '1 day'
        FROM generate_series(1, 60000) g""")
    assert_shows_at_once(one, other, statement)


def test_a_statement_that_one_partition_refuses_saves_nothing_in_the_others(one, other):
    one.execute(f"CREATE TABLE t {REPLACING}; INSERT INTO t VALUES (0, 0)")
    with pytest.raises(errors.DataException, match="rounds"):
        one.execute(f"{ROUNDED('t')}, (1, 1, '2026-03-02Z'), (2, 2, '2026-03-03Z')")
    assert rows(other) == [(0, 0)]


@pytest.mark.parametrize("kind", KINDS)
def test_a_large_reload_shows_at_once(one, other, shared_cluster, kind):
    one.execute(f"CREATE TABLE t {KINDS[kind]}; ALTER TABLE t ADD w text")
    one.execute("INSERT INTO t (k, v, w) SELECT g, 0, 'old' FROM generate_series(1, 110000) g")
    one.execute("BEGIN; TRUNCATE t; INSERT INTO t (k, v) SELECT g, g % 2 FROM generate_series(50001, 160000) g")
    assert_shows_at_once(one, other)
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
def test_a_commit_that_moves_values_among_tables_shows_at_once(one, other, steps):
    one.execute("CREATE TABLE t (k int PRIMARY KEY, v int, w int); INSERT INTO t SELECT generate_series(1, 30000), 1")
    one.execute("CREATE TABLE spare (k int PRIMARY KEY, v int); INSERT INTO spare VALUES (1, 0)")
    one.execute("CREATE TABLE s (k int PRIMARY KEY, v int); INSERT INTO s SELECT k, 3 FROM t")
    one.execute(f"BEGIN; {steps}")
    own = contents(one)
    assert_shows_at_once(one, other)
    assert contents(one) == own
    holders = [table for table, (columns, _) in own.items() if "v" in columns]
    assert sum(other.value(f"SELECT count(*) FROM {table} WHERE v = 1") for table in holders) == 30_000


@pytest.mark.parametrize(
    "steps",
    [
        "DELETE FROM t; INSERT INTO t VALUES (1, 5); UPDATE u SET v = 10 WHERE k = 1",
        "DELETE FROM u WHERE k < 3; INSERT INTO u VALUES (1, 5, '2020-03-01Z'), (2, 6, '2026-03-01Z')",
        "DELETE FROM u WHERE k > 0",
    ],
    ids=["two tables", "two days", "a large deletion"],
)
@pytest.mark.parametrize("cause", ["a changed row", "a rounded time"])
def test_tables_that_exchange_values_lose_none_if_the_second_refuses_its_share(one, other, steps, cause):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; CREATE TABLE u {REPLACING}; {SPOILT}")
    one.execute("INSERT INTO u VALUES (1, 5, '2026-03-01Z'), (2, 6, '2020-03-01Z')")
    one.execute(f"INSERT INTO u SELECT g, 0 FROM generate_series(3, {110_000 if 'k > 0' in steps else 4}) g")
    summary = "SELECT time, count(*), sum(k * v) FROM u GROUP BY 1 ORDER BY 1"
    before = other.sql(summary)
    one.execute(f"BEGIN; {steps}")
    if cause == "a changed row":
        spoil(one, other)
    else:
        one.execute(ROUNDED("spoilt"))
        other.sql("INSERT INTO spoilt VALUES (0, 0)")
    assert outcome(one, "COMMIT") == "40001"
    assert (rows(other), other.sql(summary)) == (ROWS, before)


def test_an_update_that_meets_a_final_bucket_saves_nothing(db):
    final_buckets.create(db, bucket="'1 day', time, 'America/New_York'")
    final_buckets.expire(db)
    final_buckets.run(db, "PURGE TRASH", "ALTER TABLE r RESET (retention)")
    before = final_buckets.rows(db, "TABLE r")
    for statement in "UPDATE r SET kw = -kw", "BEGIN; DELETE FROM r WHERE time > now() - interval '26 h'; UPDATE r SET kw = -kw; COMMIT":
        assert outcome(db, statement) == "22008"
        db.execute("ROLLBACK")
        assert final_buckets.rows(db, "TABLE r") == before


def test_an_update_whose_bucket_becomes_final_before_its_commit_saves_nothing(db, node):
    final_buckets.create(db)
    db.execute("BEGIN; UPDATE r SET kw = -kw")
    with node.connect() as other:
        final_buckets.expire(other)
    assert outcome(db, "COMMIT") in ("22008", "40001")
    assert node.sql("SELECT 1 FROM r WHERE kw < 0 UNION ALL SELECT 1 FROM daily WHERE total < 0") == []


@pytest.fixture
def acme(one, other):
    one.execute("DROP USER IF EXISTS acme; CREATE USER acme PASSWORD 'a-long-secret'")
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; GRANT ALL ON t TO acme")
    with contextlib.closing(other.connect(user="acme", password="a-long-secret")) as connection:
        yield connection
    one.execute("ROLLBACK; DROP TABLE t CASCADE")


def visible(connection, query):
    with contextlib.suppress(errors.InsufficientPrivilege):
        return connection.execute(query).fetchall()
    return []


@pytest.mark.parametrize("closing", ["REVOKE SELECT ON t FROM acme", "ALTER TABLE t ENABLE ROW LEVEL SECURITY"])
def test_rows_that_follow_a_loss_of_rights_are_never_seen(one, acme, closing):
    one.execute(f"BEGIN; {closing}; INSERT INTO t SELECT generate_series(4, 20000), 7")
    assert visible(acme, LOOK) == ROWS
    commit = in_background(one, "COMMIT")
    while not commit.done():
        assert visible(acme, "SELECT v FROM t WHERE k = 4") == []
    assert (commit.result(), visible(acme, LOOK)) == ("COMMIT", [])


def test_a_wider_policy_shows_no_row_that_its_transaction_has_archived(one, acme):
    one.execute("INSERT INTO t SELECT generate_series(4, 50000), 1; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    one.execute("BEGIN; CREATE TABLE u AS TABLE t; DELETE FROM t; CREATE POLICY two ON t USING (k = 2)")
    commit = in_background(one, "COMMIT")
    while not commit.done():
        assert visible(acme, LOOK) == []
    assert commit.result() == "COMMIT"


def test_a_pin_shows_no_row_that_was_deleted_in_the_transaction_that_gave_it(one, acme):
    one.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON t USING (k = 1)")
    [before] = acme.execute("SELECT trefoil_snapshot()").fetchone()
    one.execute("DELETE FROM t WHERE k = 2; CREATE POLICY two ON t USING (k = 2)")
    with pytest.raises(errors.InsufficientPrivilege):
        acme.execute(f"SET trefoil.snapshot = {before}; TABLE t")


@pytest.mark.parametrize("last", ["ALTER TABLE t ENABLE ROW LEVEL SECURITY", "INSERT INTO t VALUES (9, 9); DROP TABLE spare"])
def test_archived_rows_go_just_as_their_archive_comes(one, other, last):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; CREATE TABLE spare (k int); CREATE TABLE s (k int PRIMARY KEY)")
    one.execute(f"BEGIN; CREATE TABLE u AS TABLE t; DELETE FROM t; INSERT INTO s SELECT generate_series(1, 50000); {last}")
    with other.connect() as reader:
        commit = in_background(one, "COMMIT")
        while not commit.done():
            places = "SELECT k FROM t WHERE k = 1 UNION ALL SELECT 1 FROM pg_tables WHERE tablename = 'u'"
            assert reader.execute(places).fetchall() == [(1,)]
    assert commit.result() == "COMMIT"


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_a_transaction_that_writes_after_its_refresh_commits_beside_another_refresh(one, other, end):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; CREATE MATERIALIZED VIEW m AS TABLE t")
    one.execute("BEGIN; REFRESH MATERIALIZED VIEW m; DELETE FROM t WHERE k > 1")
    with contextlib.closing(other.connect()) as second, waiting(second, "REFRESH MATERIALIZED VIEW m", "REFRESH MATERIALIZED VIEW"):
        one.execute(end)
    assert rows(other) == other.sql("TABLE m ORDER BY k") == (ROWS[:1] if end == "COMMIT" else ROWS)


def test_a_commit_that_has_lost_its_view_saves_no_rows(one, other):
    one.execute(f"CREATE TABLE t {KINDS['keyed']}; {FILL}; CREATE MATERIALIZED VIEW m AS TABLE t")
    one.execute("BEGIN; DELETE FROM t WHERE k = 1; UPDATE t SET v = v + 1; REFRESH MATERIALIZED VIEW m")
    other.sql("DROP MATERIALIZED VIEW m")
    assert outcome(one, "COMMIT") in ("42P01", "40001")
    assert rows(other) == ROWS


@pytest.mark.parametrize("last", ["", "GRANT SELECT ON t TO PUBLIC"])
@pytest.mark.parametrize("first", ["", "TRUNCATE t"])
def test_rows_that_need_a_longer_retention_are_refused_until_it_is_committed(one, other, first, last):
    one.execute(f"CREATE TABLE t {KINDS['series']} WITH (retention = '5 days'); INSERT INTO t VALUES (0, 0, now())")
    longer, old = "ALTER TABLE t SET (retention = '50 days')", "INSERT INTO t VALUES (1, 1, now() - interval '30 days')"
    assert outcome(one, f"{longer}; {first}; {old}; {last}") == "22008"
    assert rows(other) == [(0, 0)]
    one.execute(longer)
    one.execute(f"{first}; {old}; {last}")
    assert rows(other) == ([] if first else [(0, 0)]) + [(1, 1)]


def test_rows_are_committed_with_a_shorter_retention_that_follows_them(one, other):
    one.execute(f"CREATE TABLE u {KINDS['series']}; INSERT INTO u VALUES (0, 0, now())")
    one.execute("BEGIN; DELETE FROM u; INSERT INTO u VALUES (1, 0, '2020-03-01Z'), (2, 0, now())")
    one.execute("ALTER TABLE u SET (retention = '2 days'); COMMIT")
    assert other.sql("SELECT k FROM u WHERE k <> 1") == [(2,)]
