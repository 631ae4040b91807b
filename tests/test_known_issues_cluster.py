"""Bugs that are still open, in restarts, in half-dead nodes and in the record of queries. Each test fails until its bug is fixed."""

import signal

import psycopg
import pytest

from harness import eventually, trefoil, wait_until
from harness.clients import TABLE
from harness.relays import Relays

ROWS = 600_000


class Interrupted(Exception):
    """A query failed because another node was restarted."""


def fetch_through_a_rolling_restart(cluster, query, distribute):
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    for first in range(0, ROWS, 100_000):
        rows = "timestamptz '2026-01-01' + n / 100 * interval '1 ms', n % 100, repeat(md5(n::text), 8)"
        insert = f"INSERT INTO t SELECT {rows} FROM generate_series({first}, {first + 99_999}) AS g(n)"
        eventually(lambda: cluster.sql(insert))
    holders = [cluster.node(replica.node) for replica in cluster.replicas("t")]
    [asked] = [node for node in cluster.nodes if node not in holders]
    with asked.connect() as connection:
        connection.execute(f"SET trefoil.distribute = {distribute}")
        connection.execute(f"DECLARE long CURSOR WITH HOLD FOR {query}")
        fetched = len(connection.execute("FETCH 1000 FROM long").fetchall())
        for node in holders:
            node.kill(signal.SIGTERM)
            node.start()
            trefoil("status", "--wait", "--url", asked.url)
        try:
            while rows := connection.execute("FETCH 50000 FROM long").fetchall():
                fetched += len(rows)
        except psycopg.errors.CannotConnectNow as error:
            raise Interrupted from error
    assert fetched == ROWS


@pytest.mark.xfail(strict=True, raises=Interrupted, reason="a reply of over 8 MiB cannot be taken up elsewhere")
def test_a_rolling_restart_fails_no_long_answer_on_another_node(up):
    fetch_through_a_rolling_restart(up(nodes=4), "SELECT k, v FROM t", "off")


@pytest.mark.xfail(strict=True, raises=Interrupted, reason="a node that stops does not wait for its stages")
def test_a_rolling_restart_fails_no_query_in_stages_on_another_node(up):
    fetch_through_a_rolling_restart(up(nodes=4), "SELECT a.v, b.v FROM t a JOIN t b USING (time, k)", "on")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.StatementCompletionUnknown, reason="its heartbeats are small")
def test_a_leader_that_gets_no_large_message_is_replaced(unstarted):
    insert = "INSERT INTO t SELECT '2026-01-01', md5(n::text), n FROM generate_series(1, 3000) AS g(n)"
    # On a slow host it may be replaced by chance.
    for _ in range(3):
        cluster = unstarted()
        with Relays(cluster) as relays:
            eventually(lambda: cluster.sql(TABLE.format("IF NOT EXISTS t") + " WITH (shards = 6)"))
            eventually(lambda: cluster.sql(insert))
            asked = cluster.catalog_leader()
            leads = lambda: [it.node for it in cluster.replicas("t") if it.leader and it.node != asked.number]
            relays.choked.add(wait_until(leads, "another node leads a partition")[0])
            with asked.connect(options="-c statement_timeout=5s") as connection:
                connection.execute(insert)
