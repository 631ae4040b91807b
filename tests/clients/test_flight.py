"""ADBC and JDBC work by Flight SQL: parameters, batches, metadata and the data frame libraries on top."""

import itertools
from datetime import timedelta

import adbc_driver_flightsql.dbapi
import pandas
import polars
import pyarrow as pa
import pytest

from harness import flight, programs, readings
from harness.readings import grid

ROWS = grid(20)
_names = itertools.count()


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.node(1)


@pytest.fixture
def connection(node):
    with flight.connect(node) as connection:
        yield connection


@pytest.fixture
def cursor(connection):
    with connection.cursor() as cursor:
        yield cursor


@pytest.fixture
def table(node):
    name = f"readings_{next(_names)}"
    node.sql(readings.create(name))
    return name


def insert_into(table):
    return f"INSERT INTO {table} VALUES ($1, $2, $3, $4, $5, $6, $7)"


@pytest.mark.parametrize("marks", [["$1", "$2", "$3"], ["?"] * 3])
def test_a_prepared_query_is_bound_again_and_again(node, cursor, table, marks):
    readings.copy(node, ROWS, table)
    query = f"SELECT count(*), '?' FROM {table} WHERE time < {{}} AND sensor = {{}} AND value >= {{}}".format(*marks)
    for seconds, sensor, least in [(2, "x000", 0), (5, "x001", 500.5), (5, None, 0)]:
        until = readings.START + timedelta(seconds=seconds)
        expected = sum(row.time < until and row.sensor == sensor and row.value >= least for row in ROWS)
        for time in (until, until.isoformat()):
            assert cursor.execute(query, [time, sensor, least]).fetchall() == [(expected, "?")]


def test_an_array_can_be_a_parameter(node, cursor, table):
    readings.copy(node, ROWS, table)
    cursor.execute(f"SELECT DISTINCT turbine FROM {table} WHERE turbine = ANY($1) ORDER BY 1", [["t001", "t005"]])
    assert cursor.fetchall() == [("t001",), ("t005",)]


def test_the_rows_of_executemany_are_one_write(node, cursor):
    node.sql(readings.create("many", shards=1))
    cursor.execute(insert_into("many"), ROWS[0])
    applied = lambda: max(replica.applied_index for replica in node._cluster.replicas("many") if replica.rows)
    before = applied()
    cursor.executemany(insert_into("many"), ROWS[1:])
    assert cursor.rowcount == len(ROWS) - 1
    assert readings.read(node, "many") == sorted(ROWS)
    assert applied() - before < 10


def test_one_bad_row_of_executemany_saves_none(node, cursor, table):
    with pytest.raises(Exception, match="23502"):
        cursor.executemany(insert_into(table), [*ROWS, ROWS[0]._replace(site=None)])
    assert readings.read(node, table) == []


def test_the_wrong_number_of_parameters_is_an_error(cursor):
    with pytest.raises(Exception, match="the statement needs 2"):
        cursor.execute("SELECT $1::int + $2::int", [1]).fetchall()


def test_a_statement_is_described_without_being_run(node, cursor, table):
    parameters = cursor.adbc_prepare(insert_into(table))
    assert (parameters.types[1], parameters.types[6]) == (pa.string(), pa.float64())
    schema = cursor.adbc_execute_schema(f"SELECT site, avg(value) FROM {table} GROUP BY 1")
    assert list(zip(schema.names, schema.types)) == [("site", pa.string()), ("avg", pa.float64())]


def test_every_time_is_asked_for_in_the_milliseconds_that_jdbc_sends(cursor):
    clock, instants = cursor.adbc_prepare("SELECT $1::time, $2::timestamptz[]").types
    assert (clock.unit, instants.value_type.unit) == ("ms", "ms")


def test_a_ticket_can_be_taken_to_another_node(shared_cluster, cursor):
    [partition], _ = cursor.adbc_execute_partitions("SELECT $1::int + 1", [41])
    with flight.connect(shared_cluster.node(2)) as other, other.cursor() as reader:
        reader.adbc_read_partition(partition)
        assert reader.fetchall() == [(42,)]


def test_metadata_shows_the_server_and_its_tables(connection, table):
    assert connection.adbc_get_info()["vendor_name"] == "Trefoil"
    assert connection.adbc_get_table_types() == ["TABLE", "VIEW"]
    schema = connection.adbc_get_table_schema(table)
    assert (schema.names, schema.field("site").type) == (list(readings.Row._fields), pa.string())

    [catalog] = connection.adbc_get_objects(table_name_filter=table).read_all().to_pylist()
    [namespace] = catalog["catalog_db_schemas"]
    [found] = namespace["db_schema_tables"]
    assert (catalog["catalog_name"], namespace["db_schema_name"], found["table_name"]) == ("trefoil", "public", table)
    assert [column["column_name"] for column in found["table_columns"]] == schema.names
    assert found["table_columns"][-1]["xdbc_type_name"] == "double precision"


def test_a_primary_key_is_found_in_any_schema_unless_one_is_named(node):
    node.sql("CREATE SCHEMA assets; CREATE TABLE assets.keyed (site text, id int, PRIMARY KEY (site, id))")
    found = flight.primary_keys(node, "keyed").select(["db_schema_name", "column_name", "key_sequence"])
    assert [tuple(row.values()) for row in found.to_pylist()] == [("assets", "site", 1), ("assets", "id", 2)]
    assert flight.primary_keys(node, "keyed", schema="public").num_rows == 0
    node.sql("DROP SCHEMA assets CASCADE")


def test_settings_come_as_headers(node, table):
    pin = node.value("SELECT trefoil_snapshot()")
    readings.copy(node, ROWS, table)
    headers = {"trefoil.snapshot": str(pin), "timezone": "Asia/Tokyo"}
    options = {f"adbc.flight.sql.rpc.call_header.{name}": value for name, value in headers.items()}
    with adbc_driver_flightsql.dbapi.connect(f"grpc://127.0.0.1:{node.flight_port}", options, autocommit=True) as pinned:
        with pinned.cursor() as cursor:
            cursor.execute(f"SELECT count(*), current_setting('TimeZone') FROM {table}")
            assert cursor.fetchall() == [(0, "Asia/Tokyo")]


def test_pandas_and_polars_write_and_read(node, connection, table):
    frame = flight.arrow(ROWS).to_pandas()
    frame[:100].to_sql(table, connection, if_exists="append", index=False)
    polars.from_pandas(frame[100:]).write_database(table, connection, if_table_exists="append", engine="adbc")
    assert readings.read(node, table) == sorted(ROWS)

    query = f"SELECT * FROM {table} ORDER BY time, region, site, model, turbine, sensor"
    assert list(pandas.read_sql(query, connection).itertuples(index=False)) == sorted(ROWS)
    assert polars.read_database(query, connection).rows() == sorted(ROWS)


def test_the_jdbc_driver_writes_queries_and_finds_the_tables(node):
    url = f"jdbc:arrow-flight-sql://127.0.0.1:{node.flight_port}?useEncryption=false&user=trefoil&password="
    start = int(readings.START.timestamp() * 1000)
    assert programs.java("FlightJdbc.java", url, start, **programs.FLIGHT_JDBC).splitlines() == [
        "updated 1",
        "panel T1 50 50 18650.0 false",
        "panel T2 50 0 18675.0 true",
        "first 0",
        "product Trefoil false",
        "schema trefoil public",
        "table by_jdbc TABLE",
        "column kw 8 double precision",
        "key time 1",
        "key turbine 2",
        "error true",
    ]
    assert node.value("SELECT min(time) FROM by_jdbc") == readings.START
