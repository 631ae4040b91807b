"""Views and clocks neither cost expired rows, nor bring back unasked those that a deletion has passed over."""

import psycopg
import pytest

import test_clocks
from harness import eventually, trefoil, wait_until
from harness.clocks import RIGHT, Clocks
from test_expired_deletions import EXPIRED, expire, fill, left
from test_identities import rows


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
    test_clocks.fill(cluster)
    cluster.sql("ALTER TABLE r ADD kw int")
    clocks.set(*[100 * test_clocks.DAY] * 3)
    eventually(lambda: cluster.sql("ACCEPT CLOCKS"))
    wait_until(lambda: test_clocks.count(cluster) == 0, "every window expires")
    eventually(lambda: cluster.sql("INSERT INTO r VALUES (now(), 1)"))
    cluster.sql("DELETE FROM r WHERE kw IS NULL")
    clocks.set(*[RIGHT] * 3)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="RESTORE WINDOWS OF r"):
        cluster.sql("ACCEPT CLOCKS")
    cluster.sql("RESTORE WINDOWS OF r")
    cluster.sql("ACCEPT CLOCKS")
    test_clocks.assert_time_is(cluster, RIGHT)
    assert test_clocks.count(cluster) == test_clocks.DAYS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the buckets are computed again from what is left")
def test_a_deletion_by_time_that_counts_no_row_costs_no_final_bucket(db):
    fill(db)
    db.execute("INSERT INTO t VALUES ('2020-01-01 01:00Z', 'a', 0)")
    db.execute("CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', time), count(*) FROM t GROUP BY 1")
    expire(db)
    before = set(rows(db, "TABLE daily"))
    db.execute("DELETE FROM t WHERE time <= '2020-01-01 02:00Z'")
    db.execute("ALTER TABLE t RESET (retention)")
    assert set(rows(db, "TABLE daily")) == before
