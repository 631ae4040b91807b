"""What psql, psycopg and ADBC send works, and values come back as they were sent."""

import itertools
import math
import random
import struct
import subprocess
import urllib.request
from datetime import date, datetime, timedelta
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from psycopg.pq import DiagnosticField, TransactionStatus

from harness import PATIENCE, flight, readings, wait_until
from harness.wire import Wire, message, query

ENDLESS = "SELECT sum(value % 7) FROM generate_series(1, 1000000000000000)"

_names = itertools.count()


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.fixture
def connection(node):
    with node.connect() as connection:
        yield connection


@pytest.fixture
def table(node):
    name = f"readings_{next(_names)}"
    node.sql(readings.create(name))
    return name


def psql(node, *commands, input=None):
    flags = [flag for command in commands for flag in ("-c", command)]
    arguments = ["psql", node.url, "-XAt", "-v", "ON_ERROR_STOP=1", *flags]
    done = subprocess.run(arguments, input=input, capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode == 0, done.stderr
    return done.stdout.splitlines()


# Every type, through every way in and both ways out.

COLUMNS = "time, k, n, d, r, s, i, b, flag, note"
TYPES = "timestamptz text int8 float8 float4 int2 int4 int8 bool text".split()
ARROW_TYPES = [pa.timestamp("us", "UTC"), pa.string(), pa.int64(), pa.float64(), pa.float32()]
ARROW_TYPES += [pa.int16(), pa.int32(), pa.int64(), pa.bool_(), pa.string()]


def awkward_rows():
    rng = random.Random(1)
    doubles = [0.0, -0.0, math.nan, math.inf, -math.inf, 5e-324, 1.7976931348623157e308, None]
    doubles += [161.1999969482422, 1e15, 1e-5, 0.1 + 0.2]
    doubles += [math.ldexp(rng.uniform(-1, 1), rng.randint(-1000, 1000)) for _ in range(200)]
    reals = [-0.0, math.nan, math.inf, 2.0**-149, 161.1999969482422, None]
    texts = ["", "it's", 'a "b", c', "tab\tline\nreturn\r", "\\N", "\\.", "back\\", "風車 🌬", "NULL"]
    columns = [
        (readings.at(n) + timedelta(microseconds=n) for n in itertools.count()),
        itertools.cycle(texts),
        itertools.cycle([-(2**63), 0, 2**63 - 1]),
        doubles,
        itertools.cycle(reals),
        *(itertools.cycle([-(2**bits), 2**bits - 1, None]) for bits in (15, 31, 63)),
        itertools.cycle([True, False, None]),
        itertools.cycle([None, *texts]),
    ]
    return list(zip(*columns))


def bits(rows):
    def exact(ty, value):
        is_float = ty.startswith("float") and value is not None
        return struct.pack("d" if ty == "float8" else "f", value) if is_float else value

    return [list(map(exact, TYPES, row)) for row in rows]


def by_literals(node, connection, table, rows):
    cursor = psycopg.ClientCursor(connection)
    places = f"({', '.join(['%s'] * len(TYPES))})"
    cursor.execute(f"INSERT INTO {table} VALUES {', '.join([places] * len(rows))}", sum(rows, ()))


def by_parameters(style):
    def write(node, connection, table, rows):
        places = ", ".join([style] * len(TYPES))
        connection.cursor().executemany(f"INSERT INTO {table} ({COLUMNS}) VALUES ({places})", rows)

    return write


def by_copy(format):
    def write(node, connection, table, rows):
        with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT {format})") as copy:
            if format == "binary":
                copy.set_types(TYPES)
            for row in rows:
                copy.write_row(row)

    return write


def by_flight(node, connection, table, rows):
    arrays = [pa.array(column, ty) for column, ty in zip(zip(*rows), ARROW_TYPES)]
    assert flight.ingest(node, table, pa.table(arrays, COLUMNS.split(", "))) == len(rows)


def by_way_of(format):
    """Into another table, and from there by COPY TO and COPY FROM, or by INSERT ... SELECT."""

    def write(node, connection, table, rows):
        source = create_typed(connection)
        by_copy("binary")(node, connection, source, rows)
        if format == "select":
            connection.execute(f"INSERT INTO {table} SELECT * FROM {source}")
            return
        with connection.cursor().copy(f"COPY {source} TO STDOUT ({format})") as copy:
            data = b"".join(map(bytes, copy))
        with connection.cursor().copy(f"COPY {table} FROM STDIN ({format})") as copy:
            copy.write(data)

    return write


