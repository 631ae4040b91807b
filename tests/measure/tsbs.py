"""Runs the `cpu-only` queries of the Time Series Benchmark Suite, and compares their processor time
with DuckDB's and ClickHouse's.

    PYTHONPATH=tests python -m measure.tsbs TSBS_BIN DIR [--hosts 4000] [--interval 10s] [--only trefoil] [--types lastpoint]

TSBS_BIN holds the suite's `tsbs_generate_data`, `tsbs_generate_queries` and
`tsbs_run_queries_timescaledb`. That runner sends Trefoil the queries for TimescaleDB, in their default
form. DuckDB is given the same texts, and ClickHouse the suite's own for it; both run in this process, on one
thread. DIR keeps the data between runs. This needs the packages of tests/peers/requirements.txt.
"""

import argparse
import contextlib
import re
import subprocess
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from harness import Cluster, flight, ports

TYPES = """single-groupby-1-1-1 single-groupby-1-1-12 single-groupby-1-8-1 single-groupby-5-1-1 single-groupby-5-1-12
    single-groupby-5-8-1 cpu-max-all-1 cpu-max-all-8 cpu-max-all-32-24 high-cpu-1 groupby-orderby-limit lastpoint
    double-groupby-1 double-groupby-5 double-groupby-all""".split()
#: Those that read every host get fewer queries.
QUERIES, LARGE_QUERIES, WARM_UP = 100, 8, 3
SPAN = ["--timestamp-start=2016-01-01T00:00:00Z", "--timestamp-end=2016-01-02T01:00:00Z"]
TAGS = "hostname region datacenter rack os arch team service service_version service_environment".split()
VALUES = [f"usage_{it}" for it in "user system idle nice iowait irq softirq steal guest guest_nice".split()]


def columns(names, type):
    return ", ".join(f"{name} {type}" for name in names)


def generate(tool, *flags, **options):
    common = ["--use-case=cpu-only", f"--scale={OPTIONS.hosts}", *SPAN]
    return subprocess.Popen([OPTIONS.bin / f"tsbs_generate_{tool}", *common, *flags], **options)


def write_data(dir):
    """The generator gives a line of tags before each line of values, and every host in turn."""
    data = generate("data", "--seed=1", f"--log-interval={OPTIONS.interval}", "--format=timescaledb", stdout=-1)
    names = pa.csv.ReadOptions(skip_rows=3, column_names=["table", *map(str, range(11))], block_size=1 << 24)
    tags = []

    def note_tags(line):
        if len(tags) < OPTIONS.hosts:
            tags.append(dict(pair.split("=") for pair in line.text.split(",")[1:]))
        return "skip"

    names.use_threads = False
    schema = pa.schema({"time": pa.timestamp("us", "UTC"), "tags_id": pa.int32()} | dict.fromkeys(VALUES, pa.float64()))
    few_tags = subprocess.Popen(["awk", f"NR <= {3 + 2 * OPTIONS.hosts} || /^cpu/"], stdin=data.stdout, stdout=-1)
    with pq.ParquetWriter(dir / "cpu.parquet", schema) as file:
        rows = 0
        for batch in pa.csv.open_csv(few_tags.stdout, names, pa.csv.ParseOptions(invalid_row_handler=note_tags)):
            ids, rows = [1 + (rows + at) % OPTIONS.hosts for at in range(len(batch))], rows + len(batch)
            file.write(pa.table([pc.divide(batch[1], 1000), ids, *batch.columns[2:]], schema.names).cast(schema))
    ids = pa.array(range(1, OPTIONS.hosts + 1), pa.int32())
    pq.write_table(pa.Table.from_pylist(tags).add_column(0, "id", ids), dir / "tags.parquet")


def queries(type, format, count, seed):
    """The file for the suite's runner, and the texts."""
    file = OPTIONS.dir / "queries"
    flags = [f"--seed={seed}", f"--query-type={type}", f"--queries={count}", f"--format={format}", "--debug=3"]
    log = generate("queries", *flags, f"--file={file}", stderr=-1, text=True).communicate()[1]
    return file, re.findall(r"Query: (.*?)(?=\nHumanLabel|\n(?:TimescaleDB|ClickHouse))", log, re.DOTALL)


