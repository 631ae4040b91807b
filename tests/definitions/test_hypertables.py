"""A TimescaleDB schema loads as it is, and its tables keep every row that TimescaleDB would."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import trefoil, wait_until
from harness.steps.backup import backup, restore
from harness.steps.migrate import migrate
from harness.steps.users import refused

COLUMNS = "time timestamptz NOT NULL, turbine text, kw float8"
ROWS = "INSERT INTO r VALUES ('2026-03-01Z', 'T1', 1), ('2026-03-01Z', 'T2', 2), ('2026-03-05Z', 'T1', 4)"
DAILY = """CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
    SELECT time_bucket('1 day', time) AS day, turbine, sum(kw) AS kw FROM r GROUP BY 1, 2"""
WITHOUT_KEY = [
    f"CREATE TABLE r ({COLUMNS}); SELECT create_hypertable('r', 'time')",
    f"CREATE TABLE r ({COLUMNS}); SELECT * FROM public.create_hypertable('r', by_range('time', INTERVAL '1 day'), if_not_exists => TRUE)",
    f"CREATE TABLE r ({COLUMNS}) WITH (tsdb.hypertable, tsdb.partition_column = 'time', tsdb.segmentby = 'turbine')",
]
WITH_KEY = [
    f"{WITHOUT_KEY[0]}; CREATE UNIQUE INDEX one ON r (turbine, time DESC)",
    f"CREATE TABLE r ({COLUMNS}); ALTER TABLE ONLY public.r ADD CONSTRAINT r_pkey PRIMARY KEY (time, turbine)",
    f"CREATE TABLE r ({COLUMNS}, UNIQUE (time, turbine)); SELECT create_hypertable('r', 'time', 'turbine', 4, chunk_time_interval => 86400000000)",
]
STORAGE = """CREATE EXTENSION IF NOT EXISTS timescaledb CASCADE; CREATE INDEX ON r USING btree (turbine, time DESC NULLS LAST) WHERE kw > 0;
    ALTER TABLE r SET (timescaledb.compress, timescaledb.compress_segmentby = 'turbine', timescaledb.compress_orderby = 'time DESC');
    SELECT add_compression_policy('r', INTERVAL '7 days'); CALL add_columnstore_policy('r', after => INTERVAL '1d');
    SELECT add_dimension('r', by_hash('turbine', 4)); SELECT set_chunk_time_interval('r', INTERVAL '2 days');
    SELECT add_retention_policy('r', INTERVAL '50 years')"""


@pytest.mark.parametrize("schema", WITHOUT_KEY + WITH_KEY)
@pytest.mark.parametrize("is_one_transaction", [False, True])
def test_a_schema_makes_a_table_of_readings(db, schema, is_one_transaction):
    script = f"{schema}; {STORAGE}; {ROWS}; {DAILY}"
    for statement in [script] if is_one_transaction else script.split(";"):
        db.execute(statement)
    db.execute("CALL refresh_continuous_aggregate('daily', NULL, NULL)")
    if schema in WITH_KEY:
        with refused("23505"):
            db.execute(ROWS)
        db.execute(f"{ROWS} ON CONFLICT (time, turbine) DO UPDATE SET kw = excluded.kw")
        expected = [("T1", 5), ("T2", 2)]
    else:
        db.execute(f"{ROWS}, ('2026-03-01Z', 'T1', 1), (now() + interval '1 year', NULL, 8)")
        expected = [("T1", 11), ("T2", 4), (None, 8)]
    for table in ["r", "daily"]:
        assert db.execute(f"SELECT turbine, sum(kw) FROM {table} GROUP BY 1 ORDER BY 1").fetchall() == expected


def test_a_table_keeps_its_rows_views_and_rights_as_it_gets_a_time_and_then_a_key(node):
    node.sql(f"""CREATE TABLE r (gone int, {COLUMNS}); ALTER TABLE r DROP gone; {ROWS}; {ROWS}; CREATE USER ada;
        CREATE VIEW v AS SELECT kw, turbine FROM r; GRANT SELECT (kw) ON r TO ada; COMMENT ON TABLE r IS 'x'""")
    node.sql("SELECT create_hypertable('r', 'time', migrate_data => true)")
    assert node.value("SELECT sum(kw) FROM v") == 14
    with refused("23505"):
        node.sql("CREATE UNIQUE INDEX ON r (time, turbine)")
    node.sql(f"BEGIN; DELETE FROM r; {ROWS}; CREATE UNIQUE INDEX ON r (time, turbine); UPDATE r SET kw = kw * 10; COMMIT")
    assert sorted(node.sql("TABLE v")) == [(10, "T1"), (20, "T2"), (40, "T1")]
    facts = "obj_description('r'::regclass), has_column_privilege('ada', 'r', 'kw', 'SELECT'), has_column_privilege('ada', 'r', 'time', 'SELECT')"
    assert node.sql(f"SELECT {facts}") == [("x", True, False)]


def test_a_view_that_renames_columns_by_position_keeps_them_through_a_copy(node):
    node.sql("""CREATE TABLE r (time timestamptz NOT NULL, note text, code int, wind float8, kw float8);
        INSERT INTO r VALUES ('2026-03-01Z', 'x', 1, 10, 2000); CREATE VIEW v AS SELECT w, kw FROM r AS renamed (t, n, c, w)""")
    for change in ["ALTER TABLE r DROP note, ALTER code TYPE bigint", "SELECT create_hypertable('r', 'time')", "CREATE UNIQUE INDEX ON r (time)"]:
        node.sql(change)
        assert node.sql("TABLE v") == [(10, 2000)], change


def test_a_write_that_comes_before_the_commit_is_not_lost(node):
    node.sql(f"CREATE TABLE r ({COLUMNS})")
    with node.connect() as db:
        db.execute("BEGIN; SELECT create_hypertable('r', 'time')")
        node.sql(ROWS)
        with refused("40001"):
            db.execute("COMMIT")
    assert node.value("SELECT count(*) FROM r") == 3


def test_equal_rows_from_all_nodes_are_kept_changed_and_backed_up(cluster, tmp_path):
    cluster.sql(WITHOUT_KEY[0])
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda number: cluster.node(1 + number % 3).sql(ROWS), range(30)))
    (file := tmp_path / "r.csv").write_text("time,turbine,kw\n" + "2026-03-01 00:00:00Z,T3,1\n" * 5)
    trefoil("import", "--url", cluster.url, "r", file)
    cluster.sql("UPDATE r SET kw = 0 WHERE turbine = 'T2'; DELETE FROM r WHERE kw = 4")
    cluster.sql("UPDATE r SET time = time + interval '1 hour' WHERE turbine = 'T1'")
    backup(cluster, tmp_path / "backups")
    cluster.sql("DROP TABLE r")
    restore(cluster, tmp_path / "backups")
    cluster.sql(ROWS)
    assert cluster.sql("SELECT turbine, count(*), sum(kw) FROM r GROUP BY 1 ORDER BY 1") == [("T1", 32, 35), ("T2", 31, 2), ("T3", 5, 5)]


@pytest.mark.parametrize(
    "sqlstate, script",
    [
        ("0A000", "CREATE EXTENSION postgis"),
        ("0A000", "CREATE TABLE r (time timestamp, kw real); SELECT create_hypertable('r', 'time')"),
        ("42P16", "CREATE TABLE r (id int PRIMARY KEY, time timestamptz); SELECT create_hypertable('r', 'time')"),
        ("42703", f"CREATE TABLE r ({COLUMNS}); SELECT create_hypertable('r', 'when')"),
        ("42P01", "SELECT add_compression_policy('r', INTERVAL '7 days')"),
        ("0A000", f"{WITH_KEY[0]}; CREATE UNIQUE INDEX ON r (time)"),
        ("0A000", f"{WITHOUT_KEY[0]}; CREATE UNIQUE INDEX ON r (time, turbine) WHERE kw > 0"),
        ("0A000", f"CREATE TABLE r ({COLUMNS}); CREATE UNIQUE INDEX ON r (turbine)"),
        ("23502", f"{WITHOUT_KEY[0]}; INSERT INTO r VALUES (now(), NULL, 1); CREATE UNIQUE INDEX ON r (time, turbine)"),
        ("42710", f"{WITHOUT_KEY[0]}; ALTER TABLE r ADD seen timestamptz; SELECT create_hypertable('r', 'seen', if_not_exists => true)"),
        ("42710", f"{WITHOUT_KEY[0]}; SELECT add_retention_policy('r', INTERVAL '1 year'); SELECT add_retention_policy('r', INTERVAL '3 days')"),
        ("2BP01", f"{WITHOUT_KEY[0]}; {DAILY}; CREATE UNIQUE INDEX ON r (time, turbine)"),
    ],
)
def test_what_would_not_have_its_effect_is_refused(shared_cluster, sqlstate, script):
    with refused(sqlstate):
        shared_cluster.sql(script)
    assert shared_cluster.sql("SELECT * FROM system.tables") == []


NEW_KEYS = ["CREATE UNIQUE INDEX ON r (time, turbine)", "ALTER TABLE r ADD PRIMARY KEY (time, turbine)"]


def expire_two_of_three_rows(node):
    node.sql(f"CREATE TABLE r ({COLUMNS}, seen timestamptz); SELECT create_hypertable('r', by_range('time', INTERVAL '1 day'))")
    node.sql("INSERT INTO r SELECT at, 'T1', 1, at FROM generate_series(now() - interval '20 days', now(), interval '10 days') at")
    node.sql("SELECT add_retention_policy('r', INTERVAL '3 days')")
    wait_until(lambda: node.value("SELECT count(*) FROM r") == 1, "two windows have expired")


@pytest.mark.parametrize("new_key", NEW_KEYS)
def test_a_new_key_leaves_no_expired_window_behind(node, new_key):
    expire_two_of_three_rows(node)
    with refused("55000"):
        node.sql(new_key)
    node.sql("RESTORE WINDOWS OF r")
    node.sql(new_key)
    wait_until(lambda: node.value("SELECT count(*) FROM r") == 1, "the copied windows have expired")
    node.sql("ALTER TABLE r RESET (retention)")
    assert node.value("SELECT count(*) FROM r") == 3


def test_expired_rows_can_be_copied_whatever_their_table_has_come_to_demand(node):
    expire_two_of_three_rows(node)
    node.sql("ALTER TABLE r ADD quality smallint NOT NULL DEFAULT 192")
    node.sql("RESTORE WINDOWS OF r AS old")
    assert node.sql("SELECT kw, quality FROM old") == [(1, None)] * 2


def test_purging_a_tables_trash_purges_the_copies_that_its_keys_have_left(node):
    for table in ["other_r", "r"]:
        node.sql(f"CREATE TABLE {table} ({COLUMNS}); INSERT INTO {table} VALUES (now(), 'sold', 1)")
    node.sql("SELECT create_hypertable('other_r', 'time')")
    node.sql("CREATE UNIQUE INDEX ON other_r (time, turbine); ALTER TABLE r ADD PRIMARY KEY (time, turbine)")
    assert node.value("SELECT count(*) FROM system.trash") == 3
    node.sql("PURGE TRASH OF other_r")
    assert [name.split("_", 2)[-1] for (name,) in node.sql("SELECT table_name FROM system.trash")] == ["r"]


def test_outdated_windows_must_be_purged_before_a_new_key(node):
    expire_two_of_three_rows(node)
    node.sql("UPDATE r SET kw = 2")
    with refused("55000"):
        node.sql(NEW_KEYS[0])
    node.sql("PURGE TRASH OF r")
    node.sql(NEW_KEYS[0])
    assert node.sql("SELECT kw FROM r") == [(2,)]


def test_a_key_is_not_given_at_a_snapshot_that_lacks_windows_which_have_since_been_restored(node):
    expire_two_of_three_rows(node)
    with node.connect() as db:
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE r")
        node.sql("RESTORE WINDOWS OF r")
        with refused("40001"):
            db.execute(f"{NEW_KEYS[0]}; COMMIT")
    assert node.value("SELECT count(*) FROM r") == 3


def test_an_import_replaces_no_row_of_a_hypertable_without_a_key(node, tmp_path):
    node.sql(WITHOUT_KEY[0])
    (file := tmp_path / "r.csv").write_text("time,turbine,kw\n" + "2026-03-01 00:00:00Z,T3,1\n" * 5)
    report = json.loads(trefoil("import", "--url", node.url, "--json", "r", file).stdout)
    assert (report["rows"], report["replaced"], node.value("SELECT count(*) FROM r")) == (5, 0, 5)


def test_an_import_takes_no_second_turbine_for_the_second_pass_of_a_repeated_hour(node, tmp_path):
    node.sql(WITHOUT_KEY[0])
    (file := tmp_path / "r.csv").write_text("time,turbine,kw\n2025-10-26 02:30:00,T1,1\n2025-10-26 02:30:00,T2,2\n")
    options = ["--time-zone", "Europe/Berlin", "--repeated-hour", "in-order"]
    done = trefoil("import", "--url", node.url, *options, "r", file, check=False)
    assert "its time is ambiguous" in done.stderr and node.value("SELECT count(*) FROM r") == 0


def test_migrate_gives_a_hypertable_without_a_key_none(up):
    source, target = up(1), up(1)
    source.sql(f"{WITHOUT_KEY[0]}; {ROWS}")
    assert "move this one with a backup" in migrate(source, target, check=False).stderr
    assert target.sql("SELECT * FROM system.tables") == []