def create_typed(connection):
    table = f"typed_{next(_names)}"
    columns = ", ".join(map(" ".join, zip(COLUMNS.split(", "), TYPES)))
    connection.execute(f"CREATE TABLE {table} ({columns}, PRIMARY KEY (time, k, n))")
    return table


WAYS_IN = {
    "literals": by_literals,
    "text parameters": by_parameters("%t"),
    "binary parameters": by_parameters("%b"),
    "text copy": by_copy("text"),
    "binary copy": by_copy("binary"),
    "flight": by_flight,
    "select": by_way_of("select"),
    "text export": by_way_of("FORMAT text"),
    "csv export": by_way_of("FORMAT csv, HEADER"),
    "binary export": by_way_of("FORMAT binary"),
}


@pytest.mark.parametrize("way", WAYS_IN)
def test_values_come_back_bit_for_bit(node, connection, way):
    table, rows = create_typed(connection), awkward_rows()
    WAYS_IN[way](node, connection, table, rows)
    for binary in (False, True):
        read = connection.execute(f"SELECT * FROM {table} ORDER BY time", binary=binary).fetchall()
        assert bits(read) == bits(rows)


@pytest.mark.parametrize("binary", [False, True])
def test_computed_values_have_postgres_types(connection, binary):
    expected = {
        "NULL": None,
        "row_number() OVER ()": 1,
        "CAST('-12345.678' AS numeric(10, 3))": Decimal("-12345.678"),
        "interval '1 day 90 seconds'": timedelta(1, 90),
        "timestamptz '2027-01-02 01:00:00Z' - timestamptz '2027-01-01 00:00:00Z'": timedelta(1, 3600),
        "date '2027-01-04'": date(2027, 1, 4),
        "timestamp '2027-01-04 10:00:00.5'": datetime(2027, 1, 4, 10, 0, 0, 500000),
        "ARRAY[1, NULL, 3]": [1, None, 3],
        "ARRAY['a b', '\"']": ["a b", '"'],
        "decode('00ff', 'hex')": b"\0\xff",
    }
    for expression, value in expected.items():
        assert connection.execute(f"SELECT {expression} AS v", binary=binary).fetchone() == (value,)


@pytest.mark.parametrize("style", ["%s", "%t"])
def test_a_prepared_query_takes_each_kind_of_parameter(node, connection, table, style):
    rows = readings.grid(10)
    readings.copy(node, rows, table)
    sql = f"""SELECT count(*) FROM {table} WHERE time >= ? AND time < now() - ? AND site = ?
              AND sensor = ANY(?) AND value > ? LIMIT ?""".replace("?", style)
    for second in range(3):
        given = readings.at(second), timedelta(hours=1), "s001", ["x000", "x002"], Decimal("9.5"), 1
        matches = lambda r: r.time >= given[0] and r.site == "s001" and r.sensor in given[3]
        expected = sum(matches(row) and row.value > 9.5 for row in rows)
        assert connection.execute(sql, given, prepare=True).fetchone() == (expected,)


def test_insert_evaluates_expressions_at_one_now(node, connection, table):
    rows = [f"(now() - interval '{n} seconds', 'r', 's', 'm', upper('t'), %s, {n} * %s)" for n in range(600)]
    connection.execute(f"INSERT INTO {table} VALUES {', '.join(rows)}", ["x", 0.5] * 600)
    read = readings.read(node, table)
    assert [(read[-1].time - row.time).total_seconds() for row in read] == list(range(599, -1, -1))
    assert [(row.turbine, row.value) for row in read] == [("T", n / 2) for n in range(599, -1, -1)]


def test_insert_select_may_repeat_a_constant(node, table):
    series = "SELECT now(), 'a', 'a', 'a', 'a', value, value FROM generate_series(1, 2)"
    node.sql(f"INSERT INTO {table} {series}")
    assert [row[1:] for row in readings.read(node, table)] == [(*"aaaa1", 1), (*"aaaa2", 2)]


