"""Ordinary tables, views, schemas and temporary tables, and defining them in transactions."""

import contextlib
import datetime
import decimal
from concurrent.futures import ThreadPoolExecutor

import pandas
import psycopg
import pytest
import sqlalchemy
from psycopg import errors

from harness import trefoil, wait_until
from harness.conversation import assert_goes_as_with
from harness.steps.backup import backup, restore
from harness.steps.http import post

R = """CREATE TABLE r (time timestamptz, turbine text, kw float8, wind float8,
        PRIMARY KEY (time, turbine))
    | INSERT INTO r VALUES ('2026-03-01 00:00', 'T1', 100, 5), ('2026-03-01 00:30', 'T1', 400, 8),
        ('2026-03-01 00:00', 'T2', -9999, 6)"""
TYPES = """a varchar(5), b numeric(10, 2), c numeric, d date, e timestamp, f timestamptz, g time,
    h interval, i bytea, j float(53), k float(10), l timestamp(0), m int[], n boolean"""
ROW = """'ab      ', 2.345, 1.50, '2026-02-01', '2026-02-01 08:00', '2026-02-01 08:00+03', '23:59:01.5',
    '1 year -2 days 03:00', '\\x00ff', 1.5, 0.1, '2026-02-01 08:00:00.6', '{1,NULL}', true"""
COLUMNS = """SELECT table_name, column_name, data_type, is_nullable, character_maximum_length,
        numeric_precision, numeric_scale, datetime_precision
    FROM information_schema.columns WHERE table_schema = 'work' ORDER BY 1, ordinal_position"""
