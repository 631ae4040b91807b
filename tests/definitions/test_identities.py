"""A name goes on meaning the table or the column that it meant, or the statement fails."""

import pytest

from harness import eventually, trefoil
from harness.steps import identities
from harness.steps.identities import rows
from harness.steps.users import refused

db = identities.db


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t DROP wind, ADD pitch int",
        "DROP TABLE t; CREATE TABLE t AS SELECT 2000 AS kw, 10 AS wind",
        "ALTER TABLE t RENAME wind TO x; ALTER TABLE t RENAME kw TO wind; ALTER TABLE t RENAME x TO kw",
    ],
)
def test_a_prepared_query_fails_once_its_columns_have_other_names(db, shared_cluster, change):
    db.execute("CREATE TABLE t AS SELECT 10 AS wind, 2000 AS kw")
    assert rows(db, "SELECT * FROM t", prepare=True) == [(10, 2000)]
    shared_cluster.sql(f"SET search_path = {db.first}; {change}")
    with refused("0A000"):
        db.execute("SELECT * FROM t", prepare=True)


def twins(db):
    for schema in db.first, db.second:
        db.execute(f"CREATE TABLE {schema}.t AS SELECT '{schema}' AS v")


@pytest.mark.parametrize("call", ["set_config", "pg_catalog.SET_CONFIG"])
def test_a_truncate_goes_by_the_search_path_that_it_was_sent_under(db, call):
    twins(db)
    db.execute(f"TRUNCATE t; SELECT {call}('search_path', '{db.second}', false)")
    assert rows(db, f"TABLE {db.first}.t UNION ALL TABLE {db.second}.t") == [(db.second,)]


def test_the_trash_goes_by_the_search_path(db):
    db.execute(f"CREATE TABLE public.{db.first} AS SELECT 'kept' AS v; CREATE TABLE {db.first} AS SELECT 'own' AS v")
    for statement in ["DROP TABLE {}", "DROP TABLE public.{}", "RESTORE TABLE {}"]:
        db.execute(statement.format(db.first))
    assert rows(db, f"TABLE {db.first}") == [("own",)]
    for statement in ["PURGE TRASH OF {}", "DROP TABLE {}", "PURGE TRASH OF {}", "RESTORE TABLE public.{}"]:
        db.execute(statement.format(db.first))
    assert rows(db, f"TABLE public.{db.first}") == [("kept",)]
    with refused("42P01"):
        db.execute(f"RESTORE TABLE {db.first}")


def test_a_purge_is_refused_if_its_name_last_meant_a_table_further_along_the_path(db):
    twins(db)
    db.execute("DROP TABLE t")
    db.execute("DROP TABLE t")
    with refused("22023"):
        db.execute("PURGE TRASH OF t")
    db.execute("RESTORE TABLE t")
    assert rows(db, "TABLE t") == [(db.second,)]


def test_a_transactions_lost_temporary_table_does_not_uncover_the_lasting_one(up):
    cluster = up(5)
    node = cluster.node(1)
    node.sql("CREATE TABLE t AS SELECT generate_series(1, 100) AS k")
    cluster.settle()
    lost = [number for (number,) in node.sql("SELECT node FROM system.replicas WHERE node <> 1")][:2]
    with node.connect() as db, node.connect() as committed:
        committed.execute("CREATE TEMP TABLE t AS TABLE t")
        db.execute("BEGIN; CREATE TEMP TABLE t AS TABLE t; SAVEPOINT made")
        cluster.kill([cluster.node(it) for it in lost])
        eventually(lambda: node.sql(f"RECOVER WITHOUT NODE {lost[0]}, {lost[1]}"))
        eventually(lambda: node.sql("TABLE t"))
        for _ in range(2):
            with refused("42P01"):
                db.execute("DELETE FROM t")
            db.execute("ROLLBACK TO made")
            with refused("42P01"):
                committed.execute("DELETE FROM t")
        committed.execute("CREATE TEMP TABLE t (k int); DELETE FROM t")
        committed.execute("DISCARD TEMP")
        assert rows(committed, "SELECT count(*) FROM t") == [(100,)]
        db.execute("ROLLBACK")
        assert rows(db, "SELECT count(*) FROM t") == [(100,)]