def test_columns_may_come_in_any_order_and_the_last_of_a_key_wins(node, connection, table):
    key = "sensor, turbine, model, site, region, time"
    first, second = (f"'x', 't', 'm', 's', 'r', '{readings.at(n)}'" for n in (0, 1))
    connection.execute(f"INSERT INTO {table} (value, {key}) VALUES (1, {first}), (2, {first})")
    connection.execute(f"INSERT INTO {table} ({key}) VALUES ({second})")
    assert [row.value for row in readings.read(node, table)] == [2, None]


def test_psql_runs_several_statements_and_copies_csv(node, table):
    csv = f'time,region,site,model,turbine,sensor,value\n{readings.at(0)},r,"a,b",m,t,x,-1.5e-7\n'
    assert psql(node, f"\\copy {table} FROM pstdin CSV HEADER", input=csv) == ["COPY 1"]
    shown = psql(node, f"SET TIME ZONE 'Asia/Kolkata'; SELECT time, site, value FROM {table}; SHOW timezone")
    assert shown[-2:] == [f"{readings.START:%Y-%m-%d} 17:30:00+05:30|a,b|-1.5e-07", "Asia/Kolkata"]


def test_a_copy_that_cannot_begin_fails_when_it_is_prepared(node):
    with Wire(node) as wire:
        wire.send(message(b"P", b"\0COPY nowhere FROM STDIN\0\0\0"), message(b"S"))
        assert wire.tags() == b"EZ"


def test_a_portal_gives_its_rows_a_few_at_a_time(node):
    execute = message(b"E", b"\0" + struct.pack("!I", 2))
    with Wire(node) as wire:
        parse = message(b"P", b"\0SELECT * FROM generate_series(1, 5)\0\0\0")
        wire.send(parse, message(b"B", bytes(8)), message(b"D", b"P\0"), *[execute] * 3, message(b"S"))
        assert wire.tags() == b"12TDDsDDsDCZ"


def test_a_pipeline_with_an_error_saves_nothing(node, connection, table):
    with pytest.raises(psycopg.errors.NotNullViolation), connection.pipeline():
        for row in readings.row(0), readings.row(1)._replace(site=None), readings.row(2):
            connection.execute(*readings.insert_statement([row], table))
    assert readings.read(node, table) == []
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_rollback_undoes_a_write_and_ends_the_transaction(node, table):
    with node.connect(autocommit=False) as connection:
        connection.execute(f"SELECT count(*) FROM {table}")
        assert connection.info.transaction_status == TransactionStatus.INTRANS
        connection.rollback()

        connection.execute(*readings.insert_statement([readings.row()], table))
        connection.rollback()
        assert connection.info.transaction_status == TransactionStatus.IDLE
    assert readings.read(node, table) == []


def test_a_failed_transaction_takes_only_its_end_and_gives_back_its_settings(node):
    with node.connect(autocommit=False) as connection:
        connection.execute("SET trefoil.routing = round_robin")
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("SELECT * FROM nowhere")
        with pytest.raises(psycopg.errors.InFailedSqlTransaction):
            connection.execute("SELECT 1")
        connection.rollback()
        assert connection.execute("SHOW trefoil.routing").fetchone() == ("adaptive",)


def test_discard_all_goes_back_to_the_connections_options(node):
    with node.connect(options="-c trefoil.shortcuts=off") as connection:
        connection.execute("SET trefoil.shortcuts = on; SET TIME ZONE 'Europe/Oslo'")
        assert connection.info.parameter_status("TimeZone") == "Europe/Oslo"
        connection.execute("DISCARD ALL")
        assert connection.execute("SHOW trefoil.shortcuts").fetchone() == ("off",)
        assert connection.info.parameter_status("TimeZone") == "UTC"


def is_running(node, sql):
    recent = node.sql("SELECT * FROM system.queries")
    return any(row.state == "running" and sql in row.sql for row in recent)


def test_a_cancel_request_stops_the_query(node, connection):
    connection.pgconn.send_query(f"{ENDLESS} AS cancelled".encode())
    wait_until(lambda: is_running(node, "AS cancelled"), "the query runs")
    connection.cancel_safe()
    wait_until(lambda: not is_running(node, "AS cancelled"), "the query has stopped")
    [result] = iter(connection.pgconn.get_result, None)
    assert result.error_field(DiagnosticField.SQLSTATE) == b"57014"
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_hanging_up_stops_the_query(node):
    with Wire(node) as wire:
        wire.send(query(f"{ENDLESS} AS abandoned"))
        wait_until(lambda: is_running(node, "AS abandoned"), "the query runs")
    wait_until(lambda: not is_running(node, "AS abandoned"), "the query has stopped")