RELATIONS = """SELECT relname, relkind FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = 'work' AND relkind <> 'i' ORDER BY 1"""
CONVERSATIONS = {
    "types": f"""CREATE TABLE t ({TYPES}) | INSERT INTO t VALUES ({ROW}) | INSERT INTO t (a) VALUES (NULL)
        | INSERT INTO t SELECT * FROM t | SET TimeZone = 'Asia/Kolkata' | SELECT * FROM t ORDER BY a
        | SELECT b + c, d + 1, e - f, g + h, f::date, length(i), m[1] FROM t WHERE d = '2026-02-01'
        | SELECT count(*), min(d), max(f), sum(b), max(e) FROM t WHERE e < '2026-02-01 08:01' AND f > d
        | SELECT date_trunc('day', f), d, count(*) FROM t GROUP BY 1, 2 ORDER BY 1
        | CREATE TABLE u AS TABLE t | SELECT * FROM u ORDER BY a | DROP TABLE u | {COLUMNS}
        | SELECT format_type(atttypid, atttypmod) FROM pg_attribute
            WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum""",
    "what a type refuses": """CREATE TABLE t (a varchar(2), b numeric(3, 1), d date, e timestamp)
        | INSERT INTO t (a) VALUES ('abc') | INSERT INTO t (b) VALUES (100) | INSERT INTO t (d) VALUES (1)
        | INSERT INTO t (b) SELECT 99.96 | INSERT INTO t (d) VALUES ('2026-02-30') | TABLE t
        | INSERT INTO t VALUES (12, 'NaN', 'infinity', '-infinity'), ('é', 1::float8 / 3, now() - now()
            + timestamptz '2026-01-01 23:00', date '2026-01-01')
        | SELECT a, b::text, d::text, e::text FROM t ORDER BY d""",
    "keys": f"""{R} | CREATE TABLE assets (turbine text PRIMARY KEY, rated int, built date)
        | INSERT INTO assets VALUES ('T1', 2000, '2020-01-01'), ('T3', 1, NULL)
        | INSERT INTO assets VALUES (NULL, 1) | INSERT INTO assets (rated) VALUES (1)
        | INSERT INTO assets VALUES ('T3', 3) ON CONFLICT (turbine) DO UPDATE SET rated = excluded.rated
        | SELECT turbine, max(kw / rated), built FROM assets LEFT JOIN r USING (turbine)
            GROUP BY assets.turbine ORDER BY 1
        | CREATE TABLE days (day date, up boolean, n int, PRIMARY KEY (day, up))
        | INSERT INTO days VALUES ('2026-01-01', true, 1), ('2026-01-01', false, 2), ('2026-01-02', true, 3)
        | DELETE FROM days WHERE extract(day FROM day) = 1 AND up | SELECT * FROM days GROUP BY day, up ORDER BY n
        | CREATE TABLE alarms (time timestamptz NOT NULL, code int)
        | INSERT INTO alarms VALUES ('2126-03-01', 7), ('2126-03-01', 7) | TABLE alarms
        | TRUNCATE alarms | TABLE alarms | {RELATIONS} | {COLUMNS}""",
    "updates": f"""CREATE TABLE a (k text PRIMARY KEY, n int NOT NULL DEFAULT 7, m numeric(4, 1), d date)
        | INSERT INTO a VALUES ('x', 1, 1), ('y', 2, 2) | INSERT INTO a VALUES ('x', 3)
        | INSERT INTO a (k) VALUES ('z'), ('z') | INSERT INTO a (k) SELECT k FROM a
        | INSERT INTO a (k) VALUES ('x'), ('z') ON CONFLICT DO NOTHING | UPDATE a SET n = NULL
        | UPDATE a SET n = m * 1.6, m = n / 3.0, d = '2026-01-01' WHERE k < 'z' | UPDATE a SET m = 1000
        | UPDATE a SET n = DEFAULT, d = DEFAULT WHERE k = 'x' | UPDATE a SET d = 1 | UPDATE a SET n = 1 WHERE false
        | SELECT * FROM a ORDER BY k | DELETE FROM a WHERE n = 7 AND m > 0 | INSERT INTO a (k) VALUES ('x')
        | UPDATE a SET n = (SELECT count(*) FROM a b WHERE b.k < a.k) | SELECT * FROM a ORDER BY k
        | CREATE TABLE b (n int, s text) | INSERT INTO b VALUES (1), (1), (2) | ALTER TABLE b RENAME n TO m
        | UPDATE b SET s = m, m = m + 1 WHERE m = 1 | DELETE FROM b WHERE s IS NULL | TABLE b
        | DELETE FROM b USING a WHERE a.n < b.m | TABLE b | {R} | UPDATE r SET kw = NULL WHERE kw = -9999
        | DELETE FROM r WHERE wind > 7 | SELECT max(time), count(*), sum(kw) FROM r""",
    "defaults": """SET TimeZone = 'Europe/Paris'
        | CREATE TABLE t (k int DEFAULT 1 + 1 PRIMARY KEY, q int NOT NULL DEFAULT 192, s text DEFAULT 'x',
            n numeric(4, 1) DEFAULT -1.25, at timestamptz DEFAULT now(), f timestamptz DEFAULT '2026-01-01')
        | SET TimeZone = 'UTC' | INSERT INTO t DEFAULT VALUES | INSERT INTO t VALUES (3, DEFAULT, NULL)
        | INSERT INTO t VALUES (4, NULL) | INSERT INTO t (k, q) SELECT 5, NULL | INSERT INTO t (k) SELECT 6
        | ALTER TABLE t ALTER q DROP DEFAULT, ALTER COLUMN s SET DEFAULT 'y' | INSERT INTO t (k) VALUES (7)
        | ALTER TABLE t ALTER q DROP NOT NULL | INSERT INTO t (k) VALUES (8)
        | SELECT k, q, s, n, at > '2026-01-01', f FROM t ORDER BY k | CREATE TABLE u (k int DEFAULT 'x')""",
    "views": f"""{R} | CREATE VIEW good AS SELECT * FROM r WHERE kw >= 0
        | CREATE VIEW means (unit) AS SELECT turbine, avg(kw) FROM good GROUP BY 1 ORDER BY 1
        | TABLE means | TABLE means | TABLE means | WITH r AS (SELECT 1) SELECT count(*) FROM good, r
        | SELECT (SELECT max(kw) FROM good WHERE turbine = r.turbine) FROM r ORDER BY 1
        | ALTER TABLE r ADD note text | ALTER TABLE r RENAME kw TO power | ALTER TABLE r RENAME TO old
        | CREATE TABLE r (n int) | SELECT * FROM good ORDER BY time | ALTER TABLE old DROP COLUMN wind
        | ALTER TABLE old DROP note | DROP TABLE old | DROP VIEW old | DROP TABLE good | DROP VIEW good
        | CREATE OR REPLACE VIEW good AS SELECT time FROM old | CREATE VIEW good AS SELECT 1
        | CREATE OR REPLACE VIEW good AS SELECT time, turbine, -power AS kw, wind, 1 AS one FROM old
        | TABLE means | ALTER VIEW good RENAME TO bad | TABLE means | {RELATIONS}
        | CREATE VIEW twice AS SELECT 1 AS a, 2 AS a | DROP TABLE old CASCADE | {RELATIONS}""",
    "a view keeps its zone": f"""{R} | SET TimeZone = 'Europe/Paris'
        | CREATE VIEW v AS SELECT time::date AS day, kw FROM r WHERE time > '2026-03-01 01:10'
        | SET TimeZone = 'America/New_York' | TABLE v""",
    "columns": f"""{R} | ALTER TABLE r RENAME COLUMN wind TO speed | ALTER TABLE r DROP COLUMN kw
        | ALTER TABLE r ADD kw int, ADD wind date | ALTER TABLE r RENAME turbine TO unit
        | ALTER TABLE r RENAME speed TO kw | ALTER TABLE r DROP COLUMN IF EXISTS none
        | INSERT INTO r VALUES ('2026-03-02', 'T3', 1, 2, '2026-01-01') | INSERT INTO r (turbine) VALUES ('T')
        | DELETE FROM r WHERE unit LIKE '%2' | SELECT * FROM r WHERE unit = 'T3'
        | SELECT * FROM r WHERE unit = 'T1' ORDER BY time | SELECT unit, sum(speed) FROM r GROUP BY 1 ORDER BY 1
        | COMMENT ON COLUMN r.unit IS 'which' | COMMENT ON TABLE r IS 'readings'
        | SELECT col_description('r'::regclass, 2), obj_description('r'::regclass, 'pg_class')""",
    "schemas": """CREATE SCHEMA work | CREATE SCHEMA IF NOT EXISTS work | CREATE TABLE none.t (n int)
        | CREATE SCHEMA more | CREATE TABLE more.t AS SELECT 1 AS n | TABLE t
        | SET search_path = none, work, more | SELECT current_schema(), current_schemas(false)
        | SELECT n FROM t | SELECT n FROM t | SELECT n FROM t | CREATE TABLE t AS SELECT 2 AS n
        | SELECT n FROM t | SELECT more.t.n FROM more.t | ALTER TABLE t SET SCHEMA more
        | SELECT 'more.t'::regclass::text, 't'::regclass::text | DROP SCHEMA more
        | CREATE VIEW v AS TABLE more.t | DROP SCHEMA more CASCADE | TABLE v | DROP SCHEMA more""",
    "temporary": f"""{R} | SELECT count(*) FROM r | SELECT count(*) FROM r | SELECT count(*) FROM r
        | CREATE TEMP TABLE r AS SELECT * FROM r WHERE kw > 0 | SELECT count(*) FROM r
        | CREATE VIEW v AS SELECT max(kw) FROM r | ALTER TABLE r ADD note text
        | INSERT INTO r (kw, note) VALUES (500, 'x') | TABLE v | {RELATIONS} | DROP TABLE r CASCADE
        | SELECT count(*) FROM r | BEGIN | CREATE TEMP TABLE p (n int) | ROLLBACK | TABLE p
        | CREATE TEMP TABLE p (n int) | WITH one AS (SELECT 1) INSERT INTO p SELECT * FROM one | TABLE p
        | DISCARD TEMP | TABLE p""",
    "a transaction": f"""{R} | CREATE VIEW v AS SELECT count(*) FROM r | BEGIN | CREATE SCHEMA more
        | CREATE TABLE new AS SELECT * FROM r WHERE kw > 0 | INSERT INTO new (kw) VALUES (1)
        | ALTER TABLE r RENAME TO old | ALTER TABLE new RENAME TO r | ALTER TABLE old ADD note text
        | SELECT count(*) FROM r | TABLE v | ROLLBACK | SELECT * FROM r ORDER BY kw | {RELATIONS}
        | BEGIN | CREATE TABLE new AS SELECT 1 AS n | ALTER TABLE r RENAME TO old | SAVEPOINT a
        | DROP TABLE old CASCADE | ROLLBACK TO a | ALTER TABLE new RENAME TO r | ALTER TABLE old ADD note text
        | INSERT INTO old VALUES ('2026-03-02', 'T3', 1, 2, 'x') | COMMIT | TABLE r | TABLE v
        | SELECT max(note) FROM old | CREATE TABLE failed AS SELECT 1 / (n - 1) FROM r | {RELATIONS}""",
}


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.mark.parametrize("binary", [False, True], ids=["simple", "extended"])
@pytest.mark.parametrize("name", CONVERSATIONS)
def test_definitions_go_as_with_postgres(node, postgres, name, binary):
    begin = "CREATE SCHEMA work | SET search_path = work | SET TimeZone = 'UTC'"
    statements = f"{begin} | {CONVERSATIONS[name]} | DROP SCHEMA work CASCADE"
    assert_goes_as_with(postgres, node, statements, binary=binary)


