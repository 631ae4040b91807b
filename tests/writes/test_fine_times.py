"""Each way in refuses a row that rounding would merge with another, of its write or stored."""

import itertools

import psycopg
import pyarrow as pa
import pyarrow.parquet
import pytest

from harness import flight
from harness.steps.http import refusal
from harness.steps.import_export import run

_names = itertools.count()


@pytest.fixture
def table(shared_cluster):
    name = f"fine_{next(_names)}"
    shared_cluster.sql(f"CREATE TABLE {name} (time timestamptz, k int, v int, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")
    return name


def as_texts(rows):
    return [(f"1970-01-01 00:00:{n // 10**9:02}.{n % 10**9:09}Z", k, v) for n, k, v in rows]


def arrow(rows, time_type):
    times, keys, values = zip(*rows, strict=True)
    return pa.table({"time": pa.array(times, time_type), "k": keys, "v": values})


def by_insert(node, table, rows):
    node.sql(f"INSERT INTO {table} VALUES {', '.join(map(str, as_texts(rows)))}")


def by_parameters(node, table, rows):
    places = ", ".join(["(%s, %s, %s)"] * len(rows))
    node.sql(f"INSERT INTO {table} VALUES {places}", sum(as_texts(rows), ()))


def by_batch_of_declared_parameters(node, table, rows):
    class Declared(psycopg.types.string.StrDumper):
        oid = psycopg.postgres.types["timestamptz"].oid

    with node.connect() as connection:
        connection.adapters.register_dumper(str, Declared)
        connection.cursor().executemany(f"INSERT INTO {table} VALUES (%t, %s, %s)", as_texts(rows))


def by_copy(node, table, rows):
    statement = f"COPY {table} (time, k, v) FROM STDIN"
    with node.connect() as connection, connection.cursor().copy(statement) as copy:
        for row in as_texts(rows):
            copy.write_row(row)


def by_flight(node, table, rows):
    batches = arrow(rows, pa.timestamp("ns")).to_batches(50_000)
    flight.ingest(node, table, pa.Table.from_batches(batches))


def by_flight_as_texts(node, table, rows):
    flight.ingest(node, table, arrow(as_texts(rows), pa.dictionary(pa.int32(), pa.string())))


def by_flight_parameters(node, table, rows):
    with flight.connect(node) as connection, connection.cursor() as cursor:
        sent = arrow(rows, pa.timestamp("ns", "UTC"))
        cursor.executemany(f"INSERT INTO {table} VALUES ($1, $2, $3)", sent)


@pytest.mark.parametrize(
    "write",
    [by_insert, by_parameters, by_batch_of_declared_parameters, by_copy, by_flight, by_flight_as_texts, by_flight_parameters],
)
def test_two_times_in_one_microsecond_are_refused(shared_cluster, table, write):
    node = shared_cluster.node(1)
    for first, second in [(100, 200), (1000, 1001), (999_999_900, 1_000_000_100)]:
        with pytest.raises(Exception, match=r"3: it has the tags of \w+ 1.*; 0 rows were saved"):
            write(node, table, [(first, 1, 0), (second, 2, 0), (second, 1, 0)])

    for _ in range(2):
        write(node, table, [(100, 1, 1), (200, 2, 2), (100, 1, 3), (900, 1, 4)])
    with pytest.raises(Exception, match="2: its time rounds to that of a stored row.*; 0 rows"):
        write(shared_cluster.node(2), table, [(5100, 1, 6), (901, 1, 5)])
    assert node.sql(f"SELECT v FROM {table} ORDER BY v") == [(2,), (3,), (4,)]


