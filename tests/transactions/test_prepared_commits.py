"""Replicas do the work of a large commit beforehand. That changes no row and no snapshot."""

import contextlib

import pytest

from harness import eventually, metrics, wait_until
from harness.workloads import until_whole

CREATE = "CREATE TABLE t (time timestamptz, k int, v int, PRIMARY KEY (time, k)) WITH (shards = 1)"
LOOK = "SELECT count(*), sum(v) FROM t"


def fill(first, last, value):
    return f"""INSERT INTO t SELECT '2026-03-01Z'::timestamptz + g / 1000 * interval '1 s', g % 1000, {value}
        FROM generate_series({first}, {last}) g"""


LARGE = fill(1000, 1_500_999, 2)


def until_adopted(nodes, count):
    wait_until(lambda: eventually(lambda: adopted(nodes)) >= count, "the replicas have adopted the commit")


def adopted(nodes):
    prepared = [node for node in nodes if "trefoil_prepared_commits_total{" in metrics.scrape(node)]
    return metrics.total(prepared, "prepared_commits_total", outcome="adopted") if prepared else 0


@pytest.mark.parametrize(
    "statement",
    [LARGE, f"BEGIN; DELETE FROM t WHERE time >= '2026-03-01 00:00:01Z'; {LARGE}; COMMIT"],
    ids=["a lone statement", "a block"],
)
def test_a_replica_that_was_down_applies_what_the_others_have_adopted(cluster, statement):
    cluster.sql(f"{CREATE}; {fill(0, 1999, 1)}")
    until_whole(cluster)
    before = cluster.value("SELECT trefoil_snapshot()")
    cluster.node(3).kill()
    eventually(lambda: cluster.node(1).sql(fill(0, 0, 1)))
    with contextlib.closing(cluster.node(1).connect()) as connection:
        connection.execute(statement)
    assert eventually(lambda: cluster.node(2).sql(LOOK)) == [(1_501_000, 3_001_000)]
    until_adopted(cluster.nodes[:2], 2)

    cluster.node(2).kill()
    cluster.node(2).start()
    cluster.node(3).start()
    until_whole(cluster)
    assert eventually(lambda: cluster.sql(LOOK)) == [(1_501_000, 3_001_000)]
    assert eventually(lambda: cluster.sql(LOOK, snapshot=before)) == [(2000, 2000)]
    cluster.verify()
