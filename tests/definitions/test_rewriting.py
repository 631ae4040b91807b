"""Keys, types and defaults of a table with rows can be changed, each in one transaction, as in PostgreSQL."""

import psycopg
import pytest

from harness.steps.users import refused

TABLE = """CREATE TABLE fleet (time timestamptz, site text, turbine text, kw bigint NOT NULL DEFAULT 5, note text,
    PRIMARY KEY (time, site, turbine))"""
ROWS = """INSERT INTO fleet SELECT timestamptz '2026-03-01Z' + n * interval '7 hours', 'S' || t % 2, 'T' || t, n * t,
    CASE WHEN n % 2 = 0 THEN n::text END FROM generate_series(0, 9) n, generate_series(1, 4) t"""
SCRIPTS = {
    "rename": ["UPDATE fleet SET turbine = 'W1' WHERE turbine = 'T1'"],
    "move": ["UPDATE fleet SET site = 'S9', kw = kw + 1 WHERE turbine = 'T2' AND time > '2026-03-02Z'"],
    "onto_itself": ["UPDATE fleet SET turbine = turbine, note = DEFAULT"],
    "join": ["UPDATE fleet f SET turbine = v.new FROM (VALUES ('T1', 'A'), ('T2', 'B')) v (old, new) WHERE v.old = f.turbine"],
    "shift": ["UPDATE fleet SET time = time - interval '1 hour'"],
    "taken": ["UPDATE fleet SET turbine = 'T3' WHERE turbine = 'T1'"],
    "merged": ["UPDATE fleet SET turbine = 'same'"],
    "null": ["UPDATE fleet SET turbine = NULL WHERE kw > 9"],
    "own_rows": ["BEGIN", "UPDATE fleet SET kw = 0 WHERE kw < 9", "UPDATE fleet SET turbine = turbine || kw WHERE kw = 0", "COMMIT"],
    "type": ["ALTER TABLE fleet ALTER kw TYPE float8", "INSERT INTO fleet VALUES ('2026-01-01Z', 'a', 'b', 1.5, 'x')",
             "INSERT INTO fleet VALUES ('2026-01-02Z', 'a', 'b')", "INSERT INTO fleet VALUES ('2026-01-03Z', 'a', 'b', NULL)"],
    "twice": ["ALTER TABLE fleet ALTER kw TYPE numeric(9, 2) USING kw / 8.0, ALTER note SET DATA TYPE int USING note::int",
              "ALTER TABLE fleet ALTER kw TYPE int", "ALTER TABLE fleet ADD last text"],
    "out_of_range": ["UPDATE fleet SET kw = kw * 10000", "ALTER TABLE fleet ALTER kw TYPE smallint"],
    "made_null": ["ALTER TABLE fleet ALTER kw TYPE int USING nullif(kw, 4)"],
    "used": ["CREATE VIEW fleet_kw AS SELECT kw FROM fleet", "ALTER TABLE fleet ALTER kw TYPE real",
             "ALTER TABLE fleet ALTER note TYPE int USING length(note)", "DROP VIEW fleet_kw"],
    "default": ["ALTER TABLE fleet ADD quality smallint NOT NULL DEFAULT 192, ADD since date DEFAULT '2020-01-01'",
                "INSERT INTO fleet VALUES ('2026-01-02Z', 'a', 'b')", "ALTER TABLE fleet ADD IF NOT EXISTS quality smallint DEFAULT 1"],
    "default_without_a_cast": ["ALTER TABLE fleet ADD hold int DEFAULT '10'", "ALTER TABLE fleet ALTER hold TYPE interval USING hold * interval '1 min'",
                               "ALTER TABLE fleet ADD state text DEFAULT '0'", "ALTER TABLE fleet ALTER state TYPE bool USING state = '0'",
                               "INSERT INTO fleet VALUES ('2026-01-02Z', 'a', 'b')"],
    "default_dropped_later": ["ALTER TABLE fleet ALTER kw TYPE interval USING kw * interval '1 min', ALTER kw DROP DEFAULT"],
    "default_with_a_cast": ["""ALTER TABLE fleet ADD a bool DEFAULT 'yes', ADD b bool DEFAULT true, ADD c float8 DEFAULT 1.5, ADD d real DEFAULT 0.1,
                                   ADD e int DEFAULT '007', ADD f timestamp DEFAULT '2026-01-02 03:04', ADD g interval DEFAULT '90 min'""",
                            """ALTER TABLE fleet ALTER a TYPE text, ALTER b TYPE text, ALTER c TYPE int, ALTER d TYPE float8,
                                   ALTER e TYPE text, ALTER f TYPE date, ALTER g TYPE text""",
                            "INSERT INTO fleet VALUES ('2026-01-02Z', 'a', 'b')"],
    "not_null": ["ALTER TABLE fleet ADD owner text NOT NULL"],
    "undone": ["BEGIN", "ALTER TABLE fleet ALTER kw TYPE text", "ALTER TABLE fleet ADD n int DEFAULT 1",
               "UPDATE fleet SET site = 'x'", "ROLLBACK"],
}  # fmt: skip


