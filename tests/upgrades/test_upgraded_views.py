"""Views and defaults of 0.2.0 keep their meaning, and their grants, through the upgrade."""

import pytest
from psycopg import errors

from harness import releases, trefoil, wait_until

BUCKETS = "SELECT time_bucket('1 day', time, '+02:00') AS day, time_bucket('1 week', time::date) AS week FROM t"


@pytest.fixture
def old(up):
    with releases.of_format_15():
        cluster = up(keep_free="0")
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY); INSERT INTO t VALUES ('2026-07-01 12:00Z')")
    return cluster


def test_views_keep_their_buckets(old):
    old.sql(f"CREATE VIEW plain AS {BUCKETS}; CREATE MATERIALIZED VIEW stored AS {BUCKETS}")
    before = old.sql(BUCKETS)
    releases.upgrade(old)
    old.sql(f"REFRESH MATERIALIZED VIEW stored; CREATE VIEW later AS {BUCKETS}; CREATE VIEW above AS TABLE plain")
    assert [old.sql(f"TABLE {it}") for it in ("plain", "stored", "above")] == [before] * 3
    assert old.sql(BUCKETS) == old.sql("TABLE later") != before


def test_a_view_that_was_dropped_before_keeps_its_grants_with_its_own_table(old):
    old.sql("CREATE USER eve PASSWORD 'a long phrase'")
    for name in "early", "alone", "both", "swapped":
        old.sql(f"CREATE TABLE {name}_t AS TABLE t; CREATE TABLE {name}_twin AS TABLE t")
        old.sql(f'CREATE VIEW "{name}" AS TABLE {name}_t; GRANT SELECT ON "{name}" TO eve')
    old.sql("DROP VIEW early, alone; DROP TABLE both_t, swapped_t CASCADE; ALTER TABLE swapped_twin RENAME TO swapped_t")
    old.sql("RESTORE TABLE early")
    releases.upgrade(old)
    for name in "alone", "both", "both_t", "swapped":
        old.sql(f'RESTORE TABLE "{name}"')
    with old.connect(user="eve", password="a long phrase") as eve:
        assert [len(eve.execute(f'TABLE "{it}"').fetchall()) for it in ("early", "alone", "both")] == [1] * 3
        with pytest.raises(errors.UndefinedTable):
            eve.execute("TABLE swapped")


def test_views_that_were_restored_onto_a_dropped_column_hold_up_no_expiry_and_no_restore(old, up, tmp_path):
    old.sql("CREATE TABLE r (time timestamptz PRIMARY KEY, kw int, wind int)")
    old.sql("INSERT INTO r VALUES (now() - interval '20 days', 1, 10), (now() - interval '10 days', 2, 20), (now(), 4, 40)")
    query = "SELECT time_bucket('1 day', time), max(kw) AS kw, max(wind) AS wind FROM r GROUP BY 1"
    old.sql(f"CREATE VIEW plain AS {query}")
    old.sql(f"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS {query} WITH NO DATA")
    for step in "ALTER TABLE r DROP wind CASCADE", "RESTORE TABLE daily", "RESTORE TABLE plain":
        old.sql(step)
    with releases.of_format_15():
        trefoil("backup", "--url", old.url, tmp_path / "before")
    releases.upgrade(old)
    totals = "SELECT sum(kw), sum(wind) FROM daily"
    assert old.sql(totals) == [(7, 70)]
    old.sql("ALTER TABLE r SET (retention = '5 days')")
    wait_until(lambda: old.sql("SELECT kw FROM r") == [(4,)], "the old rows expire")
    trefoil("backup", "--url", old.url, tmp_path / "after")
    for backup in "before", "after":
        other = up(1)
        trefoil("restore", "--url", other.url, tmp_path / backup)
        assert other.sql(totals) == old.sql(totals) == [(7, 70)]


def test_a_default_keeps_the_bucket_that_it_had_when_it_was_written(old):
    rests = ["'+02:00'", "'-05:30'::text", "'+02'", "'+02:00'::interval", "interval '+02:00'", "'Asia/Tokyo'"]
    rests += ["'EET'", "'+02' || ':00'", "CAST('+02:00' AS text)", "('CET')", "timezone => 'EET'"]
    rests += ["timezone => '+02:00'", "'+02:00', timestamptz '2026-01-01 02:00Z'"]
    calls = [f"time_bucket('1 day', timestamptz '2026-07-01 12:00Z', {it})" for it in rests]
    calls[-1] = calls[-1].replace("1 day", "1 month")
    columns = ", ".join(f"c{n} timestamptz DEFAULT {it}" for n, it in enumerate(calls))

    def create(name):
        old.sql(f"CREATE TABLE {name} (k int, {columns}); INSERT INTO {name} VALUES (1)")
        return old.sql(f"SELECT {', '.join(f'{it} AS c{n}' for n, it in enumerate(calls))}")

    meant = {"early": create("early")}
    releases.upgrade(old, releases.of_format_17)
    meant["midway"] = create("midway")
    releases.upgrade(old)
    meant["late"] = create("late")
    for name, [row] in meant.items():
        old.sql(f"INSERT INTO {name} VALUES (2), (3); UPDATE {name} SET c0 = DEFAULT, c6 = DEFAULT WHERE k = 3")
        for stored in old.sql(f"TABLE {name}"):
            assert dict(zip(rests, stored[1:])) == dict(zip(rests, row)), (name, stored.k)


@pytest.mark.parametrize("is_own", [False, True])
def test_a_view_that_came_back_first_keeps_its_grants_only_for_its_own_table(up, is_own):
    with releases.of_format_15():
        cluster = up(keep_free="0")
    cluster.sql("CREATE USER eve PASSWORD 'a long phrase'")
    for statement in "CREATE TABLE t AS SELECT 7 AS k", "CREATE VIEW v AS TABLE t", "GRANT SELECT ON v TO eve":
        cluster.sql(statement)
    for statement in "DROP TABLE t CASCADE", "RESTORE TABLE v":
        cluster.sql(statement)
    releases.upgrade(cluster)
    with cluster.connect(user="eve", password="a long phrase") as eve:
        if is_own:
            cluster.sql("RESTORE TABLE t")
            assert eve.execute("TABLE v").fetchall() == [(7,)]
            return
        cluster.sql("CREATE TABLE t AS SELECT 8 AS k")
        with pytest.raises(errors.UndefinedTable):
            eve.execute("TABLE v")