@pytest.mark.parametrize("form", ["text", "binary"])
def test_copy_takes_back_what_it_gave(node, form):
    plain = TYPES.replace("m int[]", "m text")
    with node.connect() as connection:
        connection.execute(f"CREATE TEMP TABLE t ({plain}, more int DEFAULT 7)")
        connection.execute(f"INSERT INTO t VALUES ({ROW})")
        names, cursor = ", ".join("abcdefghijklmn"), connection.cursor()
        with cursor.copy(f"COPY t ({names}) TO STDOUT (FORMAT {form})") as copy:
            data = b"".join(copy)
        with cursor.copy(f"COPY t ({names}) FROM STDIN (FORMAT {form})") as copy:
            copy.write(data)
        first, second = connection.execute("TABLE t").fetchall()
        assert first == second and first[1] == decimal.Decimal("2.35")


def test_an_attempt_that_is_sent_again_repeats_no_row_of_a_table_without_a_key(shared_cluster):
    shared_cluster.sql("CREATE TABLE resent (n int)")
    for number, attempt in [(1, "1/0"), (2, "2/0"), (2, "3/2")]:
        sql = f"COPY resent FROM STDIN (ATTEMPT '00000000000000ab/{attempt}')"
        with shared_cluster.node(number).connect() as it, it.cursor().copy(sql) as copy:
            copy.write("1\n1\n")
    assert shared_cluster.sql("SELECT count(*) FROM resent") == [(4,)]


