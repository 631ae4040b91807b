"""A fuzzer of well-formed writes that are small on the wire and large in a replica, and of Arrow's types.

A seed draws a table, its rows, and a way to send them. The node may save or refuse them. It must stay within its
limit, must not panic, and must have the rows that it said it had, also after it has been killed and started again.
"""

import contextlib
import gzip
import http.client
import random
import tempfile
import time

import adbc_driver_manager
import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.flight

from harness import PATIENCE, Cluster, container, eventually, flight, ports

START, DAY = 1_780_272_000_000_000, 86_400_000_000
#: The most that one load's rows take in memory, and that it sends if nothing shares or compresses them.
MOST_BYTES, MOST_SENT = 500 << 20, 60 << 20
REFUSALS = (psycopg.Error, adbc_driver_manager.Error, pa.ArrowException)


class Refused(Exception):
    pass


def shared_views(texts, keys):
    _, views, *data = pa.array(texts, pa.string_view()).buffers()
    views = np.frombuffer(views, "V16", len(texts))[keys]
    return pa.Array.from_buffers(pa.string_view(), len(keys), [None, pa.py_buffer(views.tobytes()), *data])


def coded(type):
    return lambda texts, keys: pa.DictionaryArray.from_arrays(pa.array(keys, pa.int32()), pa.array(texts, type))


def runs(texts, keys):
    ends = np.append(np.flatnonzero(np.diff(keys)) + 1, len(keys))
    return pa.RunEndEncodedArray.from_arrays(pa.array(ends, pa.int32()), shared_views(texts, keys[ends - 1]))


def sliced(texts, keys):
    return coded(pa.string())(texts, np.concatenate([keys[:7], keys, keys[:7]])).slice(7, len(keys))


#: The forms in which Arrow sends a text once for many rows.
SHARING = [coded(pa.string()), coded(pa.large_string()), coded(pa.string_view()), shared_views, shared_views, sliced]


