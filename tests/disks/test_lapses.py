"""A pinned snapshot keeps its answer or is refused, even if disks have gone back unnoticed."""

import itertools
import shutil

import psycopg
import pytest

from harness import eventually, faketime, readings, trefoil, wait_until
from harness.cluster import Cluster, Node
from harness.readings import grid
from harness.steps.lapses import snapshot, write_lost_by_a_partition
from harness.steps.old_disks import reboot, snapshot_volume, write_in_turn


def assert_refused(node: Node, pin: int, table: str = "readings") -> None:
    with pytest.raises(psycopg.errors.SnapshotTooOld):
        eventually(lambda: readings.read(node, table, snapshot=pin))


def cut_power(cluster: Cluster) -> None:
    cluster.kill(cluster.nodes)
    reboot(cluster.nodes)
    snapshot(cluster)
    cluster.settle()


@pytest.mark.parametrize("clocks", ["+0", "+15m", "-2", "-1m"])
def test_no_snapshot_from_a_forgotten_time_is_answered_whatever_the_clocks_say(cluster, clocks):
    emptied, old, survivor = cluster.nodes
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    survivor.kill()
    pins, restore = [snapshot(cluster)], snapshot_volume(old)
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    # The first is mostly below the copy's ceiling, and the last is above it.
    pins.append(snapshot(cluster))
    wait_until(lambda: snapshot(cluster) > pins[-1] + 4_000_000, "stamps have advanced")
    pins.append(snapshot(cluster))

    cluster.kill([emptied, old])
    shutil.rmtree(emptied.data)
    restore()
    for node in cluster.nodes:
        node.forget_mark()
        node.start(env=faketime.env(clocks))
    for node, pin in itertools.product([survivor, old], pins):
        assert_refused(node, pin)
    cluster.settle()
    assert (later := snapshot(cluster)) > pins[-1]
    assert eventually(lambda: readings.read(survivor, snapshot=later)) == sorted(grid(5))
    passed = later + pins[-1] - pins[0]
    wait_until(lambda: snapshot(cluster) > passed, "stamps have gone over the forgotten time")
    for pin in pins:
        assert_refused(survivor, pin)


def test_a_snapshot_is_refused_when_only_a_partition_has_two_bad_disks(unstarted):
    with write_lost_by_a_partition(unstarted(nodes=4), with_mark=False) as (node, pin, table):
        assert eventually(lambda: readings.read(node, table)) == sorted(grid(5))
        assert_refused(node, pin, table)


def test_a_snapshot_outlives_a_restart_of_all_nodes_and_a_reboot_of_each_in_turn(cluster):
    cluster.sql(readings.create())
    write_in_turn(cluster, range(2))
    cut_power(cluster)
    pin = snapshot(cluster)
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    for second, node in enumerate(cluster.nodes, 2):
        write_in_turn(cluster, [second])
        risks = "SELECT * FROM system.problems WHERE kind = 'redundancy'"
        wait_until(lambda risks=risks: not cluster.sql(risks), "a node can be spared")
        node.kill()
        reboot([node])
        assert eventually(lambda node=node: readings.read(node, snapshot=pin)) == sorted(grid(2))


def test_after_a_power_cut_a_snapshot_has_one_id_and_the_right_time_everywhere(up, tmp_path):
    cluster = up(nodes=1, keep_free="0")
    cluster.sql(readings.create())
    readings.copy(cluster, grid(2))
    before = snapshot(cluster)
    cluster.sql("DROP TABLE readings")
    cluster.kill(cluster.nodes)
    cluster.node(1).forget_mark()
    cluster.node(1).start(env=faketime.env("+30m"))
    assert_refused(cluster.node(1), before)
    eventually(lambda: cluster.sql("RESTORE TABLE readings"))

    query = "SELECT trefoil_snapshot(), now(), count(*) FROM readings"
    [(pin, now, rows)] = eventually(lambda: cluster.sql(query))
    assert pin > before and rows == len(grid(2))
    assert cluster.sql(query, snapshot=pin) == [(pin, now, rows)]
    assert cluster.value("SELECT now() FROM pg_database LIMIT 1", snapshot=pin) == now
    assert pin in {it.snapshot for it in cluster.sql("SELECT snapshot FROM system.queries")}
    trefoil("backup", tmp_path / "backup", "--url", cluster.url)
    [backup] = cluster.sql(f"BACKUP TO '{tmp_path / 'backup'}'")
    assert pin < backup.snapshot < snapshot(cluster)