def test_others_see_nothing_of_a_transaction_or_of_temporary_tables(shared_cluster, node):
    other, count = shared_cluster.node(2), "SELECT count(*) FROM pg_class WHERE relname ~ '^own_'"
    with node.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE own_a (n int); CREATE TEMP TABLE own_b (n int)")
        connection.execute("INSERT INTO own_a VALUES (1); INSERT INTO own_b VALUES (1)")
        [(before,)] = other.sql("SELECT trefoil_snapshot()")
        assert other.sql(count) == [(0,)]
        connection.execute("COMMIT")
        assert other.sql(count) == [(1,)] and other.sql("TABLE own_a") == [(1,)]
    with other.connect() as pinned, pytest.raises(errors.UndefinedTable):
        pinned.execute(f"SET trefoil.snapshot = {before}; TABLE own_a")


def test_a_commit_fails_whole_if_another_has_taken_a_name(shared_cluster, node):
    with node.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE race_a (n int); CREATE TABLE race_b (n int)")
        shared_cluster.node(2).sql("CREATE TABLE race_b (n int)")
        connection.execute("INSERT INTO race_b VALUES (1)")
        with pytest.raises(errors.DuplicateTable):
            connection.execute("COMMIT")
    assert node.sql("SELECT to_regclass('race_a'), 0") == [(None, 0)]
    assert node.sql("TABLE race_b") == []


def test_updates_at_once_lose_nothing_and_a_key_is_inserted_once(shared_cluster, node):
    node.sql("CREATE TABLE counter (k int PRIMARY KEY, n int); INSERT INTO counter VALUES (0, 0)")

    def successes(sql, number):
        with shared_cluster.node(number % 3 + 1).connect() as connection:
            for step in range(1, 21):
                with contextlib.suppress(errors.UniqueViolation):
                    yield connection.execute(sql.format(step)).rowcount

    def total(sql):
        with ThreadPoolExecutor(6) as pool:
            return sum(pool.map(lambda number: sum(successes(sql, number)), range(6)))

    updates = total("UPDATE counter SET n = n + 1")
    assert updates == 120 and node.sql("SELECT n FROM counter") == [(updates,)]
    assert total("INSERT INTO counter VALUES ({}, 1)") == 20
    assert total("DELETE FROM counter WHERE k = {} AND n = 1") == 20
    shared_cluster.verify()


