"""Steps of `queries/test_long_answers.py` that other tests share."""

import signal

from harness import eventually, trefoil

ROWS = 600_000


def fill(cluster):
    """Returns the one node that has no replica, and the others."""
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    for first in range(0, ROWS, 100_000):
        rows = "timestamptz '2026-01-01' + n / 100 * interval '1 ms', n % 100, repeat(md5((n % 1000)::text), 8)"
        insert = f"INSERT INTO t SELECT {rows} FROM generate_series({first}, {first + 99_999}) AS g(n)"
        eventually(lambda: cluster.sql(insert))
    holders = [cluster.node(replica.node) for replica in cluster.replicas("t")]
    [asked] = [node for node in cluster.nodes if node not in holders]
    return asked, holders


def restart(asked, nodes, how):
    for node in nodes:
        node.kill(how)
        node.start()
        trefoil("status", "--wait", "--timeout", "90s", "--url", asked.url)


def fetch_through_restarts(cluster, query, distribute, how=signal.SIGTERM, first=1000):
    asked, holders = fill(cluster)
    with asked.connect() as connection:
        connection.execute(f"SET trefoil.distribute = {distribute}")
        connection.execute(f"DECLARE long CURSOR WITH HOLD FOR {query}")
        rows = connection.execute(f"FETCH {first} FROM long").fetchall()
        # The rest of the answer must be of the same snapshot.
        eventually(lambda: asked.sql("DELETE FROM t WHERE k = 7"))
        eventually(lambda: asked.sql("INSERT INTO t VALUES ('2026-01-01', 100, 'late')"))
        restart(asked, holders, how)
        while more := connection.execute("FETCH 50000 FROM long").fetchall():
            rows += more
    return rows
