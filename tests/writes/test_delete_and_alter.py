"""`DELETE` and `ALTER TABLE`, beside PostgreSQL, and under old snapshots, cached panels, seals and rebuilds."""

import shutil

import psycopg
import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.readings import LAYOUTS, at

COLUMNS = """time timestamptz, site text, unit integer, v double precision, PRIMARY KEY (time, site, unit)"""
FILL = """INSERT INTO {} SELECT timestamptz '2026-01-01 00:00+00' + h * interval '5 hours', 's' || s, u, h + u
          FROM generate_series(0, 11) a(h), generate_series(0, 5) b(s), generate_series(0, 4) c(u)
          WHERE h + s + u <> 7"""
DELETIONS = [
    ("DELETE FROM gone WHERE site = %s AND time < %s", ["s0", "2026-01-01 12:00+00"]),
    "DELETE FROM gone WHERE site = 'nowhere'",
    "DELETE FROM gone WHERE false",
    "UPDATE gone g SET v = g.v + unit WHERE site = 's5' AND v > 20",
    "UPDATE gone SET v = o.v FROM (VALUES ('s5', 30), ('s4', NULL)) o (site, v) WHERE gone.site = o.site AND gone.v = 11",
    ("DELETE FROM gone WHERE v > %s", [29]),
    "DELETE FROM gone WHERE v IS NULL OR site = 's5' AND extract(hour FROM time) = 5",
    "DELETE FROM gone WHERE time IN (SELECT min(time) FROM gone GROUP BY site) AND unit = 4",
    "DELETE FROM gone WHERE site = NULL OR unit = NULL",
    "DELETE FROM public.gone AS g WHERE g.unit IN (1, 9) AND g.time BETWEEN '2026-01-01 20:00+00' AND '2026-01-02 06:00+00'",
    "DELETE FROM gone WHERE time = '2026-01-01 15:00+00' -- a comment",
    "DELETE FROM gone WHERE (site, unit) IN (('s1', 2), ('s2', 3)) AND time > now() - interval '100 years'",
    "DELETE FROM gone WHERE site = 's3' AND unit = 0 OR upper(site) LIKE '_4' AND unit = 1",
    "DELETE FROM gone WHERE time >= (SELECT max(time) FROM gone)",
    "DELETE FROM gone WHERE unit = 4 AND site IN (SELECT site FROM gone WHERE unit = 2 AND v = 7)",
    "DELETE FROM gone WHERE unit = 3 AND NOT EXISTS (SELECT 1 FROM gone o WHERE o.site = gone.site AND o.unit = 2)",
    "DELETE FROM gone WHERE unit = 2 AND EXISTS (SELECT 1 FROM gone WHERE v < 0)",
    "DELETE FROM gone USING (VALUES ('s5', 0), ('s5', 1)) AS o (site, unit) WHERE gone.site = o.site AND gone.unit = o.unit",
    "DELETE FROM gone WHERE unit = 0 AND site NOT IN (SELECT site FROM gone WHERE unit = 1 AND time < '2026-01-01 09:00+00')",
    "DELETE FROM gone g WHERE time < '2026-01-02 00:00+00' AND unit > (SELECT avg(unit) FROM gone WHERE site = g.site AND v < 6)",
    "DELETE FROM gone g WHERE unit = 2 AND (site = 's4' OR EXISTS (SELECT FROM gone WHERE site < g.site AND site = 's4'))",
    "ALTER TABLE gone ADD COLUMN note text, ADD flag boolean NULL",
    "ALTER TABLE IF EXISTS gone ADD COLUMN IF NOT EXISTS note integer",
    "ALTER TABLE IF EXISTS nowhere ADD COLUMN note integer",
    "INSERT INTO gone VALUES ('2026-01-01 00:00+00', 's0', 0, 1, 'back', true)",
    "PREPARE p (text) AS DELETE FROM gone WHERE site <> $1",
    "EXECUTE p ('s0')",
    "DELETE FROM gone",
    FILL.format("gone"),
    "TRUNCATE gone",
]


def test_each_statement_does_what_it_does_in_postgresql(shared_cluster, postgres):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        ours.execute(f"CREATE TABLE gone ({COLUMNS}) WITH (shard_by = 'site', shards = 2)")
        theirs.execute(f"CREATE TEMP TABLE gone ({COLUMNS})")
        for statement in [FILL.format("gone"), *DELETIONS]:
            sql, *parameters = statement if isinstance(statement, tuple) else [statement]
            tag = theirs.execute(sql.replace("public.", ""), *parameters).statusmessage
            assert ours.execute(sql, *parameters).statusmessage == tag, sql
            rows = [[tuple(row) for row in it.execute("SELECT * FROM gone ORDER BY 1, 2, 3")] for it in (ours, theirs)]
            assert rows[0] == rows[1], sql
    shared_cluster.verify()


