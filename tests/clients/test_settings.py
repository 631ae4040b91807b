"""Each setting, option and clause is obeyed or refused, by every way in."""

import itertools
import json
import select
import urllib.request
from datetime import UTC, datetime

import adbc_driver_flightsql.dbapi
import psycopg
import pyarrow as pa
import pyarrow.flight
import pytest
from psycopg import errors

from differential.verdict import BOTH_FAIL, EQUAL, judge, reply
from harness import flight, wait_until
from harness.conversation import assert_goes_as_with

COLUMNS = "(time timestamptz, k int, note text, PRIMARY KEY (time, k))"
FOURTH_OF_MARCH = datetime(2026, 3, 4, tzinfo=UTC)
_names = itertools.count()


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.fixture
def table(node):
    name = f"notes_{next(_names)}"
    node.sql(f"CREATE TABLE {name} {COLUMNS}")
    return name


def test_dates_are_read_in_the_order_of_date_style(node, postgres, table):
    dates = ["04.03.2026", "04/03/26 10:00", "13-03-2026", "03-13-2026", "4 Mar 26", "Mar 4 26"]
    dates += ["26-Mar-04", "2026-03-04", "260304", "4 3 2026", "Mar 04 2026", "99 01 08"]
    forms = [
        "SELECT '{0}'::date, timestamp '{0}', '{{\"{0}\"}}'::timestamptz[]",
        "SELECT $1::date, '{0}' FROM pg_namespace WHERE nspname = 'public'",
        "SELECT '{0}'::date FROM pg_namespace WHERE nspname = 'public'",
        "SELECT k FROM {1} WHERE time >= '{0}' ORDER BY k",
        "SELECT k FROM {1} WHERE time >= $1 ORDER BY k",
        "SELECT max(time) - '{0}'::timestamptz FROM {1}",
        "SELECT k, (note || '{0}')::date FROM {1} WHERE (note || '{0}')::timestamptz <= time",
    ]
    with node.connect() as ours, postgres.connect() as theirs:
        theirs.execute(f"CREATE TEMPORARY TABLE {table} {COLUMNS}")
        for it in (ours, theirs):
            it.execute(f"INSERT INTO {table} VALUES ('2026-03-05', 1, ''), ('2026-04-05', 2, '')")
        for style in ["MDY", "ISO, DMY", "ymd", "ISO", "European"]:
            for it in (ours, theirs):
                it.execute(f"SET DateStyle = '{style}'")
            assert len({it.info.parameter_status("DateStyle") for it in (ours, theirs)}) == 1
            for form, date in itertools.product(forms, dates):
                sql, parameters = form.format(date, table), [date] * ("$1" in form)
                verdict = judge(*(reply(it, sql, parameters) for it in (ours, theirs)), False)
                assert verdict.kind in (EQUAL, BOTH_FAIL), (style, sql, date, verdict)


def test_every_way_of_writing_obeys_date_style(node, table):
    day, insert = "04.03.2026", f"INSERT INTO {table} (time, k)"
    with node.connect(options="-c DateStyle=ISO,DMY") as connection:
        connection.execute(f"{insert} VALUES ('{day}', 0)")
        connection.execute(f"{insert} VALUES (%s, 1)", [day])
        connection.execute(f"{insert} SELECT '{day}'::timestamptz, 2")
        with connection.cursor().copy(f"COPY {table} (time, k) FROM STDIN CSV") as copy:
            copy.write(f"{day},3\n")
    header = {"adbc.flight.sql.rpc.call_header.datestyle": "DMY"}
    url = f"grpc://127.0.0.1:{node.flight_port}"
    with (
        adbc_driver_flightsql.dbapi.connect(url, db_kwargs=header, autocommit=True) as connection,
        connection.cursor() as cursor,
    ):
        cursor.adbc_ingest(table, pa.table({"time": [day], "k": [4]}), mode="append")
        cursor.executemany(f"{insert} VALUES ($1::date, 5)", [[day]])
    body = json.dumps({"query": f"{insert} VALUES ($1, 6)", "parameters": [day]}).encode()
    url = f"http://127.0.0.1:{node.http_port}/sql?DateStyle=DMY"
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    urllib.request.urlopen(request).close()
    saved = node.sql(f"SELECT time, k FROM {table} ORDER BY k")
    assert saved == [(FOURTH_OF_MARCH, k) for k in range(7)]


