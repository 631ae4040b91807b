"""Steps of `recovery/test_recovery.py` that other tests share."""

import re
import shutil
import signal

import psycopg
import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.readings import LAYOUTS, grid

DAY = 86_400


def day(ago, second=0):
    """Some rows for every shard of the window that is so many days before the usual one."""
    return grid([second - ago * DAY], sensors=1)


def write(node, rows):
    eventually(lambda: readings.copy(node, rows))
    return rows


def start_with_rows(up, nodes, **options):
    cluster = up(nodes=nodes, **options)
    cluster.sql(readings.create())
    return cluster, write(cluster, day(0))


def voters_first(cluster):
    rows = cluster.sql("SELECT node FROM system.nodes ORDER BY catalog_voter DESC, node")
    return [cluster.node(row.node) for row in rows]


def back_up(node):
    """Stops a node, copies its disk and starts it again."""
    node.kill(signal.SIGTERM)
    shutil.copytree(node.data, node.dir / "copy")
    node.start()
    eventually(lambda: node.value("SELECT trefoil_snapshot()"))


def restore(node):
    shutil.rmtree(node.data)
    shutil.copytree(node.dir / "copy", node.data)
    trust(node)


def trust(node, purpose="--replace"):
    trefoil("recover", "--trust-disk", node.dir / "config.toml", purpose)


def restore_all(cluster, nodes=None):
    cluster.kill(cluster.running())
    for node in nodes or cluster.nodes:
        restore(node)
    for node in nodes or cluster.nodes:
        node.start()


def recover(through, *lost, check=True, url=None):
    return trefoil("recover", "--lost", ",".join(str(node.number) for node in lost), "--url", url or through.url, check=check)


def accept_torn_transactions(node):
    """Runs the command that each warning of an incomplete table names. Returns whether there was one."""
    eventually(lambda: node.value("SELECT trefoil_snapshot()"))
    warnings = node.sql("SELECT message FROM system.problems WHERE kind = 'table_incomplete'")
    for warning in warnings:
        trefoil("recover", "--lost-partitions", re.search(r"--lost-partitions ([\d,]+)", warning.message)[1], "--url", node.url)
    return bool(warnings)


def until_whole(cluster):
    for node in cluster.nodes:
        eventually(lambda: node.value("SELECT trefoil_snapshot()"))
    trefoil("status", "--wait", "--url", cluster.url)
    cluster.settle()


def assert_everywhere(cluster, rows):
    """Every node and layout has just these rows, and has each in its own window."""
    for node in cluster.nodes:
        assert eventually(lambda: readings.read(node)) == sorted(rows)
    until_whole(cluster)
    for node in cluster.nodes:
        for layout in LAYOUTS:
            assert eventually(lambda: readings.read(node, layout=layout)) == sorted(rows)
        for time in {row.time for row in rows}:
            count = eventually(lambda: node.value("SELECT count(*) FROM readings WHERE time = %s", [time]))
            assert count == sum(row.time == time for row in rows)
    cluster.verify()


def assert_refused(node, why):
    def says_why():
        with pytest.raises(psycopg.OperationalError) as refusal:
            node.sql("SELECT count(*) FROM readings")
        return refusal.value.sqlstate == "57P03" and why in str(refusal.value)

    wait_until(says_why, f"{node} says: {why}")


def assert_pin_is_refused(node, stamp):
    with pytest.raises(psycopg.Error, match="before the cluster was recovered") as refusal:
        eventually(lambda: readings.read(node, snapshot=stamp))
    assert refusal.value.sqlstate == "72000"