def test_a_pinned_snapshot_keeps_its_definitions(node):
    node.sql("CREATE TABLE past (a int, b int); INSERT INTO past VALUES (1, 2)")
    [(before,)] = node.sql("SELECT trefoil_snapshot()")
    node.sql("ALTER TABLE past DROP a; ALTER TABLE past RENAME TO present")
    with node.connect() as pinned:
        pinned.execute(f"SET trefoil.snapshot = {before}")
        assert pinned.execute("SELECT a, b FROM past").fetchall() == [(1, 2)]


def test_a_panel_through_a_view_and_a_lookup_table_has_a_cached_plan(node):
    with node.connect() as connection:
        for statement in R.replace(" r ", " panel_r ").split("|"):
            connection.execute(statement)
        connection.execute("CREATE TABLE panel_a AS SELECT 'T1' AS turbine, 'north' AS site")
        view = "CREATE OR REPLACE VIEW panel_v AS SELECT * FROM panel_r WHERE kw > "
        panel = "SELECT sum(kw) FROM panel_v JOIN panel_a USING (turbine) WHERE site = 'north'"
        for least, total in [(0, 500), (200, 400)]:
            connection.execute(f"{view} {least}")
            assert [connection.execute(panel).fetchone() for _ in range(4)] == [(total,)] * 4
            plan = "SELECT plan FROM system.queries WHERE sql = %s ORDER BY started DESC LIMIT 1"
            assert node.sql(plan, [panel]) == [("cached",)]


def test_a_forecast_needs_max_ahead(node):
    node.sql("CREATE TABLE forecast (time timestamptz PRIMARY KEY) WITH (max_ahead = '2 days')")
    node.sql("INSERT INTO forecast VALUES (now() + interval '1 day')")
    node.sql("ALTER TABLE forecast RESET (max_ahead)")
    with pytest.raises(psycopg.DataError, match="an hour ahead"):
        node.sql("INSERT INTO forecast VALUES (now() + interval '1 day')")
    assert node.sql("SELECT count(*) FROM forecast WHERE time > now()") == [(1,)]


def test_a_point_is_held_to_what_its_table_declares(node):
    node.sql("CREATE TABLE met (time timestamptz PRIMARY KEY, n numeric(3, 1) NOT NULL, d date)")
    lines = b'met n=1.25,d="2026-01-01" 1000\nmet d="2026-01-01" 2000\nmet n=100 3000\n'
    assert post(node, "/api/v2/write", lines)[0] == 422
    assert node.sql("SELECT n, d FROM met") == [(decimal.Decimal("1.3"), datetime.date(2026, 1, 1))]


def test_pandas_makes_and_replaces_a_table(node):
    engine = sqlalchemy.create_engine(node.url.replace("postgres:", "postgresql+psycopg:"))
    built = pandas.to_datetime(["2020-01-01", None])
    frame = pandas.DataFrame({"turbine": ["T1", "T2"], "rated": [2.5, None], "built": built})
    for rows in frame[:1], frame:
        rows.to_sql("frame", engine, if_exists="replace")
    found = pandas.read_sql_table("frame", engine, index_col="index").sort_index()
    pandas.testing.assert_frame_equal(found, frame, check_dtype=False, check_names=False)
    engine.dispose()


def test_a_writer_may_have_temporary_tables_and_no_others(node):
    node.sql("CREATE USER scribe PASSWORD 'only-for-this-test' IN ROLE writer")
    node.sql("CREATE TABLE lasting (n int)")
    with node.connect(user="scribe", password="only-for-this-test") as connection:
        connection.execute("CREATE TEMP TABLE lasting (n int)")
        connection.execute("DROP TABLE lasting")
        for sql in "DROP TABLE lasting", "CREATE VIEW v AS SELECT 1", "CREATE SCHEMA s":
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(sql)


def test_tools_learn_their_pid_the_running_queries_and_sizes(node):
    node.sql("CREATE TABLE sized AS SELECT n FROM generate_series(1, 1000) n")
    node.sql("CHECKPOINT")
    with node.connect() as connection:
        own = "SELECT pid, state FROM pg_stat_activity WHERE pid = pg_backend_pid()"
        assert connection.execute(own).fetchall() == [(connection.info.backend_pid, "active")]
    [(one, total)] = node.sql("SELECT pg_table_size('sized'), pg_total_relation_size('sized')")
    assert 0 < one < total


