"""One snapshot has one answer, from any node and any layout, whatever happens afterwards."""

import math
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import readings
from harness.readings import LAYOUTS, grid, row


def test_a_pinned_snapshot_outlasts_corrections_merges_and_a_restart(cluster):
    cluster.sql(readings.create())
    history = {cluster.value("SELECT trefoil_snapshot()"): []}

    def assert_history_is_unchanged():
        for stamp, rows in history.items():
            for node in cluster.nodes:
                for layout in LAYOUTS:
                    assert readings.read(node, snapshot=stamp, layout=layout) == rows

    live = {}
    for round, node in enumerate(2 * cluster.nodes):
        new = grid(range(5 * round, 5 * round + 5))
        corrected = [r._replace(value=-1.0 - round) for r in list(live.values())[:: round + 2]]
        readings.copy(node, new + corrected)
        live |= {r[:-1]: r for r in new + corrected}
        history[node.value("SELECT trefoil_snapshot()")] = sorted(live.values())
        if round % 2 == 0:
            cluster.sql("CHECKPOINT")
    assert_history_is_unchanged()

    cluster.sql("CHECKPOINT")
    assert_history_is_unchanged()

    cluster.stop()
    cluster.start().settle()
    assert_history_is_unchanged()
    cluster.verify()


def test_a_pinned_connection_refuses_writes_and_stamps_that_were_never_issued(cluster):
    cluster.sql(readings.create())
    stamp = cluster.value("SELECT trefoil_snapshot()")
    assert cluster.node(2).value("SELECT trefoil_snapshot()", snapshot=stamp) == stamp

    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        cluster.sql(*readings.insert_statement([row()]), snapshot=stamp)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        readings.read(cluster, snapshot=stamp + 10**12)
    assert readings.read(cluster) == []


def test_no_query_sees_a_later_write_without_an_earlier_one_in_another_partition(cluster):
    cluster.sql(readings.create(shards=8))

    def count_up():
        connections = [node.connect() for node in cluster.nodes]
        for n in range(1, 301):
            connections[n % 3].execute(*readings.insert_statement([row(n, 2 * n, value=float(n))]))

    with ThreadPoolExecutor() as threads:
        writing = threads.submit(count_up)
        readers = [node.connect() for node in cluster.nodes]
        seen = 0
        while not writing.done():
            for reader in readers:
                query = "SELECT count(*), coalesce(max(value), 0) AS highest FROM readings"
                count, highest = reader.execute(query).fetchone()
                assert count == highest, "the snapshot has a gap"
                assert count >= seen, "a later query saw less"
                seen = count
        writing.result()


def test_sums_are_exact_and_so_the_same_in_every_order(cluster):
    cluster.sql(readings.create())
    rows = [r._replace(value=r.value * (-10.0) ** (n % 23)) for n, r in enumerate(grid(50))]
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")

    sensors = sorted({r.sensor for r in rows})
    exact = [(s, math.fsum(r.value for r in rows if r.sensor == s)) for s in sensors]
    for node, layout in zip(cluster.nodes, LAYOUTS):
        query = "SELECT sensor, sum(value) FROM readings GROUP BY sensor ORDER BY sensor"
        assert node.sql(query, layout=layout) == exact


def test_a_statement_shares_the_stamp_of_its_parse_only_if_no_write_can_have_come_between(cluster):
    cluster.sql("CREATE TABLE counted (time timestamptz, n int, PRIMARY KEY (time, n))")
    count, insert = "SELECT count(*) FROM counted", "INSERT INTO counted VALUES (now(), %s)"
    with cluster.nodes[0].connect() as reader, cluster.nodes[1].connect() as writer:
        for n in range(1, 21):
            reader.pgconn.prepare(b"", count.encode())
            writer.execute(insert, [n])
            assert int(reader.pgconn.exec_prepared(b"", None).get_value(0, 0)) == 2 * n - 1
            with reader.pipeline():
                before = reader.execute(count)
                reader.execute(insert, [-n])
                after = reader.execute(count)
            assert (before.fetchone()[0], after.fetchone()[0]) == (2 * n - 1, 2 * n)