def test_names_are_looked_up_along_search_path(node, postgres):
    look = """SHOW search_path | SELECT current_schema()
        | SELECT current_schemas(true)::text, current_schemas(false)::text
        | SELECT count(*) FROM on_path | SELECT count(*) FROM on_path
        | SELECT count(*) FROM public.on_path | SELECT count(*) > 0 FROM schemata
        | SELECT 'public.on_path'::regclass::text, to_regclass('on_path') IS NULL
        | SELECT pg_table_is_visible('public.on_path'::regclass)
        | INSERT INTO on_path VALUES ('2026-03-04', 1) | DELETE FROM on_path
        | DELETE FROM public.on_path"""
    paths = ["public", '"$user", public', "pg_catalog", "''", "'public, other'", "other, PUBLIC"]
    paths += ["information_schema", "public, information_schema, pg_catalog"]
    steps = "|".join(f"SET search_path = {path} | {look}" for path in paths)
    assert_goes_as_with(
        postgres, node, f"CREATE TABLE on_path {COLUMNS} | {steps} | DROP TABLE on_path"
    )


def test_search_path_chooses_between_tables_of_one_name(node):
    def counts():
        sql = "SELECT count(*) FROM "
        return [connection.execute(sql + name).fetchone()[0] for name in ["nodes", "pg_am"] * 3]

    with node.connect() as connection:
        connection.execute(f"CREATE TABLE nodes {COLUMNS}; CREATE TABLE pg_am {COLUMNS}")
        assert counts() == [0, 2] * 3
        connection.execute("SET search_path = system, public, pg_catalog")
        assert counts() == [3, 0] * 3
        for sql in ["DROP TABLE nodes", "TRUNCATE nodes", f"CREATE TABLE another {COLUMNS}"]:
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(sql)
        assert connection.execute("SELECT public.nodes.k FROM public.nodes").fetchall() == []
        with pytest.raises(errors.FeatureNotSupported):
            connection.execute("SELECT (SELECT count(system.nodes.k) FROM public.nodes) FROM nodes")
        connection.execute("DROP TABLE public.nodes, pg_am")


@pytest.mark.parametrize("binary", [False, True], ids=["simple", "extended"])
def test_prepared_statements_and_cursors_are_listed(node, postgres, binary):
    lists = """SELECT name, statement, parameter_types::text, from_sql, generic_plans, custom_plans,
            prepare_time > now() - interval '1 hour' FROM pg_prepared_statements ORDER BY 1
        | SELECT name, statement, is_holdable, is_binary, is_scrollable,
            creation_time > now() - interval '1 hour' FROM pg_cursors WHERE name <> '' ORDER BY 1"""
    steps = [
        "PREPARE one AS SELECT 1|PREPARE two (int) AS SELECT $1, $2::text",
        "EXECUTE one|EXECUTE two (1, 'a')|EXECUTE two (2, 'b')",
        "BEGIN|DECLARE c BINARY NO SCROLL CURSOR FOR SELECT 1",
        "DECLARE h NO SCROLL CURSOR WITH HOLD FOR SELECT 2",
        "COMMIT|DEALLOCATE one",
        "DISCARD ALL",
    ]
    assert_goes_as_with(postgres, node, "|".join(f"{it}|{lists}" for it in steps), binary=binary)


def test_the_protocols_prepared_statements_are_listed_beside_any_table(node, table):
    with node.connect() as connection:
        connection.pgconn.prepare(b"own", b"SELECT 1")
        sql = "SELECT name, statement, from_sql FROM pg_prepared_statements"
        for rest in ["", f" WHERE NOT EXISTS (TABLE {table})"]:
            assert connection.execute(sql + rest).fetchall() == [("own", "SELECT 1", False)]
        assert node.sql(sql) == []