GOOD = "CREATE VIEW good AS SELECT {} FROM t"
PEAK = f"CREATE TABLE t AS SELECT 1500 AS kw, 7 AS wind; {GOOD.format('kw, wind')}; CREATE VIEW peak AS SELECT max(kw) FROM good"


@pytest.mark.parametrize("is_restored_first", [False, True])
@pytest.mark.parametrize("columns", ["kw, wind", "wind, kw"])
def test_a_restored_view_reads_no_other_view_of_the_name(db, is_restored_first, columns):
    db.execute(PEAK)
    db.execute("DROP VIEW good CASCADE")
    for step in [GOOD.format(columns), "RESTORE TABLE peak"][:: -1 if is_restored_first else 1]:
        db.execute(step)
    with refused("42P01"):
        db.execute("TABLE peak")
    db.execute("RESTORE TABLE good AS own")
    db.execute("DROP VIEW good")
    assert rows(db, "TABLE peak") == [(1500,)]


def test_nor_does_one_from_a_backup_until_it_is_replaced(up, tmp_path):
    cluster = up(1)
    cluster.sql(PEAK)
    trefoil("backup", "--url", cluster.url, tmp_path / "place")
    cluster.sql(f"DROP VIEW good CASCADE; {GOOD.format('wind, kw')}")
    cluster.sql(f"RESTORE FROM '{tmp_path}/place' WITH (table = 'peak')")
    with refused("42P01"):
        cluster.sql("TABLE peak")
    text = cluster.value("SELECT pg_get_viewdef('peak'::regclass)")
    cluster.sql(f"CREATE OR REPLACE VIEW peak AS {text}")
    assert cluster.sql("TABLE peak") == [(1500,)]


@pytest.mark.parametrize(
    ("kind", "since"),
    [
        ("VIEW", "DROP VIEW m"),
        ("VIEW", "CREATE OR REPLACE VIEW m AS SELECT 1 AS k, 1 AS v"),
        ("VIEW", "ALTER TABLE t RENAME TO own; CREATE TABLE t AS SELECT 2 AS k, 2 AS v"),
        ("MATERIALIZED VIEW", "REFRESH MATERIALIZED VIEW m"),
    ],
)
def test_a_view_is_restored_onto_its_own_table_whose_column_was_replaced_before_the_backup(node, tmp_path, kind, since):
    node.sql(f"CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 5); CREATE {kind} m AS SELECT k, v FROM t")
    node.sql("ALTER TABLE t RENAME v TO v_old; ALTER TABLE t ADD v numeric")
    trefoil("backup", tmp_path / "backups", "--url", node.url)
    node.sql(since)
    trefoil("restore", tmp_path / "backups", "--table", "m", "--as", "m_before", "--url", node.url)
    if kind != "VIEW":
        node.sql("REFRESH MATERIALIZED VIEW m_before")
    assert node.sql("TABLE m_before") == [(1, 5)]


def test_a_view_is_not_restored_onto_a_dropped_column(db):
    db.execute("CREATE TABLE t (time timestamptz PRIMARY KEY, kw int)")
    db.execute("CREATE VIEW total AS SELECT time_bucket('1 hour', time), sum(kw) FROM t GROUP BY 1")
    db.execute("ALTER TABLE t DROP kw CASCADE, ADD kw int")
    with refused("42P16"):
        db.execute("RESTORE TABLE total")


def test_a_view_is_restored_onto_a_renamed_column(db):
    db.execute(PEAK)
    db.execute("ALTER TABLE t RENAME kw TO power; DROP TABLE t CASCADE")
    db.execute("RESTORE TABLE peak; RESTORE TABLE t; RESTORE TABLE good")
    assert rows(db, "TABLE peak") == [(1500,)]


