"""Scans leave a node that is short of processors, and come back to it."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import readings, wait_until

CLIENTS = 16


def query(divisor):
    return f"SELECT stddev(value / {divisor}) FROM readings WHERE sensor IN ('x1', 'x2', 'x3')"


def test_all_nodes_route_round_one_with_a_backlog_until_it_has_none(up):
    # On a busy machine any replica may be late, and the router is then right to go to another.
    cluster = up(threads=1, tolerated_wait="1m")
    cluster.sql(readings.create(shards=1))
    cluster.sql(f"""
        INSERT INTO readings
        SELECT '{readings.START}'::timestamptz + n / 400 * interval '1 second',
               'r', 's', 'm', 't' || n % 40, 'x' || n / 40 % 10, n % 1000
        FROM generate_series(0, 1439999) AS numbers(n)""")
    cluster.sql("CHECKPOINT")
    short = cluster.value("SELECT node FROM system.replicas WHERE layout = 'by_sensor'")
    answer = cluster.sql(query(1), shortcuts="off")

    def chosen():
        plans = [str(node.sql(f"EXPLAIN {query(1)}", shortcuts="off")) for node in cluster.nodes]
        return {re.search(r"chosen: (\w+)", plan)[1] for plan in plans}

    def tolled():
        return cluster.sql("SELECT node FROM system.nodes WHERE toll > 1")

    def keep_asking(client):
        while not stop.is_set():
            cluster.node(1).sql(query(2 + client), layout="by_sensor", shortcuts="off")

    assert (chosen(), tolled()) == ({"by_sensor"}, [])
    stop = threading.Event()
    with ThreadPoolExecutor(CLIENTS) as threads:
        clients = [threads.submit(keep_asking, client) for client in range(CLIENTS)]
        try:
            wait_until(lambda: "by_sensor" not in chosen(), "every node has left the cheapest replica")
            assert (short,) in tolled()
            assert cluster.sql(query(1), shortcuts="off") == answer
        finally:
            stop.set()
    for client in clients:
        client.result()
    wait_until(lambda: chosen() == {"by_sensor"}, "every node has come back to it")
