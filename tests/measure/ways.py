"""Times every way in and out on three nodes of its own, and checks the rows. Not a test.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests target/venv/bin/python -m measure.ways [PATTERN]

PATTERN picks lines of the report, as `out narrow` and `in .* executemany` do. CPU is that of the nodes, their workers
and any `trefoil` command, and not this client's. A way in is timed until CHECKPOINT has returned.
"""

import argparse
import contextlib
import io
import itertools
import json
import os
import re
import resource
import statistics
import struct
import tempfile
import time
import urllib.request
from datetime import datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from harness import flight, ports
from harness.cluster import Cluster, stats_in
from harness.command import trefoil

START = 1_767_225_600_000_000
POSTGRES_EPOCH = 946_684_800_000_000
TURBINES, SENSORS = 100, 120
#: For each shape, the rows of a statement and the rows in all.
WRITES = {
    "narrow": [(120, 24_000), (12_000, 240_000), (360_000, 1_080_000)],
    "wide": [(100, 5_000), (10_000, 20_000)],
}
READS = {"narrow": [120, 2_400_000], "wide": [100, 60_000]}
SMALL_READS = 200


def generate(shape, count):
    """One site's readings, in the order in which it would send them."""
    random, row = np.random.default_rng(count), np.arange(count)
    each = SENSORS if shape == "narrow" else 1
    turbine = row // each % TURBINES

    def named(pattern, numbers):
        return pa.array([pattern.format(it) for it in range(SENSORS)]).take(numbers)

    def readings(levels):
        return np.round(levels * 10.0 + random.normal(0, 3, count), 2) + 0.0

    columns = {
        "time": pa.array(START + row // (each * TURBINES) * 10**6, pa.timestamp("us", "UTC")),
        "region": named("north-sea", row * 0),
        "site": named("s{:03}", row * 0),
        "model": named("V{}0-4.2", turbine % 3 + 15),
        "turbine": named("s000-t{:03}", turbine),
    }
    if shape == "wide":
        return pa.table(columns | {f"sensor_{it:03}": readings(it) for it in range(SENSORS)})
    return pa.table(columns | {"sensor": named("gearbox_temp_{:03}", row % each), "value": readings(row % each)})


def key_of(rows):
    return [field.name for field in rows.schema if field.type != pa.float64()]


def as_tuples(rows):
    return list(zip(*(column.to_pylist() for column in rows.columns)))


def from_tuples(tuples, schema):
    return pa.table(list(map(list, zip(*tuples))), schema=schema)


def as_csv(rows, **options):
    out = io.BytesIO()
    options = {"include_header": False, "quoting_style": "none"} | options
    pyarrow.csv.write_csv(rows, out, pyarrow.csv.WriteOptions(**options))
    return out.getvalue()


def from_csv(data, schema):
    types = pyarrow.csv.ConvertOptions(column_types=schema)
    return pyarrow.csv.read_csv(io.BytesIO(data), convert_options=types)


def as_binary(rows):
    def fields(column):
        if column.type == pa.string():
            return [struct.pack("!i", len(text)) + text.encode() for text in column.to_pylist()]
        if column.type == pa.float64():
            return [struct.pack("!id", 8, it) for it in column.to_pylist()]
        return [struct.pack("!iq", 8, it - POSTGRES_EPOCH) for it in column.cast(pa.int64()).to_pylist()]

    width = itertools.repeat(struct.pack("!h", rows.num_columns))
    body = b"".join(itertools.chain.from_iterable(zip(width, *map(fields, rows.columns))))
    return b"PGCOPY\n\xff\r\n\0" + bytes(8) + body + b"\xff\xff"


def from_binary(data, schema):
    at, columns = 19, [[] for _ in schema]
    while data[at : at + 2] != b"\xff\xff":
        at += 2
        for column in columns:
            start, at = at + 4, at + 4 + int.from_bytes(data[at : at + 4], "big")
            column.append(data[start:at])

    def array(fields, ty):
        if ty == pa.float64():
            return np.frombuffer(b"".join(fields), ">f8").astype("f8")
        return fields if ty == pa.string() else np.frombuffer(b"".join(fields), ">i8") + POSTGRES_EPOCH

    return pa.table([pa.array(array(*it), it[1]) for it in zip(columns, schema.types)], schema=schema)


def as_lines(rows):
    def pairs(names):
        return ",".join(f"{name}={{{rows.column_names.index(name)}}}" for name in names)

    key = key_of(rows)
    pattern = f"written,{pairs(key[1:])} {pairs(rows.column_names[len(key) :])} {{0}}\n"
    rows = rows.set_column(0, "time", rows["time"].cast(pa.int64()))
    return "".join(pattern.format(*row) for row in as_tuples(rows)).encode()


class Ways:
    """Each way in is a pair of functions: one encodes rows, and one sends that. Each way out is one that
    fetches a table, and one that decodes that."""

    def __init__(self, cluster):
        self.cluster, self.node = cluster, cluster.node(1)
        self.postgres, self.flight = self.node.connect(), flight.connect(self.node)
        self.files = (cluster.dir / f"{number}" for number in itertools.count())

    def cpu_seconds(self):
        nodes, seconds = {str(node.pid) for node in self.cluster.nodes}, 0
        for stat in stats_in("/proc"):
            fields = stat.rpartition(") ")[2].split()
            if nodes & {stat.split()[0], fields[1]}:
                # A tick is a tenth of a quick run. This is the process's own clock, as `clock_getcpuclockid` names it.
                with contextlib.suppress(OSError):
                    seconds += time.clock_gettime(~int(stat.split()[0]) << 3 | 2)
                seconds += sum(map(int, fields[13:15])) / os.sysconf("SC_CLK_TCK")
        commands = resource.getrusage(resource.RUSAGE_CHILDREN)
        return seconds + commands.ru_utime + commands.ru_stime

    def timed(self, work):
        cpu, wall = self.cpu_seconds(), time.monotonic()
        work()
        wall = time.monotonic() - wall
        return self.cpu_seconds() - cpu, wall

    def create(self, table, rows):
        types = {pa.string(): "text", pa.float64(): "float8"}
        columns = ", ".join(f"{it.name} {types.get(it.type, 'timestamptz')}" for it in rows.schema)
        layouts = "by_time (time, site), by_region (region, model, time), by_turbine (turbine, time)"
        self.postgres.execute(f"DROP TABLE IF EXISTS {table}")
        self.postgres.execute(
            f"CREATE TABLE {table} ({columns}, PRIMARY KEY ({', '.join(key_of(rows))})) "
            f"WITH (layouts = '{layouts}', shard_by = 'site', shards = 1)"
        )

    def ingest(self, rows, table="written"):
        with self.flight.cursor() as cursor:
            cursor.adbc_ingest(table, rows.to_reader(1_000_000 // rows.num_columns // 8), mode="append")

    def post(self, path, body):
        with urllib.request.urlopen(f"http://127.0.0.1:{self.node.http_port}{path}", body) as response:
            return response.read()

    def ways_in(self, size):
        def copy(format):
            def send(data):
                with self.postgres.cursor().copy(f"COPY written FROM STDIN (FORMAT {format})") as stream:
                    stream.write(data)

            return send

        def as_values(rows):
            values = ",".join(str((str(row[0]), *row[1:])) for row in as_tuples(rows))
            return f"INSERT INTO written VALUES {values}".encode()

        def many(tuples):
            places = ", ".join(["%s"] * len(tuples[0]))
            self.postgres.cursor().executemany(f"INSERT INTO written VALUES ({places})", tuples)

        def many_by_flight(rows):
            with self.flight.cursor() as cursor:
                cursor.executemany(f"INSERT INTO written VALUES ({', '.join('?' * rows.num_columns)})", rows)

        def as_file(suffix, write):
            def encode(rows):
                write(rows, file := next(self.files).with_suffix(suffix))
                return file

            return encode, lambda file: trefoil("import", "written", file, "--url", self.node.url)

        yield "COPY binary", as_binary, copy("binary")
        yield "COPY csv", as_csv, copy("csv")
        yield "COPY text", lambda rows: as_csv(rows, delimiter="\t"), copy("text")
        yield "Flight", lambda rows: rows, self.ingest
        yield "line protocol", as_lines, lambda lines: self.post("/api/v2/write?precision=us", lines)
        if size <= 12_000:
            yield "INSERT", as_values, lambda sql: self.postgres.execute(sql, prepare=False)
            yield "executemany", as_tuples, many
            yield "Flight executemany", lambda rows: rows, many_by_flight
        if size in (10_000, 360_000):
            yield "import csv", *as_file(".csv", lambda rows, to: to.write_bytes(as_csv(rows, include_header=True)))
            yield "import parquet", *as_file(".parquet", pyarrow.parquet.write_table)

    def ways_out(self, size):
        def select(binary):
            return lambda query: self.postgres.execute(query, binary=binary)

        def copy(options):
            def fetch(query):
                with self.postgres.cursor().copy(f"COPY ({query}) TO STDOUT ({options})") as stream:
                    return b"".join(stream)

            return fetch

        def by_flight(query):
            with self.flight.cursor() as cursor:
                cursor.execute(query)
                return cursor.fetch_arrow_table()

        def from_json(data, schema):
            return from_tuples([(datetime.fromisoformat(it[0]), *it[1:]) for it in json.loads(data)["rows"]], schema)

        def export(suffix):
            file = next(self.files).with_suffix(suffix)
            return lambda query: trefoil("export", query, file, "--url", self.node.url) and file

        for name in ["text", "binary"]:
            yield f"SELECT {name}", select(name == "binary"), lambda it, schema: from_tuples(it.fetchall(), schema)
        yield "Flight", by_flight, pa.Table.cast
        yield "COPY csv", copy("FORMAT csv, HEADER"), from_csv
        yield "COPY binary", copy("FORMAT binary"), from_binary
        for name, decode in [("csv", from_csv), ("json", from_json)]:
            yield f"HTTP {name}", lambda query: self.post(f"/sql?format={name}", query.encode()), decode
        if size > 1000:
            yield "export csv", export(".csv"), lambda file, schema: from_csv(file.read_bytes(), schema)
            yield "export parquet", export(".parquet"), lambda it, schema: pyarrow.parquet.read_table(it).cast(schema)


def check(found, rows, name):
    order = [(column, "ascending") for column in key_of(rows)]
    assert found.sort_by(order).equals(rows.sort_by(order)), f"{name} gave other rows"


def measure_writes(ways, is_wanted, options):
    for shape, size, total in ((shape, *it) for shape, sizes in WRITES.items() for it in sizes):
        rows = generate(shape, total)
        for way, encode, send in ways.ways_in(size):
            if not is_wanted(name := f"in {shape} {size} {way}"):
                continue
            statements, runs = [encode(rows.slice(at, size)) for at in range(0, total, size)], []
            for _ in range(options.repeats):
                ways.create("written", rows)
                ways.ingest(rows.slice(0, 1))
                runs.append(ways.timed(lambda: (list(map(send, statements)), ways.postgres.execute("CHECKPOINT"))))
            stored = ways.post("/sql?format=csv", b"SELECT * FROM written")
            check(from_csv(stored, rows.schema), rows, name)
            yield name, total, runs


def measure_reads(ways, is_wanted, options):
    # Each alias makes a query that the node has to plan.
    queries = (f"SELECT * FROM stored AS s{0 if options.cached else n}" for n in itertools.count())
    for shape, size in ((shape, size) for shape, sizes in READS.items() for size in sizes):
        rows, times = None, SMALL_READS if size < 1000 else 1
        for way, fetch, decode in ways.ways_out(size):
            if not is_wanted(name := f"out {shape} {size} {way}"):
                continue
            if rows is None:
                ways.create("stored", rows := generate(shape, size))
                ways.ingest(rows, "stored")
                ways.postgres.execute("CHECKPOINT")
            first = fetch(next(queries))
            if not options.unchecked:
                check(decode(first, rows.schema), rows, name)
            runs = [ways.timed(lambda: [fetch(next(queries)) for _ in range(times)]) for _ in range(options.repeats)]
            yield name, size * times, runs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pattern", nargs="?", default="")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cached", action="store_true", help="repeat each query, so that its plan is cached")
    parser.add_argument("--unchecked", action="store_true", help="do not decode the answers, as for a profile")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ports.claim() as port:
        cluster = Cluster(Path(folder), port, 3, threads=3, memory="3GiB")
        try:
            ways = Ways(cluster.start())
            print(f"{'rows of a statement, and way':42}{'CPU ns a row':>14}{'worst':>10}{'wall':>10}")
            for measure in (measure_writes, measure_reads):
                for name, rows, runs in measure(ways, re.compile(options.pattern).search, options):
                    cpu, wall = ([1e9 * it / rows for it in column] for column in zip(*runs))
                    median = statistics.median
                    print(f"{name:42}{median(cpu):14.0f}{max(cpu):10.0f}{median(wall):10.0f}", flush=True)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