@contextlib.contextmanager
def trefoil(dir):
    is_new = not (dir / "trefoil").exists()
    with ports.claim() as base_port:
        cluster = Cluster(dir / "trefoil", base_port, 3, seal_after="5s")
        try:
            cluster.start()
            if is_new:
                load_trefoil(cluster, dir)

            def cpu_seconds():
                pids = [pid for node in cluster.nodes for pid in [node.pid, *node.workers()]]
                # This is Linux's clock for the processor time of another process.
                return {pid: time.clock_gettime(~pid << 3 | 2) for pid in pids}

            def run(file, _texts):
                runner = [OPTIONS.bin / "tsbs_run_queries_timescaledb", f"--file={file}", "--db-name=trefoil"]
                flags = ["--hosts=127.0.0.1", "--user=trefoil", f"--port={cluster.node(1).port}", "--workers=1"]
                before = cpu_seconds()
                subprocess.run([*runner, *flags], check=True, capture_output=True)
                return sum(used - before.get(pid, 0) for pid, used in cpu_seconds().items())

            yield "timescaledb", run
        finally:
            cluster.close()


def load_trefoil(cluster, dir):
    cluster.sql(f"CREATE TABLE tags (id int, {columns(TAGS, 'text')}, added timestamptz, PRIMARY KEY (added, id)) WITH (shards = 1)")
    cluster.sql(f"CREATE TABLE cpu (time timestamptz, tags_id int, {columns(VALUES, 'float8')}, PRIMARY KEY (time, tags_id)) WITH (on_duplicate = 'replace')")
    tags = pq.read_table(dir / "tags.parquet")
    tags = tags.append_column("added", pa.array([1451606400 * 10**6] * len(tags), pa.timestamp("us", "UTC")))
    with flight.connect(cluster.node(1)) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("tags", tags, mode="append")
        for batch in pq.ParquetFile(dir / "cpu.parquet").iter_batches(100_000):
            cursor.adbc_ingest("cpu", batch, mode="append")
    cluster.sql("CHECKPOINT")
    # Merging would otherwise be counted against the first queries.
    used = -1
    while (now := cluster.value("SELECT sum(cpu_seconds) FROM system.nodes")) > used + 1:
        used = now
        time.sleep(10)


def in_process(ask):
    def run(_file, texts):
        began = time.process_time()
        for text in texts:
            ask(text)
        return time.process_time() - began

    return run


@contextlib.contextmanager
def duckdb(dir):
    import duckdb

    with duckdb.connect(dir / "duckdb") as duck:
        # In the order of its hosts, it is quicker at every type that names some.
        duck.execute(f"CREATE TABLE IF NOT EXISTS cpu AS FROM '{dir}/cpu.parquet' ORDER BY {OPTIONS.order}")
        duck.execute(f"CREATE TABLE IF NOT EXISTS tags AS FROM '{dir}/tags.parquet'")
        duck.execute("CHECKPOINT; SET threads = 1; SET TimeZone = 'UTC'")
        yield "timescaledb", in_process(lambda text: duck.sql(text.replace(" +0000", "+00")).to_arrow_table())


@contextlib.contextmanager
def clickhouse(dir):
    from chdb.session import Session

    is_new = not (dir / "clickhouse").exists()
    with Session(f"{dir}/clickhouse?uncompressed_cache_size={4 << 30}") as house:
        if is_new:
            rows = f"toDateTime(time, 'UTC') AS created_at, * FROM file('{dir}/cpu.parquet')"
            house.query("SET schema_inference_make_columns_nullable = 0")
            house.query(f"CREATE TABLE cpu ENGINE MergeTree ORDER BY ({OPTIONS.order.replace('time', 'created_at')}) AS SELECT {rows}")
            house.query(f"CREATE TABLE tags ENGINE MergeTree ORDER BY id AS SELECT * FROM file('{dir}/tags.parquet')")
            house.query("OPTIMIZE TABLE cpu FINAL")
        house.query("SET max_threads = 1, use_uncompressed_cache = 1, session_timezone = 'UTC'")
        yield "clickhouse", in_process(lambda text: house.query(text, "Arrow"))


def main():
    dir = OPTIONS.dir.resolve()
    dir.mkdir(parents=True, exist_ok=True)
    if not (dir / "tags.parquet").exists():
        write_data(dir)
    for system in [it for it in (trefoil, duckdb, clickhouse) if it.__name__ in OPTIONS.only]:
        with system(dir) as (format, run):
            for type in OPTIONS.types:
                count = LARGE_QUERIES if type in TYPES[-4:] else QUERIES
                run(*queries(type, format, WARM_UP, seed=1))
                seconds = run(*queries(type, format, count, seed=2))
                print(f"{system.__name__:10} {type:24} {1e3 * seconds / count:9.2f} ms", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--hosts", type=int, default=4000)
    parser.add_argument("--interval", default="10s", help="between the rows of one host")
    parser.add_argument("--order", default="tags_id, time", help="of the peers' tables, when they are loaded")
    parser.add_argument("--only", nargs="+", default=["trefoil", "duckdb", "clickhouse"])
    parser.add_argument("--types", nargs="+", default=TYPES)
    OPTIONS = parser.parse_args()
    main()