def test_what_cannot_be_done_is_refused_and_changes_nothing(shared_cluster):
    shared_cluster.sql(f"CREATE TABLE kept ({COLUMNS}); {FILL.format('kept')}; CREATE USER eve PASSWORD 'x' IN ROLE reader")
    before = shared_cluster.sql("SELECT * FROM kept ORDER BY 1, 2, 3")
    for sql, code in [
        ("UPDATE kept SET unit = 9", "23505"),
        ("UPDATE kept SET v = 1 RETURNING *", "0A000"),
        ("UPDATE kept SET v = 1 / unit", "22012"),
        ("UPDATE kept SET nothing = 1", "42703"),
        ("UPDATE kept SET v = 1, v = 2", "42601"),
        ("UPDATE system.nodes SET node = 1", "42501"),
        ("BEGIN READ ONLY; UPDATE kept SET v = 1", "25006"),
        ("DELETE FROM kept RETURNING *", "0A000"),
        ("DELETE FROM kept WHERE site = 's1' LIMIT 1", "42601"),
        ("DELETE FROM kept k site = 's1'", "42601"),
        ("DELETE FROM kept WHERE", "42601"),
        ("DELETE FROM kept WHERE 1 / unit = 1", "22012"),
        ("DELETE FROM kept WHERE nothing = 1", "42703"),
        ("DELETE FROM nowhere", "42P01"),
        ("DELETE FROM system.nodes", "42501"),
        ("BEGIN READ ONLY; DELETE FROM kept", "25006"),
        ("ALTER TABLE kept ADD COLUMN w real, ADD COLUMN v real", "42701"),
        ("ALTER TABLE kept ADD COLUMN w real PRIMARY KEY", "0A000"),
        ("ALTER TABLE kept ADD COLUMN w real NOT NULL", "23502"),
        ("ALTER TABLE kept DROP COLUMN site", "42P16"),
        ("ALTER TABLE kept ALTER COLUMN unit TYPE text", "0A000"),
    ]:
        with pytest.raises(psycopg.Error) as refusal:
            shared_cluster.sql(sql)
        assert refusal.value.sqlstate == code, sql
    for sql in "DELETE FROM kept", "DELETE FROM kept WHERE v > 3", "UPDATE kept SET v = 1":
        with shared_cluster.connect(user="eve", password="x") as eve, pytest.raises(psycopg.errors.InsufficientPrivilege):
            eve.execute(sql)
    assert shared_cluster.sql("SELECT * FROM kept ORDER BY 1, 2, 3") == before


def test_snapshots_panels_seals_resends_rebuilds_and_backups_all_follow(up, tmp_path):
    cluster = up(seal_after="1s", log_tail="1KiB")
    cluster.sql(readings.create(shards=2))
    rows = readings.grid(range(0, 1200, 4), turbines=8)
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")
    panel = "SELECT region, count(*), max(value) FROM readings WHERE time >= '{}' GROUP BY 1 ORDER BY 1".format(at(0))

    def check(rows, **settings):
        regions = sorted({row.region for row in rows})
        values = {region: [row.value for row in rows if row.region == region] for region in regions}
        for layout in 3 * LAYOUTS:
            found = eventually(lambda: cluster.sql(panel, layout=layout, **settings))
            assert found == [(region, len(it), max(it)) for region, it in values.items()]

    check(rows)
    stamp = lambda: cluster.value("SELECT trefoil_snapshot()")
    first, everything = stamp(), cluster.sql("SELECT * FROM readings ORDER BY 1, 5, 6")
    wait_until(lambda: all(it.sealed for it in cluster.replicas()), "every partition is sealed")

    # One node misses both changes, and another is rebuilt after them.
    cluster.node(3).kill()
    eventually(lambda: cluster.sql("ALTER TABLE readings ADD COLUMN IF NOT EXISTS quality smallint"))
    eventually(lambda: cluster.sql("DELETE FROM readings WHERE turbine IN ('t001', 't002') AND time >= %s", [at(301)]))
    left = [row for row in rows if row.turbine not in ("t001", "t002") or row.time < at(301)]
    late = readings.row(400, turbine=1, value=5000.0)
    eventually(lambda: cluster.sql("INSERT INTO readings VALUES (%s, %s, %s, %s, %s, %s, %s, 7)", late))
    cluster.node(3).start()
    trefoil("status", "--wait", "--url", cluster.url)
    check([*left, late])
    cluster.node(2).kill()
    shutil.rmtree(cluster.node(2).data)
    cluster.node(2).start()
    trefoil("status", "--wait", "--url", cluster.url)
    check([*left, late])
    check(rows, snapshot=first)
    for layout in LAYOUTS:
        assert cluster.sql("SELECT * FROM readings ORDER BY 1, 5, 6", snapshot=first, layout=layout) == everything
        assert cluster.sql("SELECT count(quality), sum(quality) FROM readings", layout=layout) == [(1, 7)]

    trefoil("backup", tmp_path / "place", "--url", cluster.url)
    trefoil("restore", tmp_path / "place", "--table", "readings", "--as", "copy", "--url", cluster.url)
    assert cluster.sql("SELECT count(*), sum(quality) FROM copy") == [(len(left) + 1, 7)]

    # A source that sends its day again brings the rows back, and leaves alone the column that it does not know.
    with cluster.connect() as connection:
        with connection.cursor().copy(f"COPY readings ({', '.join(readings.Row._fields)}) FROM STDIN") as stream:
            for row in rows:
                stream.write_row(row)
    check(rows)
    assert cluster.value("SELECT count(quality) FROM readings") == 1
    cluster.verify()
