"""Views and snapshots of 0.2.0 keep their meaning, and their grants, through FINISH UPGRADE."""

import pytest

from harness import releases

BUCKETS = "SELECT time_bucket('1 day', time, '+02:00') AS day, time_bucket('1 week', time::date) AS week FROM t"
GRANTS = "SELECT table_name FROM information_schema.table_privileges WHERE grantee = 'eve'"


@pytest.fixture
def old(up):
    with releases.previous():
        cluster = up(keep_free="0")
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY); INSERT INTO t VALUES ('2026-07-01 12:00Z')")
    return cluster


def restart(cluster):
    for node in cluster.nodes:
        releases.restart(node, releases.current)


def test_views_and_pins_keep_their_buckets(old):
    old.sql(f"CREATE VIEW plain AS {BUCKETS}; CREATE MATERIALIZED VIEW stored AS {BUCKETS}")
    before = old.sql(BUCKETS)
    restart(old)
    pin = old.value("SELECT trefoil_snapshot()")
    releases.finish_upgrade(old)
    old.sql(f"REFRESH MATERIALIZED VIEW stored; CREATE VIEW later AS {BUCKETS}; CREATE VIEW above AS TABLE plain")
    assert [old.sql(f"TABLE {it}") for it in ("plain", "stored", "above")] == [before] * 3
    with old.node(1).connect() as fresh, old.node(1).connect() as pinned:
        pinned.execute(f"SET trefoil.snapshot = {pin}")
        # By then, the node has a plan for it.
        for _ in range(4):
            assert fresh.execute(BUCKETS).fetchall() == old.sql("TABLE later") != before
        assert pinned.execute(BUCKETS).fetchall() == before


def test_a_view_that_was_dropped_before_keeps_its_grants_with_its_own_table(old):
    old.sql("CREATE USER eve PASSWORD 'a long phrase'")
    for name in "early", "alone", "both", "swapped":
        old.sql(f"CREATE TABLE {name}_t AS TABLE t; CREATE TABLE {name}_twin AS TABLE t")
        old.sql(f'CREATE VIEW "{name}" AS TABLE {name}_t; GRANT SELECT ON "{name}" TO eve')
    old.sql("DROP VIEW early, alone; DROP TABLE both_t, swapped_t CASCADE; ALTER TABLE swapped_twin RENAME TO swapped_t")
    restart(old)
    old.sql("RESTORE TABLE early")
    releases.finish_upgrade(old)
    for name in "alone", "both", "both_t", "swapped":
        old.sql(f'RESTORE TABLE "{name}"')
    assert sorted(old.sql(GRANTS)) == [("alone",), ("both",), ("early",)]
