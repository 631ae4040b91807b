"""A query that is cancelled, times out or loses its client stops using every node's processors."""

import socket
import struct
import time

import psycopg
import pytest

from harness import readings, wait_until
from harness.cluster import stats_in
from harness.waiting import PATIENCE

# About as much as replicas will do for a row, and a minute of their processors in all.
SLOW = ", ".join(f"max({'sin(' * 12}value + {n}{')' * 12})" for n in range(60))
QUERIES = {
    "off": f"SELECT {SLOW} FROM readings",
    "on": f"SELECT turbine, {SLOW} FROM readings GROUP BY 1",
}


def is_scanning(node):
    """Whether one of its threads for large work wants a processor, now and a moment later."""

    def running():
        return any("(analyst) R" in stat or "(scan) R" in stat for stat in stats_in(f"/proc/{node.pid}/task"))

    return running() and not time.sleep(0.1) and running()


def cpu_seconds(cluster):
    return cluster.value("SELECT sum(cpu_seconds) FROM system.nodes")


def test_the_work_stops_on_the_replicas_however_the_query_is_ended(up):
    cluster = up(threads=2)
    cluster.sql(readings.create())
    cluster.sql(f"""
        INSERT INTO readings
        SELECT '{readings.START}'::timestamptz + (n / 1000 || ' seconds')::interval,
               'r', 's' || n % 50, 'm', 't' || n % 1000, 'x', n
        FROM generate_series(1, 4000000) AS numbers(n)""")
    cluster.sql("CHECKPOINT")

    for distribute, ending in [("off", "cancel"), ("on", "hang up"), ("off", "time out")]:
        with cluster.connect() as connection:
            connection.execute(f"SET trefoil.distribute = {distribute}")
            if ending == "time out":
                connection.execute("SET statement_timeout = '500ms'")
                with pytest.raises(psycopg.errors.QueryCanceled):
                    connection.execute(QUERIES[distribute])
            else:
                connection.pgconn.send_query(QUERIES[distribute].encode())
                wait_until(lambda: all(map(is_scanning, cluster.nodes)), "every node is at work")
                connection.cancel_safe() if ending == "cancel" else connection.close()
            at_the_end = cpu_seconds(cluster)
            wait_until(lambda: not any(map(is_scanning, cluster.nodes)), f"idle after a {ending}")
            assert cpu_seconds(cluster) - at_the_end < 15, ending
            connection.close()


def test_a_cancel_request_that_reaches_another_node_stops_the_statement(cluster):
    def receive(peer):
        kind, length = struct.unpack("!cI", peer.read(5))
        return kind, peer.read(length - 4)

    with socket.create_connection(("127.0.0.1", cluster.node(1).port), PATIENCE) as own, own.makefile("rb") as replies:
        startup = struct.pack("!I", 3 << 16) + b"user\0trefoil\0\0"
        own.sendall(struct.pack("!I", len(startup) + 4) + startup)
        key = dict(iter(lambda: receive(replies), (b"Z", b"I")))[b"K"]
        query = b"SELECT max(sin(n)) FROM generate_series(1, 1000000000000) AS g(n)\0"
        own.sendall(b"Q" + struct.pack("!I", len(query) + 4) + query)
        running = "SELECT 1 FROM system.queries WHERE state = 'running' AND node = 1"
        wait_until(lambda: cluster.node(2).sql(running), "the statement runs")

        with socket.create_connection(("127.0.0.1", cluster.node(3).port)) as other:
            other.sendall(struct.pack("!II", 16, 80877102) + key)
            assert other.recv(1) == b""
        assert b"C57014" in dict(iter(lambda: receive(replies), (b"Z", b"I")))[b"E"]
