"""Each way in refuses a row that rounding would merge with one that the node remembers."""

import itertools

import pyarrow as pa
import pytest

from harness import flight

_names = itertools.count()


@pytest.fixture
def table(shared_cluster):
    name = f"fine_{next(_names)}"
    shared_cluster.sql(f"CREATE TABLE {name} (time timestamptz, k int, v int, PRIMARY KEY (time, k))")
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
    [by_insert, by_parameters, by_copy, by_flight, by_flight_as_texts, by_flight_parameters],
)
def test_two_times_in_one_microsecond_are_refused(shared_cluster, table, write):
    node = shared_cluster.node(1)
    for first, second in [(100, 200), (1000, 1001), (999_999_900, 1_000_000_100)]:
        with pytest.raises(Exception, match=r"3: it has the tags of \w+ 1.*; 0 rows were saved"):
            write(node, table, [(first, 1, 0), (second, 2, 0), (second, 1, 0)])

    for _ in range(2):
        write(node, table, [(100, 1, 1), (200, 2, 2), (100, 1, 3), (900, 1, 4)])
    with pytest.raises(Exception, match="a point of an earlier request"):
        write(node, table, [(901, 1, 5)])
    assert node.sql(f"SELECT v FROM {table} ORDER BY v") == [(2,), (3,), (4,)]


@pytest.mark.parametrize("write", [by_copy, by_flight])
def test_they_are_found_in_different_parts_of_a_write(shared_cluster, table, write):
    shared_cluster.sql(f"ALTER TABLE {table} " + ", ".join(f"ADD c{n} text" for n in range(20)))
    rows = [(1000 * n + 100, 1, 0) for n in range(120_000)]
    with pytest.raises(Exception, match=r"120001: it has the tags of \w+ 60001,"):
        write(shared_cluster.node(1), table, [*rows, (60_000_200, 1, 0)])
    write(shared_cluster.node(1), table, [*rows, rows[0]])
    assert shared_cluster.value(f"SELECT count(*) FROM {table}") == len(rows)
