"""`trefoil migrate` copies the tables of a real PostgreSQL."""

import pytest

from harness import Postgres, ports
from harness.steps.migrate_postgres import migrate

SCHEMA = r"""
CREATE SCHEMA "Site A";
CREATE TYPE state AS ENUM ('on', 'off');
CREATE DOMAIN kilowatts AS numeric(8, 2);
CREATE TABLE "Site A".assets (id serial PRIMARY KEY, name varchar(20) NOT NULL UNIQUE, rated kilowatts DEFAULT 2000,
    built date, seen timestamp(3), noon time, service interval, cost numeric, photo bytea, parts int[], names varchar[],
    state state, serial uuid, notes jsonb, code char(4), ok boolean, share real);
INSERT INTO "Site A".assets VALUES
    (1, ' é', 1.5, '2020-02-29', '2026-01-01 01:02:03.456', '12:00', '1 mon -2 days 00:00:03.5', 1.2300, '\x00ff',
     '{1,NULL}', '{"a,b",""}', 'on', gen_random_uuid(), '{"a": [1]}', 'abcd', true, 'NaN'),
    (2, '', NULL, NULL, NULL, NULL, NULL, 'NaN', '', '{}', NULL, NULL, NULL, NULL, NULL, NULL, '-0');
CREATE TABLE readings (time timestamptz NOT NULL, turbine text NOT NULL, kw float8) PARTITION BY LIST (turbine);
CREATE UNIQUE INDEX ON readings (time, turbine);
CREATE TABLE readings_rest PARTITION OF readings DEFAULT;
INSERT INTO readings SELECT now() + n * interval '1 hour', 'T' || n % 2, n FROM generate_series(-30, 30) n;
CREATE TABLE alarms (raised timestamptz, code int);
CREATE INDEX ON alarms (raised);
INSERT INTO alarms VALUES ('2026-03-01', 1), ('2026-03-01', 1);
CREATE TABLE old_alarms () INHERITS (alarms);
INSERT INTO old_alarms VALUES (NULL, 2);
CREATE VIEW recent AS SELECT * FROM alarms;
"""
TABLES = ['"Site A".assets', "readings", "alarms"]


@pytest.fixture
def source():
    with ports.claim() as port, Postgres(port) as server, server.connect() as connection:
        connection.execute(SCHEMA)
        yield server


def contents(server):
    def lines(table):
        with connection.cursor().copy(f"COPY (SELECT * FROM {table}) TO STDOUT") as copy:
            return sorted(b"".join(copy).splitlines())

    with server.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'")
        return [lines(table) for table in TABLES]


def test_tables_arrive_with_their_types_and_keys_and_the_rest_is_named(source, up):
    target = up(1)
    said = migrate(source, target).stdout
    assert "verified 66 rows of 3 tables" in said and contents(target) == contents(source)
    for left in ["views and foreign tables: recent", "the type jsonb of notes", "DEFAULT nextval", "columns: old_alarms"]:
        assert left in said
    keys = target.sql("SELECT table_name, time_column, tags FROM system.tables ORDER BY 1")
    assert keys == [("Site A.assets", None, "id"), ("alarms", None, ""), ("readings", "time", "turbine")]
    target.sql("""INSERT INTO "Site A".assets (id, name) VALUES (3, 'new')""")
    assert target.value('SELECT rated FROM "Site A".assets WHERE id = 3') == 2000


def test_a_second_run_brings_what_is_new_and_repeats_no_row_of_a_table_without_a_key(source, up):
    target = up(1)
    migrate(source, target)
    with source.connect() as connection:
        connection.execute("INSERT INTO alarms VALUES ('2026-03-01', 1); UPDATE readings SET kw = NULL WHERE kw = 7")
        said = migrate(source, target).stdout
        assert "alarms: 1 rows copied, 3 already there" in said and contents(target) == contents(source)
        connection.execute("DELETE FROM alarms WHERE code = 2")
    assert "the 4 that are there differ" in migrate(source, target, check=False).stderr


def test_a_key_that_the_user_has_added_merges_no_rows_in_silence(source, up):
    target = up(1)
    target.sql("CREATE TABLE alarms (raised timestamptz, code bigint, PRIMARY KEY (raised, code))")
    done = migrate(source, target, "alarms", check=False)
    assert done.returncode != 0 and "a row was refused" in done.stderr and "2 rows were sent, but the 1" in done.stderr