class Load:
    """Rows for a table of their own. No two have the same key."""

    def __init__(self, seed):
        self.random = rng = random.Random(seed)
        self.table = f"t{seed}"
        self.way = rng.choice([self.upload] * 4 + [self.copy, self.select, self.lines])
        self.numbers, self.texts = rng.choice([1, 1, 12, 120, 220]), rng.choice([0, 1, 1, 2, 12])
        self.tags, self.tag_length = rng.choice([1, 1, 3, 20]), rng.choice([8, 8, 200, 4096, 4096, 5000])
        self.text_length = rng.choice([1, 100, 10_000, 1_000_000]) if self.texts else 0
        self.days, self.versions = rng.choice([1, 1, 1, 3, 40]), rng.choice([1, 1, 2])
        text_bytes = self.texts * self.text_length
        most = MOST_BYTES // (100 + 8 * self.numbers + 16 * self.texts + text_bytes)
        if self.way in (self.copy, self.lines):
            most = min(most, MOST_SENT // (40 + text_bytes + self.tags * self.tag_length))
        elif self.way == self.select:
            most = min(most, MOST_BYTES // (self.tags * self.tag_length))
        self.rows = max(1, min(most, 1_000_000) // rng.choice([1, 1, 3, 30]))
        self.series = min(self.rows, rng.choice([1, 100, 10_000, 1_000_000]), MOST_SENT // (self.tags * self.tag_length))
        self.row = np.arange(self.rows)
        self.times = START + self.row // self.series - self.row % self.days * DAY

    def __repr__(self):
        return f"{self.way.__name__} of {({k: v for k, v in vars(self).items() if isinstance(v, int)})}"

    def names(self):
        return [f"k{n}" for n in range(self.tags)], [f"s{n}" for n in range(self.texts)]

    def definition(self):
        tags, texts = self.names()
        columns = [f"{name} text" for name in tags + texts] + [f"v{n} float8" for n in range(self.numbers)]
        return f"CREATE TABLE {self.table} (time timestamptz, {', '.join(columns)}, PRIMARY KEY (time, {', '.join(tags)})) WITH (on_duplicate = 'replace')"

    def tag(self, row):
        return f"{row % self.series:0{self.tag_length}}"

    def upload(self, node, version):
        rng, (tags, texts) = self.random, self.names()
        values = [self.tag(row) for row in range(self.series)]
        data = {"time": pa.array(self.times, pa.timestamp("us", "UTC")), "v0": np.full(self.rows, float(version))}
        data |= {name: rng.choice(SHARING)(values, self.row % self.series) for name in tags}
        data |= {name: rng.choice(SHARING * 5 + [runs])(["x" * self.text_length], self.row * 0) for name in texts}
        data |= {f"v{n}": pa.nulls(self.rows) for n in range(1, rng.choice([1, self.numbers]))}
        data = pa.table(data)
        options = pa.ipc.IpcWriteOptions(compression=rng.choice([None, "lz4", "zstd"]))
        client, writer = flight.begin_upload(node, self.table, data.schema, timeout=4 * PATIENCE, write_options=options)
        with client, writer:
            writer.write_table(data, max(self.rows // rng.choice([1, 1, 7, 50]), 1))

    def copy(self, node, version):
        (tags, texts), rest = self.names(), f"\t{'x' * self.text_length}" * self.texts
        times = np.datetime_as_string(self.times.astype("datetime64[us]"))
        with node.connect() as connection:
            with connection.cursor().copy(f"COPY {self.table} (time, v0, {', '.join(tags + texts)}) FROM STDIN") as sink:
                sink.write("".join(f"{at}Z\t{version}" + f"\t{self.tag(row)}" * self.tags + rest + "\n" for row, at in enumerate(times)))

    def select(self, node, version):
        tags, texts = self.names()
        at = f"to_timestamp({START // 10**6} - g % {self.days} * 86400) + g / {self.series} * interval '1 microsecond'"
        values = [f"lpad((g % {self.series})::text, {self.tag_length}, '0')"] * self.tags + [f"repeat('x', {self.text_length})"] * self.texts
        rows = f"SELECT {at}, {version}, {', '.join(values)} FROM generate_series(0, {self.rows - 1}) g"
        node.sql(f"INSERT INTO {self.table} (time, v0, {', '.join(tags + texts)}) {rows}")

    def lines(self, node, version):
        tags, texts = self.names()
        fields = ",".join([f"v0={version}"] + [f'{name}="{"x" * self.text_length}"' for name in texts])
        line = lambda row, at: f"{self.table},{','.join(f'{name}={self.tag(row)}' for name in tags)} {fields} {at}000\n"
        body = gzip.compress("".join(map(line, range(self.rows), self.times)).encode(), 1)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=PATIENCE)) as connection:
            connection.request("POST", "/api/v2/write", body, {"Content-Encoding": "gzip"})
            response = connection.getresponse()
            if response.status != 204:
                raise Refused(response.read().decode())

    def read(self, node):
        """How many rows there are of each version. A node that is short of memory may refuse for a while."""
        whole = "".join(f" AND s{n} IS NOT NULL" for n in range(self.texts)[-1:])
        query = f"SELECT v0::int, count(*) FROM {self.table} WHERE v0 > 0{whole} GROUP BY 1"
        for last in [False] * 9 + [True]:
            with contextlib.suppress(*[] if last else [psycopg.errors.OutOfMemory]):
                return dict(eventually(lambda: node.sql(query)))
            time.sleep(1)


def structured(rng, rows, depth=0):
    """An array of any of Arrow's types, nested in any way, whose length may be far beyond its bytes."""
    inner = lambda rows: structured(rng, rows, depth + 1)
    many = rng.choice([1, 1, 100, 5000, 1 << 20, 1 << 31, 1 << 50])
    if rows > 1 << 20:
        nulls = pa.Array.from_buffers(pa.null(), rows, [None])
        return rng.choice([nulls, pa.RunEndEncodedArray.from_arrays([rows], [1]), pa.StructArray.from_arrays([nulls], ["a"])])
    zeros = np.zeros(rows, "int32")
    ends = pa.array([0] + [many] * rows if rows < 9 else np.zeros(rows + 1, "int64"))
    flat = [
        lambda: pa.nulls(rows, rng.choice([pa.null(), pa.bool_(), pa.string(), pa.binary(60), pa.decimal256(76, -70), pa.month_day_nano_interval()])),
        lambda: pa.array(zeros + rng.choice([0, 2**31 - 1])).cast(rng.choice([pa.int64(), pa.date32(), pa.float64(), pa.string()])),
        lambda: pa.array(np.full(rows, rng.choice([START, -(2**63), 2**63 - 1]))).view(pa.timestamp(rng.choice(["s", "us", "ns"]), rng.choice([None, "UTC", "?"]))),
        lambda: rng.choice(SHARING)(["x" * rng.choice([1, 13, 100_000])], zeros),
    ]
    nested = [
        lambda: pa.LargeListArray.from_arrays(ends, inner(many)),
        lambda: pa.LargeListArray.from_arrays(ends, inner(many)),
        lambda: pa.LargeListViewArray.from_arrays(zeros, pa.array(zeros + np.int64(many)), inner(many)),
        lambda: pa.FixedSizeListArray.from_arrays(inner(rows * min(many, 1 << 30)), min(many, 1 << 30)),
        lambda: pa.DictionaryArray.from_arrays(zeros, inner(many)),
        lambda: pa.DictionaryArray.from_arrays(pa.nulls(rows, pa.int8()), inner(1)),
        lambda: pa.StructArray.from_arrays([inner(rows), inner(rows)], ["a", "b"]),
        lambda: pa.RunEndEncodedArray.from_arrays([rows], inner(1)),
        lambda: pa.UnionArray.from_dense(pa.array(zeros, pa.int8()), pa.array(zeros), [inner(many)]),
    ]
    return rng.choice(flat + nested * (depth < 3))()


def send_structured(node, rng):
    """Sends such arrays as a parameter and as a column. Returns how many rows the node must have at least."""
    saved = 0
    with flight.connect(node) as connection:
        for _ in range(12):
            query = rng.choice(["SELECT $1 IS NULL", "SELECT length($1::text)", "SELECT 'x' = ANY ($1)"])
            with contextlib.suppress(*REFUSALS), connection.cursor() as cursor:
                cursor.execute(query, pa.record_batch({"a": structured(rng, 1)}))
                cursor.fetchall()
    for k in range(12):
        rows = rng.choice([1, 8, 3000])
        data = {"time": pa.array(START + np.arange(rows), pa.timestamp("us", "UTC")), "k": np.full(rows, k)}
        with contextlib.suppress(*REFUSALS):
            column = rng.choice(["note", "v", "n", "time"])
            data = pa.table(data | {column: structured(rng, rows)})
            options = pa.ipc.IpcWriteOptions(allow_64bit=True, compression=rng.choice([None, "lz4", "zstd"]))
            client, writer = flight.begin_upload(node, "structured", data.schema, timeout=PATIENCE, write_options=options)
            with client, writer:
                writer.write_table(data)
            saved += 1 if column == "time" else rows
    return saved


def attack(cluster, seed):
    """Sends the messages and the load of one seed to a cluster of one node, and says how the load ended."""
    node, load = cluster.node(1), Load(seed)
    node.sql("CREATE TABLE structured (time timestamptz, k int, note text, v float8, n int8, PRIMARY KEY (time, k)) WITH (on_duplicate = 'replace')")
    saved = send_structured(node, random.Random(seed))
    node.sql(load.definition())
    acknowledged, refusal = 0, None
    try:
        for version in range(1, load.versions + 1):
            load.way(node, version)
            acknowledged = version
    except (*REFUSALS, Refused) as error:
        refusal = str(error)
    assert node.is_running() and "XX000" not in str(refusal), refusal

    def check(found):
        if refusal is None:
            assert found == {acknowledged: load.rows}, found
        elif acknowledged:
            assert sum(found.values()) == load.rows, (found, refusal)
        # Any other refusal may have come half way, or left its outcome unknown.
        if refusal and " 0 rows were saved" in refusal and "40003" not in refusal and "may" not in refusal:
            assert acknowledged + 1 not in found, (found, refusal)
        return found

    if load.random.random() < 0.5:
        eventually(lambda: node.sql("CHECKPOINT"))
    before = check(load.read(node))
    node.kill()
    node.start()
    after = check(load.read(node))
    assert after.get(acknowledged + 1, 0) >= before.get(acknowledged + 1, 0), (before, after)
    assert eventually(lambda: node.value("SELECT count(*) FROM structured")) >= saved
    assert "panicked at" not in node.log(), node.log()[node.log().find("panicked at") :][:1000]
    return "refused" if refusal else "saved"


def run(seed):
    """The same on a node of its own, of the least memory, which is killed at twice that. Returns any harm too."""
    with ports.claim() as base_port, tempfile.TemporaryDirectory() as dir:
        cluster = Cluster(dir, base_port, 1, memory=container.MEMORY)
        try:
            with container.contained(cluster.start()):
                return attack(cluster, seed), None
        except Exception as error:
            return "harm", f"seed {seed}, {Load(seed)}: {error!r:.1000}"
        finally:
            cluster.close()