@pytest.mark.parametrize("renames", [["a TO old"], ["a TO old", "b TO a"]])
def test_a_restored_view_reads_no_renamed_column_of_a_new_table(db, renames):
    make = "CREATE TABLE t AS SELECT 1 AS a, 2 AS b"
    for step in [make, "CREATE VIEW v AS SELECT a FROM t", "DROP TABLE t CASCADE", make]:
        db.execute(step)
    for rename in renames:
        db.execute(f"ALTER TABLE t RENAME {rename}")
    db.execute("RESTORE TABLE v")
    with refused("42P01"):
        db.execute("TABLE v")


def test_a_new_table_does_not_share_its_keys_name_with_the_old_one(db):
    for step in "CREATE TABLE r (k int CONSTRAINT r_pkey PRIMARY KEY)", "ALTER TABLE r RENAME TO old", "CREATE TABLE r (k int PRIMARY KEY)":
        db.execute(step)
    assert rows(db, "SELECT count(DISTINCT conname) FROM pg_constraint WHERE conrelid IN ('r'::regclass, 'old'::regclass)") == [(2,)]


def test_a_materialized_view_comes_back_with_the_values_of_a_dropped_column(db):
    db.execute("CREATE TABLE t AS SELECT 1 AS k, 1500 AS kw; CREATE MATERIALIZED VIEW m AS SELECT kw FROM t")
    db.execute("ALTER TABLE t DROP kw CASCADE, ADD kw int")
    db.execute("RESTORE TABLE m")
    with refused("42P01"):
        db.execute("REFRESH MATERIALIZED VIEW m")
    assert rows(db, "TABLE m") == [(1500,)]


@pytest.mark.parametrize("change", ["ALTER TABLE t RENAME kw TO old; ALTER TABLE t ADD kw int", "ALTER VIEW good RENAME COLUMN kw TO power"])
def test_a_restored_view_reads_what_it_read_before_its_drop(db, change):
    for step in [PEAK, change, "DROP VIEW good CASCADE", "RESTORE TABLE good; RESTORE TABLE peak"]:
        db.execute(step)
    assert rows(db, "TABLE peak") == [(1500,)]


@pytest.mark.parametrize("steps", [[], ["DROP TABLE t", "CREATE TABLE t (v text)"]])
def test_a_purge_spares_a_table_that_its_name_no_longer_means(db, steps):
    twins(db)
    for step in ["DROP TABLE t", *steps]:
        db.execute(step)
    with refused("22023"):
        db.execute("PURGE TRASH OF t")


def test_temporary_tables_have_their_place_in_the_search_path(db):
    db.execute("CREATE TABLE t AS SELECT 'lasting' AS v")
    db.execute(f"SET search_path = pg_temp, {db.first}")
    db.execute("CREATE TABLE t AS SELECT 'temporary' AS v")
    assert rows(db, "TABLE t") == rows(db, "TABLE pg_temp.t") == [("temporary",)]
    db.execute(f"SET search_path = {db.first}, pg_temp; UPDATE t SET v = v || '!'")
    assert rows(db, "TABLE t") == rows(db, f"TABLE {db.first}.t") == [("lasting!",)]


def test_a_column_is_not_taken_for_the_key_by_its_name(db):
    db.execute('CREATE TABLE t (k int PRIMARY KEY, v int, "stored column 0" int); INSERT INTO t VALUES (1, 10, 2), (2, 20, 3), (3, 30, 1)')
    for statement in ["UPDATE t SET v = 0 WHERE k = 1", "DELETE FROM t WHERE v = 20", "DELETE FROM t WHERE k % 4 = 3"]:
        db.execute(statement)
    assert rows(db, "TABLE t") == [(1, 0, 2)]