def outcome(connection, statements):
    said = []
    for statement in [TABLE, ROWS, *statements]:
        try:
            said.append(connection.execute(statement).statusmessage)
        except psycopg.Error as error:
            said.append(error.sqlstate)
    cursor = connection.execute("SELECT * FROM fleet ORDER BY time, site, turbine")
    columns, rows = [(it.name, it.type_code) for it in cursor.description], cursor.fetchall()
    connection.execute("DROP TABLE fleet")
    return said, columns, rows


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_change_has_the_outcome_that_it_has_in_postgresql(shared_cluster, postgres, name):
    with shared_cluster.connect() as ours, postgres.connect() as theirs:
        theirs.execute("SET search_path = pg_temp")
        assert outcome(ours, SCRIPTS[name]) == outcome(theirs, SCRIPTS[name])


def test_others_see_the_old_table_until_the_commit_and_their_rows_are_not_lost(cluster):
    cluster.sql(f"{TABLE} WITH (shard_by = 'site', shards = 4); {ROWS}")
    before = sorted(cluster.sql("TABLE fleet"), key=lambda it: it[:3])
    with cluster.connect() as db:
        db.execute("BEGIN; UPDATE fleet SET site = 'far'; ALTER TABLE fleet ALTER kw TYPE real")
        assert sorted(cluster.node(2).sql("TABLE fleet"), key=lambda it: it[:3]) == before
        cluster.node(2).sql("INSERT INTO fleet VALUES ('2026-03-01Z', 'new', 'T9', 9)")
        with refused("40001"):
            db.execute("COMMIT")
    assert cluster.value("SELECT sum(kw) FROM fleet") == sum(it[3] for it in before) + 9


def test_a_rename_takes_parameters_and_reaches_the_oldest_window_and_the_aggregates(node):
    node.sql(f"{TABLE} WITH (time_window = '3650 days')")
    node.sql("INSERT INTO fleet SELECT now() - n * interval '1 day', 'S', 'T1', 1 FROM generate_series(0, 9) n")
    node.sql("ALTER TABLE fleet SET (retention = '4 days')")
    node.sql("""CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 day', time), turbine, sum(kw) FROM fleet GROUP BY 1, 2""")
    node.sql("CALL refresh_continuous_aggregate('daily', NULL, NULL)")
    node.sql("UPDATE fleet SET turbine = %s WHERE turbine = %s", ["W1", "T1"])
    for table in ["fleet", "daily"]:
        assert node.sql(f"SELECT turbine, count(*) FROM {table} GROUP BY 1") == [("W1", 10)]


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (time, turbine)"])
def test_a_table_has_up_to_1600_columns(node, key):
    values = ", ".join(f"s{n} real" for n in range(1598))
    node.sql(f"CREATE TABLE wide (time timestamptz, {values}, turbine text{key})")
    node.sql("""INSERT INTO wide (time, turbine, s0, s300, s1597)
        SELECT timestamptz '2026-01-01Z' + n / 3 * interval '1 min', 'T' || n % 3, 1, n, 2 FROM generate_series(0, 599) n""")
    for _ in range(2):
        sums = node.sql("SELECT turbine, sum(s300), sum(s1597), count(s1596) FROM wide GROUP BY 1 ORDER BY 1")
        assert sums == [(f"T{t}", sum(range(t, 600, 3)), 400, 0) for t in range(3)]
        assert len(node.sql("SELECT * FROM wide WHERE s300 = 7")[0]) == 1600
        node.sql("CHECKPOINT")
    node.verify()
    with refused("42P16"):
        node.sql("ALTER TABLE wide ADD one_more real")


