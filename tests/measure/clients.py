"""Measures drivers' batches of inserts, and the sending of a large answer. It is not a test.

    trefoil up --nodes 3 --dir DIR --base-port 15000
    PYTHONPATH=tests target/venv/bin/python -m measure.clients 15000 [ROWS_OF_EACH_BATCH_RUN]
"""

import asyncio
import subprocess
import sys
import time
import types

import asyncpg
import psycopg

from harness import programs, readings
from harness.wire import Wire, query

PORT = int(sys.argv[1])
URL = f"postgres://trefoil@127.0.0.1:{PORT}/trefoil"
BATCHED = int(sys.argv[2]) if len(sys.argv) > 2 else 200_000
LARGE = f"""INSERT INTO large SELECT to_timestamp({int(time.time())} - n / 4000), 'r' || n % 4, 's' || n % 20,
           'm' || n % 2, 't' || n % 100, 'x' || n % 4000 / 100, n * 7919 % 10007 / 10.0::float8
           FROM generate_series(0::bigint, 799999) AS s(n)"""

connection = psycopg.connect(URL, autocommit=True)


def fresh(table):
    connection.execute(f"DROP TABLE IF EXISTS {table}; {readings.create(table)}")
    return table


def seconds(work):
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def batches():
    rows = [readings.row(n // 100, n % 100, value=n / 2) for n in range(BATCHED)]

    async def by_asyncpg():
        other = await asyncpg.connect(URL)
        await other.executemany(f"INSERT INTO {fresh('batched')} VALUES ($1, $2, $3, $4, $5, $6, $7)", rows)

    def by_psycopg():
        connection.cursor().executemany(f"INSERT INTO {fresh('batched')} VALUES (%s, %s, %s, %s, %s, %s, %s)", rows)

    jdbc = f"jdbc:postgresql://127.0.0.1:{PORT}/trefoil?user=trefoil"
    for name, rate in {
        "JDBC": lambda: programs.java("Batch.java", jdbc, fresh("batched"), BATCHED),
        "pgx": lambda: programs.go("batch.go", URL, fresh("batched"), BATCHED),
        "psycopg": lambda: BATCHED / seconds(by_psycopg),
        "asyncpg": lambda: BATCHED / seconds(lambda: asyncio.run(by_asyncpg())),
    }.items():
        print(f"{name:<28}{int(float(rate())):>9,} rows a second", flush=True)


def drain(sql):
    """Reads an answer's bytes without looking at them, which leaves only the server's part."""
    with Wire(types.SimpleNamespace(port=PORT)) as wire:
        wire.send(query(sql))
        buffer, tail = bytearray(1 << 20), b""
        while tail != b"Z\0\0\0\5I":
            size = wire.socket.recv_into(buffer)
            tail = (tail + buffer[max(0, size - 6) : size])[-6:]


def large_answer():
    fresh("large")
    connection.execute(LARGE)
    connection.execute("CHECKPOINT")
    sql = "SELECT * FROM large"
    for name, work in {
        "finding (EXPLAIN ANALYZE)": lambda: connection.execute(f"EXPLAIN ANALYZE {sql}"),
        "bytes alone": lambda: drain(sql),
        "bytes alone, binary COPY": lambda: drain(f"COPY ({sql}) TO STDOUT (FORMAT binary)"),
        "bytes alone, CSV": lambda: drain(f"COPY ({sql}) TO STDOUT (FORMAT csv)"),
        "libpq": lambda: connection.execute(sql),
        "psycopg's fetchall": lambda: connection.execute(sql).fetchall(),
        "psql": lambda: subprocess.run(["psql", URL, "-XAt", "-o", "/dev/null", "-c", sql], check=True),
    }.items():
        print(f"{name:<28}{min(seconds(work) for _ in range(5)) * 1000:>9.0f} ms for 800,000 rows", flush=True)


batches()
large_answer()
