"""The ends of each type, and what lies just past them, read back as in PostgreSQL by every way in, or are refused."""

import json

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pyarrow as pa
import pytest

from harness import flight
from harness.steps.conversions import post
from harness.steps.values import Refused, run

EXTREMES = {
    "smallint": ["-32768", "32767", "32768"],
    "integer": ["-2147483648", "2147483647", "-2147483649"],
    "bigint": ["-9223372036854775808", "9223372036854775807", "9223372036854775808"],
    "real": ["3.4028235e38", "1e-45", "-0", "NaN", "-Infinity", "3.5e38", "1e-46"],
    "float8": ["1.7976931348623157e308", "5e-324", "-0", "Infinity", "1e309", "1e-325"],
    # The binary format is read only within 400 digits of the point.
    "numeric": ["1e399", "-1e-399", "NaN", "-Infinity", "9007199254740993.10"],
    "numeric(5, 2)": ["999.994", "-0.004", "999.995", "Infinity"],
    "varchar(2)": ["", "😀ß", "ab  ", "abc"],
    "bytea": ["\\x", "\\x00ff"],
    "date": ["4714-11-24 BC", "5874897-12-31", "infinity", "-infinity", "4714-11-23 BC", "5874898-01-01"],
    "time": ["00:00", "24:00", "23:59:59.9999999", "24:00:01"],
    "timestamp": ["4714-11-24 BC", "294246-01-01", "infinity", "-infinity", "4714-11-23 BC"],
    "timestamptz(0)": ["9999-12-31 23:59:59.5Z", "1999-12-31 23:59:59.5Z", "infinity", "-infinity", "294277-01-01Z"],
    "interval": ["178000000 years", "-2147483648 days", "2562047:00:00", "179000000 years"],
    "smallint[]": ["{}", "{-32768,NULL,32767}", "{32768}"],
    "text[]": ['{"",NULL,"NULL"," a,\\""}'],
    "timestamptz[]": ['{-infinity,"4714-11-24 00:00Z BC",infinity}'],
}


@pytest.mark.parametrize("type", EXTREMES)
def test_a_types_extremes_are_stored_as_in_postgres_by_every_way_in(shared_cluster, postgres, type):
    node, table = shared_cluster.node(1), f"extremes_{list(EXTREMES).index(type)}"
    with node.connect() as ours, postgres.connect() as theirs, flight.connect(node) as arrow, arrow.cursor() as cursor:
        columns = f"{table} (time timestamptz PRIMARY KEY, v {type})"
        run(ours, f"CREATE TABLE {columns} WITH (shards = 1)")
        run(theirs, f"CREATE TEMP TABLE {columns}")
        insert = f"INSERT INTO {table} VALUES ('epoch', {{}})".format

        def copy(options, data):
            with ours.cursor().copy(f"COPY {table} FROM STDIN {options}") as stream:
                stream.write(data)

        def line(text):
            if post(node, f"{table} v={json.dumps(text, ensure_ascii=False)} 0") != 204:
                raise Refused

        def binary_copy(value):
            fields = b"".join(len(it).to_bytes(4) + it for it in [(-946684800 * 10**6).to_bytes(8, signed=True), value])
            copy("BINARY", b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\0\2" + fields + b"\xff\xff")

        as_text = {
            "literal": lambda text: run(ours, insert(f"'{text}'")),
            "parameter": lambda text: run(ours, insert("$1"), [text.encode()]),
            "select": lambda text: run(ours, f"INSERT INTO {table} SELECT 'epoch', '{text}'::{type.split('(')[0]}"),
            "csv": lambda text: copy("CSV", 'epoch,"{}"'.format(text.replace('"', '""'))),
            "flight": lambda text: cursor.executemany(insert("?"), [(text,)]),
            "ingest": lambda text: flight.ingest(node, table, pa.table({"time": ["epoch"], "v": [text]})),
            "line": line,
        }
        as_binary = {"binary": lambda value: run(ours, insert("$1"), [value], None, [1]), "binary copy": binary_copy}

        def stored(connection, way, value):
            """Its text, and nothing if it was refused."""
            run(connection, f"DELETE FROM {table}")
            try:
                way(value)
            except (Refused, psycopg.DataError, adbc.Error):
                assert run(connection, f"SELECT v FROM {table}") == []
            return run(connection, f"SELECT v FROM {table}")

        for text in EXTREMES[type]:
            expected = stored(theirs, lambda text: run(theirs, insert(f"'{text}'")), text)
            found = {name: stored(ours, way, text) for name, way in as_text.items()}
            for [value] in run(theirs, f"SELECT v FROM {table}", binary=True):
                found |= {name: stored(ours, way, value) for name, way in as_binary.items()}
            assert {name: it for name, it in found.items() if it != expected} == {}, (text, expected)