def test_no_using_reads_a_column_that_its_statement_has_converted(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS pair; CREATE TABLE pair (id int PRIMARY KEY, a int, b int); INSERT INTO pair VALUES (1, 10, 20)")
    with refused("0A000"):
        shared_cluster.sql("ALTER TABLE pair ALTER a TYPE bigint USING b, ALTER b TYPE bigint USING a")
    shared_cluster.sql("ALTER TABLE pair ALTER a TYPE bigint USING b, ALTER b TYPE bigint USING abs(b) + 1")
    assert shared_cluster.sql("TABLE pair") == [(1, 20, 21)]


@pytest.mark.parametrize("steps", ["DROP b, ADD b int DEFAULT 1", "DROP b, ADD b int"])
def test_no_using_reads_a_column_that_has_taken_anothers_name(shared_cluster, steps):
    shared_cluster.sql("DROP TABLE IF EXISTS pair; CREATE TABLE pair (id int PRIMARY KEY, a int, b int); INSERT INTO pair VALUES (1, 10, 20)")
    with refused("0A000"):
        shared_cluster.sql(f"ALTER TABLE pair {steps}, ALTER a TYPE bigint USING a * b")
    shared_cluster.sql(f"ALTER TABLE pair ALTER a TYPE bigint USING a * b, {steps}")
    assert shared_cluster.value("SELECT a FROM pair") == 200


KEY_BY_VIEW = [
    "SELECT attname::text FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = 'scada'::regclass",
    "SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) WHERE conrelid = 'scada'::regclass",
    "SELECT column_name::text FROM information_schema.key_column_usage WHERE table_name = 'scada'",
]


def test_all_views_of_the_catalog_name_the_key_after_each_change(shared_cluster):
    shared_cluster.sql("DROP TABLE IF EXISTS scada; CREATE TABLE scada (gone int, kw int, time timestamptz, wind int, turbine text, PRIMARY KEY (time, turbine))")
    key = ["time", "turbine"]
    for change in ["ALTER kw TYPE float8", "DROP gone", "ADD unit text PRIMARY KEY", "ALTER wind TYPE real", "ALTER kw TYPE text", "DROP kw"]:
        shared_cluster.sql(f"ALTER TABLE scada {change}")
        key += ["unit"] * ("KEY" in change)
        for query in KEY_BY_VIEW:
            assert sorted(name for (name,) in shared_cluster.sql(query)) == key, (change, query)


DATES = "DROP TABLE IF EXISTS pair; CREATE TABLE pair (id int PRIMARY KEY, date text, b text); INSERT INTO pair VALUES (1, '2026-03-01', '2026-04-01')"
CONVERT_BOTH = "ALTER TABLE pair ALTER date TYPE date USING date::date, ALTER b TYPE date USING "


@pytest.mark.parametrize("using", ["b::date", "CAST(b AS date)", "date '2026-04-01'", "replace(b, 'date', '')::date"])
def test_a_using_may_have_a_converted_columns_name_as_another_word(shared_cluster, using):
    shared_cluster.sql(DATES)
    shared_cluster.sql(CONVERT_BOTH + using)
    assert shared_cluster.sql("SELECT b - date FROM pair") == [(31,)]


@pytest.mark.parametrize("using", ["date::date", 'pair."date" + 1', "(SELECT min(p.date) FROM pair p)"])
def test_no_using_reads_such_a_column_in_any_spelling(shared_cluster, using):
    shared_cluster.sql(DATES)
    with refused("0A000"):
        shared_cluster.sql(CONVERT_BOTH + using)
