"""What a client is told of a statement is what happened."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest

from harness import PATIENCE, flight, metrics, wait_until

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) g WHERE g % 7 = 9"


def fill(node):
    node.sql("CREATE TABLE t (time timestamptz, k int, PRIMARY KEY (time, k))")
    node.sql("INSERT INTO t SELECT '2020-01-01', k FROM generate_series(1, 100) k")


def the_running_statement(node):
    query = "SELECT id FROM system.queries WHERE state = 'running' AND sql NOT LIKE '%system.%' AND sql LIKE '%t%'"
    [[id]] = wait_until(lambda: node.sql(query), "the DELETE is listed")
    return id


@pytest.mark.parametrize(
    "condition",
    [f"k >= ({ENDLESS})", "k NOT IN (SELECT g FROM generate_series(1000, 1000000000000) g WHERE g % 7 = 9)"],
    ids=["while it is planned", "while it lists its tags"],
)
def test_a_cancelled_delete_stops_and_deletes_nothing(up, condition):
    node = up(1).node(1)
    fill(node)
    with ThreadPoolExecutor() as pool, node.connect() as connection:
        connection.execute(f"SET statement_timeout = '{PATIENCE}s'")
        delete = pool.submit(connection.execute, f"DELETE FROM t WHERE {condition}")
        node.sql(f"CANCEL QUERY {the_running_statement(node)}")
        with pytest.raises(psycopg.errors.QueryCanceled, match="administrator"):
            delete.result()
    assert node.value("SELECT count(*) FROM t") == 100


def test_a_cancel_succeeds_only_if_the_delete_removes_nothing(up):
    """Each cancel comes a little later than the last, so that they meet every step of the statement."""
    node = up(1).node(1)
    fill(node)
    with ThreadPoolExecutor() as pool, node.connect() as deleter, node.connect() as canceller:
        began = time.monotonic()
        deleter.execute("DELETE FROM t WHERE k = 100")
        takes = time.monotonic() - began
        for k in range(1, 61):
            [[last]] = canceller.execute("SELECT max(id) FROM system.queries").fetchall()
            delete = pool.submit(deleter.execute, f"DELETE FROM t WHERE k + 0 = {k}")
            time.sleep(min(takes, 0.2) * k / 50)
            try:
                canceller.execute(f"CANCEL QUERY {last + 1}")
                is_cancelled = True
            except (psycopg.errors.UndefinedObject, psycopg.errors.InvalidParameterValue):
                is_cancelled = False
            has_failed = delete.exception() is not None
            [[left]] = canceller.execute(f"SELECT count(*) FROM t WHERE k = {k}").fetchall()
            assert is_cancelled == has_failed == (left == 1), k


def test_a_long_upload_that_fails_at_its_end_saves_nothing(up):
    node = up(1).node(1)
    node.sql("CREATE TABLE t (time timestamptz, k int, v float8, PRIMARY KEY (time, k))")
    ones = pa.array(["1." + "0" * 100_000] * 100)
    for day in range(1, 4):
        times = [[f"2020-01-0{day}"] * 100] * 8 + [[None] * 100]
        batches = [
            pa.record_batch({"time": pa.array(it, pa.string()), "k": range(100 * n, 100 * n + 100), "v": ones})
            for n, it in enumerate(times)
        ]
        frames = flight.compressed_upload_frames("t", batches)
        # Only an upload that comes whole, just after a snapshot, is ever tried twice.
        node.sql(f"INSERT INTO t VALUES ('2020-01-0{day}', -1, 0)")
        flight.send_at_once(node, frames)
        assert day == node.value("SELECT count(*) FROM t") == metrics.total([node], "rows_written_total")


def ask_in_http_1_0(node, sql):
    client = socket.create_connection(("127.0.0.1", node.http_port), PATIENCE)
    client.sendall(f"POST /sql?format=csv HTTP/1.0\r\nHost: localhost\r\nContent-Length: {len(sql)}\r\n\r\n{sql}".encode())
    return client


def read_to_the_end(client):
    with client:
        return b"".join(iter(lambda: client.recv(1 << 16), b""))


def test_only_a_whole_answer_ends_in_order_in_http_1_0(up):
    node = up(1).node(1)
    whole = read_to_the_end(ask_in_http_1_0(node, "SELECT g FROM generate_series(1, 1000000) g"))
    assert whole.partition(b"\r\n\r\n")[2].count(b"\n") == 1_000_001
    with pytest.raises(ConnectionResetError):
        read_to_the_end(ask_in_http_1_0(node, "SELECT g, 1 / (200000 - g) FROM generate_series(1, 400000) g"))

    client = ask_in_http_1_0(node, "SELECT g FROM generate_series(1, 1000000000000) g")
    assert client.recv(1 << 16).startswith(b"HTTP/1.0 200")
    node.kill()
    with pytest.raises(ConnectionResetError):
        read_to_the_end(client)
