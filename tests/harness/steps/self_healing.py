"""Steps of `cluster/test_self_healing.py` that other tests share."""

from harness import eventually, trefoil
from harness.clients import TABLE_WITH


def fill(through, table="t", shards=4, rows=100):
    eventually(lambda: through.sql(TABLE_WITH.format(f"IF NOT EXISTS {table}", f"shards = {shards}")))
    insert = f"INSERT INTO {table} SELECT '2026-01-01', 'tag' || n, n FROM generate_series(1, {rows}) AS g(n)"
    eventually(lambda: through.sql(insert))


def until_whole(node):
    trefoil("status", "--wait", "--timeout", "90s", "--url", node.url)


def voters_and_others(cluster):
    until_whole(cluster.node(1))
    voters = [row.node for row in cluster.sql("SELECT node FROM system.nodes WHERE catalog_voter")]
    return [[node for node in cluster.nodes if (node.number in voters) == votes] for votes in (True, False)]
