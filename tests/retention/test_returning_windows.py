"""Views and clocks neither cost expired rows, nor bring back unasked those that a deletion has passed over."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually, trefoil, wait_until
from harness.clocks import RIGHT, Clocks
from harness.steps import clocks as clock_steps
from harness.steps.expired_deletions import EXPIRED, expire, fill, left
from harness.steps.identities import rows


@pytest.fixture
def node(up):
    return up(1, keep_free="0")


@pytest.fixture
def db(node):
    with node.connect() as connection:
        yield connection


@pytest.mark.parametrize("copy", ["", "WITH NO DATA; REFRESH MATERIALIZED VIEW archive"])
def test_a_series_that_a_materialized_view_has_copied_keeps_its_expired_rows(db, copy):
    fill(db)
    expire(db)
    db.execute("CREATE VIEW v AS TABLE t")
    db.execute(f"CREATE MATERIALIZED VIEW archive AS TABLE v {copy}")
    db.execute("DELETE FROM t WHERE tag = 'a'")
    db.execute("RESTORE WINDOWS OF t")
    assert left(db) == EXPIRED | {(0, "b")}


@pytest.mark.parametrize("from_trash", [False, True])
def test_an_aggregate_brings_back_no_row_that_a_deletion_has_passed_over(db, node, tmp_path, from_trash):
    fill(db)
    start = db.execute("SELECT (now() - interval '30 days')::text").fetchone()[0]
    db.execute(f"""CREATE MATERIALIZED VIEW total WITH (timescaledb.continuous) AS
        SELECT time_bucket('60 days', time, timestamptz '{start}'), count(*) FROM t GROUP BY 1""")
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    db.execute("DROP MATERIALIZED VIEW total")
    expire(db)
    deletion = "DELETE FROM t WHERE days <= 10"
    db.execute(deletion)
    command = ["sql", "-c", "RESTORE TABLE total"] if from_trash else ["restore", tmp_path / "backups", "--table", "total"]
    assert "RESTORE WINDOWS OF t" in trefoil(*command, "--url", node.url, check=False).stderr
    db.execute("RESTORE WINDOWS OF t")
    db.execute(deletion)
    trefoil(*command, "--url", node.url)
    assert rows(db, "SELECT count FROM total") == [(3,)]


def test_nor_do_clocks_that_an_operator_accepts(unstarted):
    clocks = Clocks(cluster := unstarted(keep_free="0"))
    clock_steps.fill(cluster)
    cluster.sql("ALTER TABLE r ADD kw int")
    clocks.set(*[100 * clock_steps.DAY] * 3)
    eventually(lambda: cluster.sql("ACCEPT CLOCKS"))
    wait_until(lambda: clock_steps.count(cluster) == 0, "every window expires")
    eventually(lambda: cluster.sql("INSERT INTO r VALUES (now(), 1)"))
    cluster.sql("DELETE FROM r WHERE kw IS NULL")
    clocks.set(*[RIGHT] * 3)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="RESTORE WINDOWS OF r"):
        cluster.sql("ACCEPT CLOCKS")
    cluster.sql("RESTORE WINDOWS OF r")
    cluster.sql("ACCEPT CLOCKS")
    clock_steps.assert_time_is(cluster, RIGHT)
    assert clock_steps.count(cluster) == clock_steps.DAYS


def expire_some_hours(db, bucket="1 hour"):
    """Returns the aggregate's rows. One expired window has a row at 01:00, at 01:30 and at 05:00."""
    fill(db)
    db.execute("INSERT INTO t VALUES ('2020-01-01 01:00Z', 'a', 0), ('2020-01-01 01:30Z', 'b', 0), ('2020-01-01 05:00Z', 'a', 0)")
    db.execute(f"""CREATE MATERIALIZED VIEW counts WITH (timescaledb.continuous) AS
        SELECT time_bucket('{bucket}', time) AS bucket, count(*) FROM t GROUP BY 1""")
    expire(db)
    return set(rows(db, "TABLE counts"))


def refreshed(db):
    db.execute("CALL refresh_continuous_aggregate('counts', NULL, NULL)")
    return set(rows(db, "TABLE counts"))


@pytest.mark.parametrize(
    ("bucket", "statements", "kept"),
    [
        ("1 day", ["DELETE FROM t WHERE time <= '2020-01-01 02:00Z'"], 1),
        ("1 hour", ["DELETE FROM t WHERE time <= '2020-01-01 02:00Z'"], 1),
        ("1 hour", ["BEGIN; DELETE FROM t WHERE time BETWEEN '2020-01-01 01:20Z' AND '2020-01-01 01:40Z'; COMMIT"], 2),
        ("1 hour", ["DELETE FROM t WHERE time < '2020-01-01 06:00Z'", "RESTORE WINDOWS OF t"], 0),
        ("1 hour", ["DROP MATERIALIZED VIEW counts", "DELETE FROM t WHERE time < '2020-01-01 02:00Z'", "RESTORE TABLE counts"], 1),
        ("1 hour", ["DELETE FROM t WHERE time < '2020-01-01 02:00Z'", "DROP TABLE t CASCADE", "RESTORE TABLE t", "RESTORE TABLE counts"], 1),
    ],
)
def test_a_deletion_by_time_that_counts_no_row_costs_no_final_bucket(db, bucket, statements, kept):
    before = expire_some_hours(db, bucket)
    for statement in statements:
        db.execute(statement)
    db.execute("ALTER TABLE t RESET (retention)")
    assert set(rows(db, "TABLE counts")) == before == refreshed(db)
    assert rows(db, "SELECT count(*) FROM t WHERE time < '2020-01-02Z'") == [(kept,)]


def test_the_other_buckets_of_its_window_become_live_and_its_own_once_they_are_deleted(db):
    day = "SELECT count FROM counts WHERE bucket < '2020-01-02Z' ORDER BY bucket"
    before = expire_some_hours(db)
    db.execute("DELETE FROM t WHERE time <= '2020-01-01 01:10Z'")
    db.execute("ALTER TABLE t RESET (retention)")
    expire(db)
    db.execute("ALTER TABLE t RESET (retention)")
    assert refreshed(db) == before
    db.execute("INSERT INTO t VALUES ('2020-01-01 05:10Z', 'a', 0)")
    assert rows(db, day) == [(2,), (2,)]
    db.execute("DELETE FROM counts WHERE bucket = '2020-01-01 01:00Z'")
    refreshed(db)
    assert rows(db, day) == [(1,), (2,)]


def test_a_deleted_series_stays_away_although_the_retention_is_raised_meanwhile(db, node):
    fill(db)
    expire(db)
    (delay := node.node(1).data / "apply-delay").write_text("2500")
    wait_until(lambda: "because of apply-delay" in node.node(1).log(), "it applies its logs late")
    db.execute("INSERT INTO t VALUES (now(), 'a', 0), (now(), 'b', 0)")
    with ThreadPoolExecutor() as pool:
        deletion = pool.submit(node.sql, "DELETE FROM t WHERE tag = 'a'")
        running = "SELECT 1 FROM system.queries WHERE starts_with(sql, 'DELETE')"
        wait_until(lambda: deletion.done() or rows(db, running), "it is counting")
        db.execute("ALTER TABLE t RESET (retention)")
        delay.unlink()
        deletion.result()
    assert rows(db, "SELECT days FROM t WHERE tag = 'a'") == []
