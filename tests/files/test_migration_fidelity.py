"""A migration carries each table that it names, lists the rest, and destroys nothing in the target."""

import json

import pytest

from harness import Postgres, ports, releases
from harness.steps.migrate import migrate
from harness.steps.migrate_postgres import migrate as migrate_postgres

WIND = "CREATE TABLE wind (time timestamptz PRIMARY KEY, speed float8); INSERT INTO wind VALUES ('2026-01-01', -9999)"


@pytest.fixture
def database():
    with ports.claim() as port, Postgres(port) as server:

        def run(statements):
            with server.connect() as connection:
                connection.execute(statements)
            return server

        yield run


def test_a_value_that_a_client_has_corrected_in_the_target_is_kept(up):
    source, target = up(1), up(1)
    source.sql(WIND)
    migrate(source, target)
    target.sql("UPDATE wind SET speed = 12.5")
    assert "give --overwrite" in migrate(source, target, check=False).stderr
    assert target.value("SELECT speed FROM wind") == 12.5
    migrate(source, target, "--overwrite")
    assert target.value("SELECT speed FROM wind") == -9999


def test_the_search_path_of_neither_side_counts(up):
    source, target = up(1), up(1)
    source.sql(f"{WIND}; CREATE SCHEMA clean; CREATE VIEW clean.wind AS SELECT * FROM public.wind WHERE speed > 0")
    target.sql("CREATE SCHEMA clean")
    for cluster in source, target:
        cluster.sql("ALTER USER trefoil SET search_path = clean, public")
    migrate(source, target)
    assert target.value("SELECT speed FROM public.wind") == -9999


def test_rows_that_were_closed_stay_closed_and_an_aggregate_becomes_no_table(up):
    source, target = up(1), up(1)
    source.sql(WIND)
    source.sql("""CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS
        SELECT time_bucket('1 day', time) AS day, sum(speed) FROM wind GROUP BY 1""")
    source.sql("ALTER TABLE wind ENABLE ROW LEVEL SECURITY; GRANT INSERT ON wind TO PUBLIC")
    assert json.loads(migrate(source, target, "--json").stdout)["not_carried"] == ["the grants on: wind", "views: public.daily"]
    assert target.sql("SELECT table_name FROM system.tables") == [("wind",)]
    assert target.value("SELECT relrowsecurity FROM pg_class WHERE relname = 'wind'")


def test_every_run_lists_the_keys_and_defaults_that_the_target_lacks(database, up):
    source = database("""CREATE DOMAIN rating AS int NOT NULL DEFAULT 2000;
        CREATE TABLE orders (id serial PRIMARY KEY, turbine text NOT NULL, due timestamptz(3) NOT NULL,
            since date DEFAULT '2020-03-04', kw rating, labels varchar(20)[], UNIQUE (turbine, due));
        ALTER TABLE orders ENABLE ROW LEVEL SECURITY; ALTER DATABASE trefoil SET DateStyle = 'SQL, DMY'""")
    target = up(1)
    for _ in range(2):
        assert json.loads(migrate_postgres(source, target, "--json").stdout)["not_carried"] == [
            "the key (id) of orders",
            "DEFAULT nextval('orders_id_seq'::regclass) of the column id in orders",
            "the type timestamp(3) with time zone of due in orders, which is timestamp with time zone here",
            "the type character varying(20)[] of labels in orders, which is text[] here",
        ]
    target.sql("INSERT INTO orders (id, turbine, due) VALUES (1, 'T1', '2026-01-01')")
    assert target.sql("SELECT since::text, kw FROM orders") == [("2020-03-04", 2000)]
    assert target.value("SELECT relrowsecurity FROM pg_class WHERE relname = 'orders'")


def test_no_table_is_left_out_for_its_name_in_silence(database, up):
    source = database("""CREATE SCHEMA scada; CREATE TABLE scada.alarms (n int); CREATE TABLE "scada.alarms" (n int);
        CREATE SCHEMA timescaledb_old; CREATE TABLE timescaledb_old.t AS SELECT 1 AS n""")
    assert "two tables have this name" in migrate_postgres(source, target := up(1), check=False).stderr
    assert target.value("TABLE timescaledb_old.t") == 1


def test_migrate_copies_a_table_that_has_the_name_of_one_of_the_catalogs(up):
    source, target = up(1), up(1)
    source.sql(WIND.replace("wind", "public.pg_tables"))
    migrate(source, target)
    assert target.value("SELECT speed FROM public.pg_tables") == -9999


def test_rows_that_have_passed_the_retention_make_no_other_look_changed_by_a_client(up):
    source, target = up(1), up(1)
    source.sql("CREATE TABLE wind (time timestamptz PRIMARY KEY, speed int) WITH (retention = '90 days')")
    source.sql("INSERT INTO wind VALUES (now() - interval '20 days', 1), (now(), 2)")
    migrate(source, target)
    target.sql("ALTER TABLE wind SET (retention = '10 days')")
    source.sql("UPDATE wind SET speed = 3 WHERE speed = 2")
    migrate(source, target)
    target.sql("UPDATE wind SET speed = 4 WHERE speed = 3")
    assert "give --overwrite" in migrate(source, target, check=False).stderr
    assert target.value("SELECT max(speed) FROM wind") == 4


