"""A short write may come to gigabytes, by defaults and conversions. It is saved or refused within the node's memory."""

import urllib.error
import urllib.request

import psycopg
import pytest

from harness import container, eventually

ROWS = 80_000
#: It is stored with all its zeros.
TINY = "1e-16383"
DEFAULTS = "k int, " + ", ".join(f"c{at} text DEFAULT '{'x' * 1000}'" for at in range(16))


def copy(line):
    def write(connection):
        with connection.cursor().copy("COPY t (k) FROM STDIN") as stream:
            stream.write(f"{line}\n" * ROWS)

    return write


def insert(source):
    return lambda connection: connection.execute(f"INSERT INTO t (k) {source}")


def values(literal):
    return insert("VALUES " + ",".join([f"({literal})"] * ROWS))


def select(expression):
    return insert(f"SELECT {expression} FROM generate_series(1, {ROWS})")


def many(parameter):
    return lambda connection: connection.cursor().executemany("INSERT INTO t (k) VALUES (%s)", [[parameter]] * ROWS)


WRITES = {
    "defaults by VALUES": (DEFAULTS, values(1)),
    "defaults by COPY": (DEFAULTS, copy(1)),
    "defaults by SELECT": (DEFAULTS, select(1)),
    "defaults by parameters": (DEFAULTS, many(1)),
    "numerics by VALUES": ("k numeric", values(TINY)),
    "numerics by COPY": ("k numeric", copy(TINY)),
    "numerics by SELECT": ("k numeric", select(TINY)),
    "numerics by parameters": ("k numeric", many(TINY)),
    "numerics as text by VALUES": ("k text", values(TINY)),
    "numerics as text by SELECT": ("k text", select(TINY)),
}


@pytest.mark.parametrize("name", WRITES)
def test_rows_that_grow_as_they_are_stored_stay_within_the_node(small, name):
    columns, write = WRITES[name]
    small.sql(f"CREATE TABLE t ({columns})")
    try:
        with small.connect() as connection:
            write(connection)
        saved = ROWS
    except psycopg.errors.ProgramLimitExceeded:
        saved = 0
    assert eventually(lambda: small.value("SELECT count(*) FROM t")) == saved
    container.check_peaks(small, 768 * container.MIB)


def test_so_do_those_of_line_protocol(small):
    small.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, k numeric)")
    lines = "".join(f"t k={TINY} {1767225600_000_000_000 + 1000 * n}\n" for n in range(ROWS))
    with pytest.raises(urllib.error.HTTPError, match="413"):
        urllib.request.urlopen(f"http://127.0.0.1:{small.node(1).http_port}/write", lines.encode())
    container.check_peaks(small, 768 * container.MIB)


@pytest.mark.parametrize("statement", ["INSERT INTO t VALUES ('{}')", "COPY t FROM STDIN"])
def test_so_does_one_array_of_such_numbers(small, statement):
    small.sql("CREATE TABLE t (k numeric[])")
    array = "{" + ",".join([TINY] * ROWS) + "}"
    with small.connect() as connection, pytest.raises((psycopg.errors.ProgramLimitExceeded, psycopg.errors.OutOfMemory)):
        if statement.startswith("COPY"):
            with connection.cursor().copy(statement) as stream:
                stream.write(array + "\n")
        else:
            connection.execute(statement.format(array))
    container.check_peaks(small, 768 * container.MIB)