@pytest.mark.parametrize(
    "sql, sqlstate",
    [
        ("SET idle_session_timeout = 50", "57P05"),
        ("BEGIN; SET idle_in_transaction_session_timeout = '50ms'", "25P03"),
    ],
)
def test_a_connection_that_is_idle_for_too_long_is_ended(node, sql, sqlstate):
    with node.connect() as patient, node.connect() as idle:
        patient.execute("SET idle_in_transaction_session_timeout = 1")
        said = []
        idle.add_notice_handler(lambda notice: said.append(notice.sqlstate))
        idle.execute(sql)
        wait_until(lambda: select.select([idle], [], [], 0)[0], "the node hangs up")
        with pytest.raises(psycopg.Error) as raised:
            idle.execute("SELECT 1")
        assert sqlstate in [raised.value.sqlstate, *said]
        assert patient.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "sql, sqlstate",
    [
        ("EXPLAIN (FORMAT JSON) SELECT 1", "0A000"),
        ("EXPLAIN FORMAT JSON SELECT 1", "0A000"),
        ("EXPLAIN (GENERIC_PLAN) SELECT 1", "0A000"),
        ("EXPLAIN (ANALYZE perhaps) SELECT 1", "22P02"),
        ("COPY (SELECT 1 AS n) TO STDOUT (FORMAT csv, FORCE_NULL (n))", "22023"),
        ("SELECT 'a' LIKE ANY (ARRAY['#a']) ESCAPE '#'", "0A000"),
        ("SELECT relname FROM pg_class FOR UPDATE", "0A000"),
        ("SET lc_monetary = 'de_DE'", "22023"),
        ("SET DateStyle = German", "22023"),
        ("SET DateStyle = DMY, MDY", "22023"),
        ("SET default_transaction_isolation = strict", "22023"),
        ("ALTER USER trefoil SET transaction_read_only = on", "22023"),
    ],
)
def test_what_would_be_ignored_is_refused(node, sql, sqlstate):
    with node.connect() as connection:
        assert reply(connection, sql).sqlstate == sqlstate


def test_local_stands_for_the_default_only_of_the_time_zone(node, postgres):
    steps = """SET application_name = local | SHOW application_name
        | SET TIME ZONE 'Asia/Tokyo' | SET TIME ZONE LOCAL | SHOW TimeZone"""
    assert_goes_as_with(postgres, node, steps)


def test_a_connection_to_another_database_is_refused(node):
    node.connect(dbname="postgres").close()
    with pytest.raises(psycopg.OperationalError, match='database "staging" does not exist'):
        node.connect(dbname="staging")


def put(node, command):
    rows = pa.table({"time": [FOURTH_OF_MARCH], "k": [1]})
    with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client:
        writer, reader = client.do_put(pa.flight.FlightDescriptor.for_command(command), rows.schema)
        with writer:
            writer.write_table(rows)
            writer.done_writing()
            reader.read()


def get(node, command):
    with pa.flight.connect(f"grpc://127.0.0.1:{node.flight_port}") as client:
        return client.do_get(pa.flight.Ticket(command)).read_all()


def test_flight_refuses_a_transaction_and_an_ingests_options(node, table):
    insert = f"INSERT INTO {table} VALUES ($1, $2)"
    for call, command in [
        (put, flight.command("StatementIngest", table, 2, {6: b"id"})),
        (put, flight.command("StatementIngest", table, 2, {1000: b"\x0a\x01a\x12\x01b"})),
        (put, flight.command("StatementUpdate", insert, 1, {2: b"id"})),
        (get, flight.command("StatementQuery", "SELECT 1", 1, {2: b"id"})),
    ]:
        with pytest.raises(pa.ArrowNotImplementedError, match="0A000"):
            call(node, command)
    assert node.value(f"SELECT count(*) FROM {table}") == 0


def test_flight_has_no_table_outside_a_catalog(node, table):
    for place, keys in [({}, 2), ({1: b"trefoil", 2: b"public"}, 2), ({1: b""}, 0), ({2: b""}, 0)]:
        assert len(get(node, flight.command("GetPrimaryKeys", table, 3, place))) == keys
        assert len(get(node, flight.command("GetTables", table, 3, place))) == keys / 2