def test_values_of_other_types_arrive_whole_and_as_postgres_prints_them(up, database):
    values = {"inet": "10.0.0.1", "inet[]": "{::1,10.0.0.1/8}", "point": "(0.30000000000000004,1)"}
    values |= {"daterange": "[2026-03-04,2026-03-05)", "numeric": "-Infinity", "numeric[]": "{Infinity,NaN}"}
    values["gateway"] = "10.0.0.2"
    database("CREATE DOMAIN host AS inet; CREATE DOMAIN gateway AS host")
    columns = ", ".join(f"'{it}'::{type} AS c{n}" for n, (type, it) in enumerate(values.items()))
    database("ALTER ROLE ALL SET extra_float_digits = 0; ALTER ROLE ALL SET DateStyle = 'SQL, DMY'")
    migrate_postgres(database(f"CREATE TABLE odd AS SELECT {columns}"), target := up(1))
    assert [target.value(f"SELECT c{n}::text FROM odd") for n in range(len(values))] == list(values.values())


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_a_migration_that_the_previous_release_began_doubles_no_address(up, database, key):
    insert = "INSERT INTO hosts VALUES ('{0}', '{{{0}}}');".format
    source = database(f"CREATE TABLE hosts (ip inet {key}, peers inet[]); {insert('10.0.0.1')} {insert('10.0.0.0/8')}")
    target = up(1)
    with releases.of_format_15():
        migrate_postgres(source, target)
    migrate_postgres(database(insert("::1")), target)
    assert sorted(it.ip for it in target.sql("TABLE hosts")) == ["10.0.0.0/8", "10.0.0.1/32", "::1/128"]
    target.sql(insert("10.0.0.2"))
    assert "both with and without a mask" in migrate_postgres(source, target, check=False).stderr
    assert target.value("SELECT count(*) FROM hosts") == 4


def test_round_numerics_are_verified_and_arrive_once(up, database):
    values = ["5.00", "10000", "1.500000", "0", "0.00", "-20000.00000", "0.00001000"]
    source = database(f"CREATE TABLE sales AS SELECT n, ARRAY[n] AS list FROM unnest(ARRAY[{', '.join(values)}]) n")
    target = up(1)
    for _ in range(2):
        migrate_postgres(source, target)
    assert sorted(target.sql("SELECT n::text FROM sales")) == sorted((it,) for it in values)


def test_rights_below_and_above_a_table_are_listed(up):
    source, target = up(1), up(1)
    source.sql(f"{WIND}; CREATE TABLE owned (time timestamptz PRIMARY KEY); CREATE USER ada; CREATE USER bob; CREATE SCHEMA work")
    source.sql("GRANT SELECT (speed) ON wind TO ada; ALTER TABLE owned OWNER TO bob; GRANT CREATE ON SCHEMA public TO ada")
    assert json.loads(migrate(source, target, "--json").stdout)["not_carried"][-4:] == [
        "the grants on columns of: wind",
        "the right to create tables or schemas of: ada",
        "the owners of: owned (bob)",
        "schemas, with their owners and grants: work",
    ]


def test_postgresqls_rights_comments_and_code_are_listed(database, up):
    source = database(f"""{WIND}; CREATE ROLE team; CREATE SCHEMA work AUTHORIZATION team; CREATE SEQUENCE tickets;
        GRANT SELECT (speed) ON wind TO PUBLIC; ALTER TABLE wind OWNER TO team, ADD note text COLLATE "C";
        COMMENT ON TABLE wind IS 'w'; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO team;
        CREATE RULE kept AS ON DELETE TO wind DO INSTEAD NOTHING; CREATE FUNCTION one() RETURNS int RETURN 1""")
    assert json.loads(migrate_postgres(source, up(1), "--json").stdout)["not_carried"] == [
        "roles, with their members: team",
        "the grants on columns of: wind",
        "the default privileges of: trefoil",
        "the owners of: wind",
        "the comments on: wind",
        "the owners, grants or comments of the schemas: work",
        "the rules of: wind",
        "the collations of columns of: wind",
        "sequences that belong to no column: tickets",
        "functions and procedures: one",
    ]


def test_a_second_run_brings_changed_values_of_any_type(database, up):
    source = database("""CREATE TABLE assets (site varchar(9), since date, price numeric(6, 2), labels text[], span interval,
        id uuid, note text, PRIMARY KEY (site, since, id));
        INSERT INTO assets SELECT 's' || g, '2026-01-01', g, '{a}', '1 day', gen_random_uuid(), 'x' FROM generate_series(1, 3) g""")
    migrate_postgres(source, target := up(1))
    database("UPDATE assets SET price = 7.5, labels = '{b,c}', note = NULL WHERE site < 's3'")
    migrate_postgres(source, target)
    changed = ("7.50", ["b", "c"], None)
    assert target.sql("SELECT price::text, labels, note FROM assets ORDER BY site") == [changed, changed, ("3.00", ["a"], "x")]


@pytest.mark.parametrize("rows_between", [0, 20_000], ids=["in one batch", "in two batches"])
def test_two_rows_of_the_source_with_one_key_fail_the_run(database, up, rows_between):
    source = database(f"""CREATE TABLE t (k int, note text); INSERT INTO t VALUES (0, 'first');
        INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(1, {rows_between}) g; INSERT INTO t VALUES (0, 'last')""")
    (target := up(1)).sql("CREATE TABLE t (k int PRIMARY KEY, note text)")
    done = migrate_postgres(source, target, check=False)
    assert done.returncode != 0 and "the same key" in done.stderr
    assert target.value("SELECT note FROM t WHERE k = 0") == "first"
