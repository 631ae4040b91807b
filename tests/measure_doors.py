"""Measures what each way in costs the node that is written to. Not a test.

    trefoil up --nodes 1 --dir DIR --base-port PORT
    target/venv/bin/python tests/measure_doors.py PORT

Each statement's last row is too old, which is found only once all its rows have been built. So
nothing is saved, and the node's CPU time is that of receiving, parsing and checking alone.
"""

import struct
import sys
from datetime import datetime, timedelta, timezone
from types import SimpleNamespace

import pyarrow as pa
import psycopg

from harness import flight, readings

REPEATS = 10
POSTGRES_EPOCH = datetime(2000, 1, 1, tzinfo=timezone.utc)


def binary(rows):
    def encode(row):
        time = struct.pack("!q", (row.time - POSTGRES_EPOCH) // timedelta(microseconds=1))
        fields = [time, *map(str.encode, row[1:-1]), struct.pack("!d", row.value)]
        return b"\0\7" + b"".join(struct.pack("!i", len(field)) + field for field in fields)

    return b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"".join(map(encode, rows)) + b"\xff\xff"


def lines(rows, pattern):
    return "".join(pattern.format(*row) for row in rows).encode()


def main(port):
    connection = psycopg.connect(f"postgres://trefoil@127.0.0.1:{port}/trefoil", autocommit=True)
    connection.execute(readings.create("IF NOT EXISTS measured"))
    rows = readings.grid(50, turbines=100, sensors=120)
    rows[-1] = rows[-1]._replace(time=POSTGRES_EPOCH)

    def copy(format, data):
        with connection.cursor().copy(f"COPY measured FROM STDIN (FORMAT {format})") as stream:
            stream.write(data)

    def ingest(data):
        flight.ingest(SimpleNamespace(flight_port=port + 2), "measured", data.to_reader(65536))

    def insert(source, values):
        connection.execute(b"INSERT INTO measured " + source % values[1:], prepare=False)

    def cpu_seconds():
        return connection.execute("SELECT sum(cpu_seconds) FROM system.nodes").fetchone()[0]

    plain = flight.arrow(rows).combine_chunks()
    coded = [c.dictionary_encode() if c.type == pa.string() else c for c in plain.columns]
    literals, few = ",('{}','{}','{}','{}','{}','{}',{})", rows[-10_000:]
    for name, sent, write, *arguments in [
        ("COPY binary", rows, copy, "binary", binary(rows)),
        ("COPY csv", rows, copy, "csv", lines(rows, "{},{},{},{},{},{},{}\n")),
        ("COPY csv, quoted", rows, copy, "csv", lines(rows, '{},"{}","{}","{}","{}","{}",{}\n')),
        ("COPY text", rows, copy, "text", lines(rows, "{}\t{}\t{}\t{}\t{}\t{}\t{}\n")),
        ("INSERT", few, insert, b"VALUES %s", lines(few, literals)),
        ("INSERT, planned", few, insert, b"SELECT * FROM (VALUES %s)", lines(few, literals)),
        ("Flight, strings", rows, ingest, plain),
        ("Flight, dictionaries", rows, ingest, pa.table(coded, plain.column_names)),
    ]:
        before = cpu_seconds()
        for _ in range(REPEATS):
            try:
                write(*arguments)
            except Exception as error:
                assert "older than" in str(error), error
        rate = REPEATS * len(sent) / (cpu_seconds() - before)
        print(f"{name:22}{rate / 1e6:6.2f}M rows per CPU-second")


if __name__ == "__main__":
    main(int(sys.argv[1]))