@pytest.mark.parametrize("write", [by_copy, by_flight])
def test_they_are_found_in_different_parts_of_a_write(shared_cluster, table, write):
    shared_cluster.sql(f"ALTER TABLE {table} " + ", ".join(f"ADD c{n} text" for n in range(20)))
    rows = [(1000 * n + 100, 1, 0) for n in range(120_000)]
    with pytest.raises(Exception, match=r"120001: it has the tags of \w+ 60001,"):
        write(shared_cluster.node(1), table, [*rows, (60_000_200, 1, 0)])
    write(shared_cluster.node(1), table, [*rows, rows[0]])
    assert shared_cluster.value(f"SELECT count(*) FROM {table}") == len(rows)
    later = [(10**9 + time, 1, 0) for time, _, _ in rows]
    with pytest.raises(Exception, match=r"120001: its time rounds to that of a stored row"):
        write(shared_cluster.node(2), table, [*later, (60_000_200, 1, 9)])
    whole = [(time - 100, 1, 0) for time, _, _ in later]
    with pytest.raises(Exception, match=r"120001: it has the tags of \w+ 1,"):
        write(shared_cluster.node(2), table, [*whole, (10**9 + 100, 1, 9)])
    assert shared_cluster.sql(f"SELECT count(*), max(v) FROM {table}") == [(len(rows), 0)]


def test_a_rounded_row_changes_no_stored_value_through_any_node_or_after_a_restart(cluster):
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, a int, b int) WITH (on_duplicate = 'replace')")

    def insert(node, nanos, column, value):
        cluster.node(node).sql(f"INSERT INTO t (time, {column}) VALUES ('2026-10-07 00:00:00.{nanos:09}Z', {value})")

    insert(1, 100, "a", 1)
    insert(1, 5100, "a", 2)
    for _ in range(2):
        for node, value in [(1, 3), (2, 3), (3, "NULL")]:
            with pytest.raises(psycopg.errors.DataException, match="write at its stored time"):
                insert(node, 200, "a", value)
        insert(2, 100, "a", 1)
        insert(3, 300, "b", 4)
        cluster.stop()
        cluster.start()
    insert(2, 5000, "a", 5)
    assert cluster.sql("SELECT a, b FROM t ORDER BY time") == [(1, 4), (5, None)]


def test_every_line_that_collides_is_counted_and_the_others_are_saved(shared_cluster, table):
    by_insert(shared_cluster.node(1), table, [(100, k, 1) for k in range(0, 600, 2)])
    status, error = refusal(shared_cluster.node(2), [f"{table},k={k} v=2i 200" for k in range(600)])
    assert (status, error["saved"], error["refused"]) == (422, 300, 300)
    assert [it["line"] for it in error["lines"]] == list(range(1, 200, 2))
    assert shared_cluster.sql(f"SELECT k, v FROM {table} ORDER BY k") == [(k, 1 + k % 2) for k in range(600)]


@pytest.mark.parametrize("suffix", ["csv", "parquet", "int96.parquet"])
def test_an_import_refuses_them_too(shared_cluster, table, tmp_path, suffix):
    def imported(rows):
        file = tmp_path / f"rows.{suffix}"
        if suffix == "csv":
            file.write_text("".join(f"{t},{k},{v}\n" for t, k, v in [("time", "k", "v"), *as_texts(rows)]))
        else:
            old = {"use_deprecated_int96_timestamps": True, "store_schema": False} if "int96" in suffix else {}
            pyarrow.parquet.write_table(arrow(rows, pa.timestamp("ns", "UTC")), file, **old)
        return run(shared_cluster, "import", table, file, check=False)

    first, second = ("line 2", "line 3") if suffix == "csv" else ("row 1", "row 2")
    assert f"{second}: it has the tags of {first}," in imported([(100, 1, 1), (200, 1, 2)]).stderr
    for _ in range(2):
        assert imported([(100, 0, 1), (100, 1, 1)]).returncode == 0
    assert f"{second}: its time rounds to" in imported([(200, 2, 2), (200, 1, 2)]).stderr
    assert shared_cluster.value(f"SELECT v FROM {table} WHERE k = 1") == 1