def test_a_backup_brings_back_schemas_views_and_ordinary_tables(up, tmp_path):
    source, target = up(1), up(1)
    source.sql("""CREATE SCHEMA empty; CREATE SCHEMA work;
        CREATE TABLE work.t (gone int, day date DEFAULT '2026-01-01'); INSERT INTO work.t VALUES (1), (1);
        ALTER TABLE work.t DROP gone; CREATE VIEW v AS SELECT count(day) FROM work.t""")
    backup(source, tmp_path / "backups")
    restore(target, tmp_path / "backups")
    target.sql("INSERT INTO work.t DEFAULT VALUES; CREATE TABLE empty.t (n int)")
    assert target.sql("TABLE v") == [(3,)]
    target.sql("DROP TABLE work.t CASCADE")
    target.sql("RESTORE TABLE work.t; RESTORE TABLE v")
    assert target.sql("TABLE v") == [(3,)]


def test_a_temporary_table_goes_with_its_connection(up):
    cluster = up(1)
    folder = cluster.node(1).data / "replicas"
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE t AS SELECT 1")
        assert list(folder.iterdir())
    wait_until(lambda: not list(folder.iterdir()), "its replica is deleted")


def test_a_failed_import_warns_that_a_table_without_a_key_would_get_its_rows_twice(node, tmp_path):
    node.sql("CREATE TABLE unkeyed (n int)")
    (file := tmp_path / "rows.csv").write_text("n\n1\nmany\n")
    assert "would duplicate" in trefoil("import", "unkeyed", file, "--url", node.url, check=False).stderr


def test_a_failed_pipeline_leaves_no_new_table(node):
    with node.connect() as connection:
        with pytest.raises(errors.DivisionByZero), connection.pipeline():
            connection.execute("CREATE TABLE fleeting (n int)")
            connection.execute("INSERT INTO fleeting VALUES (%s)", [1])
            connection.execute("SELECT 1 / (count(*) - 1) FROM fleeting")
        with pytest.raises(errors.UndefinedTable):
            connection.execute("TABLE fleeting")


def test_connections_that_add_the_same_column_if_it_is_not_there_all_succeed(up):
    cluster = up()
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY)")
    with ThreadPoolExecutor(3) as pool:
        for number in range(15):
            sql = f"ALTER TABLE t ADD COLUMN IF NOT EXISTS c{number} int"
            list(pool.map(lambda node, sql=sql: node.sql(sql), cluster.nodes))
    assert cluster.value("SELECT count(*) FROM information_schema.columns WHERE table_name = 't'") == 16


@pytest.mark.parametrize("begin", ["CREATE TEMP VIEW", "BEGIN; CREATE VIEW"])
@pytest.mark.parametrize("away", ["ALTER TABLE t RENAME TO u", "DROP TABLE t"])
def test_a_view_that_others_do_not_see_never_reads_another_table_of_the_same_name(node, begin, away):
    schema = f"tied_{len(begin)}_{len(away)}"
    with node.connect() as own, node.connect() as other:
        other.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; CREATE TABLE t AS SELECT 1 n")
        own.execute(f"SET search_path = {schema}")
        own.execute(f"{begin} v AS TABLE t")
        other.execute(f"{away}; CREATE TABLE t AS SELECT 2 n")
        if away.startswith("DROP"):
            with pytest.raises(errors.UndefinedTable):
                own.execute("COMMIT; TABLE v")
        else:
            assert own.execute("TABLE v").fetchall() == [(1,)]
            own.execute("COMMIT")
            assert own.execute("TABLE v").fetchall() == [(1,)]


def test_a_view_is_not_committed_once_its_column_has_been_dropped(node):
    node.sql("CREATE TABLE narrowed AS SELECT 1 a, 2 b")
    with node.connect() as connection:
        connection.execute("BEGIN; CREATE VIEW of_b AS SELECT b FROM narrowed")
        node.sql("ALTER TABLE narrowed DROP b")
        with pytest.raises(errors.UndefinedTable):
            connection.execute("COMMIT")


def test_an_update_refuses_a_function_that_returns_a_set(up):
    (node := up(1)).sql("CREATE TABLE t AS SELECT 0 n")
    with pytest.raises(errors.FeatureNotSupported):
        node.sql("UPDATE t SET n = 1 + generate_series(1, 2)")
    node.sql("UPDATE t SET n = (SELECT max(g) FROM generate_series(1, 2) g)")
    assert node.sql("TABLE t") == [(2,)]