def test_a_statement_times_out(connection):
    connection.execute("SET statement_timeout = '200ms'")
    with pytest.raises(psycopg.errors.QueryCanceled, match="timeout"):
        connection.execute(ENDLESS)


def test_ingest_matches_columns_by_name_and_casts_them(node, table):
    rows = readings.grid(5)
    plain = flight.arrow([row._replace(value=round(row.value)) for row in rows])
    columns = {name: plain[name].dictionary_encode() for name in reversed(plain.column_names[1:])}
    columns["site"] = plain["site"].cast(pa.large_string())
    columns["time"] = plain["time"].cast(pa.timestamp("ns", "Asia/Tokyo"))
    assert flight.ingest(node, table, pa.table(columns).to_reader(max_chunksize=100)) == len(rows)
    assert readings.read(node, table) == sorted(row._replace(value=round(row.value)) for row in rows)


def test_an_ingest_goes_to_the_table_that_has_its_name_now(shared_cluster):
    now = pa.array([datetime.now().astimezone()])
    with flight.connect(shared_cluster.node(1)) as connection, connection.cursor() as cursor:
        for turn, column in enumerate("aabbaabb"):
            other = shared_cluster.node(1 + turn % 3)
            other.sql("DROP TABLE IF EXISTS reborn")
            other.sql(f"CREATE TABLE reborn (time timestamptz PRIMARY KEY, {column} int) WITH (shards = 1)")
            for value in [-1, turn]:
                assert cursor.adbc_ingest("reborn", pa.table({"time": now, column: [value]}), mode="append") == 1
                assert other.sql(f"SELECT {column} FROM reborn") == [(value,)]
        other.sql("DROP TABLE reborn")
        with pytest.raises(Exception, match="42P01"):
            cursor.adbc_ingest("reborn", pa.table({"time": now, "b": [0]}), mode="append")


def test_flight_runs_statements_and_queries(node):
    with flight.connect(node) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE by_flight (time timestamptz PRIMARY KEY, v int)")
        cursor.execute("INSERT INTO by_flight VALUES (now(), 7)")
        cursor.execute("SELECT v FROM by_flight")
        assert cursor.fetchall() == [(7,)]


def test_a_cached_plan_gives_either_door_the_columns_and_rows_of_a_new_one(node):
    node.sql("CREATE TABLE refreshed (time timestamptz, tag text, v int, PRIMARY KEY (time, tag))")
    node.sql("INSERT INTO refreshed VALUES (now(), 'a', 1), (now(), 'b', 2), (now(), 'c', NULL)")
    sql = "SELECT NULL, tag, sum(v), sum(v) FROM refreshed WHERE tag > 'a' GROUP BY 2 ORDER BY 1, 3 DESC"
    with flight.connect(node) as connection, connection.cursor() as cursor:
        answers = [cursor.execute(sql).fetch_arrow_table() for _ in range(4)]
    assert all(answer == answers[0] for answer in answers)
    assert answers[0].column_names == ["?column?", "tag", "sum", "sum"]
    assert node.sql(sql) == [(None, "c", None, None), (None, "b", 2, 2)]
    plans = node.sql("SELECT plan FROM system.queries WHERE sql LIKE 'SELECT NULL, tag%' ORDER BY id")
    assert (plans[0], plans[-1]) == (("new",), ("cached",))


def test_health_answers(node):
    with urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}/health") as response:
        assert response.status == 200


def test_current_setting_follows_set_even_in_a_prepared_statement(connection):
    sql = "SELECT current_setting('timezone'), pg_catalog.current_setting('nothing', true)"
    for zone in ["UTC", "Europe/Berlin"]:
        connection.execute(f"SET TimeZone = '{zone}'")
        cursor = connection.execute(sql, prepare=True)
        assert cursor.fetchall() == [(zone, None)]
        assert [column.name for column in cursor.description] == ["current_setting"] * 2
    with pytest.raises(psycopg.errors.UndefinedObject):
        connection.execute("SELECT current_setting('nothing')")
