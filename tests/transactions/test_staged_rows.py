"""The rows of an open transaction lie unseen in their replicas, and outlast whatever is done to those."""

import contextlib
import shutil
import signal

import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.fsync import Power
from harness.readings import LAYOUTS, grid
from harness.steps.backup import backup, restore
from harness.steps.sealing import until_sealed
from harness.steps.transactions import outcome
from harness.workloads import SMALL_BUFFER, until_whole

BEFORE = sorted(grid(10))
AFTER = sorted(
    [row._replace(value=-1.0) if row.turbine == "t001" else row for row in BEFORE if row.sensor != "x002"]
    + grid(range(10, 40))
)


@contextlib.contextmanager
def open_transaction(cluster):
    """Its commit turns `BEFORE` into `AFTER`."""
    cluster.sql(readings.create(shards=2))
    readings.copy(cluster, BEFORE)
    with contextlib.closing(cluster.node(1).connect()) as connection:
        connection.execute(f"{SMALL_BUFFER}; BEGIN; UPDATE readings SET value = -1 WHERE turbine = 't001'")
        connection.execute("SAVEPOINT s; DELETE FROM readings WHERE site = 's003'; ROLLBACK TO s")
        connection.execute("DELETE FROM readings WHERE sensor = 'x002'")
        connection.execute(*readings.insert_statement(grid(range(10, 40))))
        assert_sees(connection, AFTER)
        yield connection


def assert_sees(connection, rows):
    assert sorted(connection.execute("TABLE readings")) == rows


def assert_stored(cluster, rows):
    until_whole(cluster)
    cluster.settle()
    for layout in cluster.sql("SELECT DISTINCT layout FROM system.replicas WHERE table_name = 'readings'"):
        assert eventually(lambda: readings.read(cluster, layout=layout[0])) == rows
    cluster.verify()


def churn_log(cluster):
    """Flushes, so that the logs may drop the staged rows, and then gives them cause to."""
    for _ in range(3):
        eventually(lambda: readings.copy(cluster, [row for row in BEFORE if row.turbine > "t001" and row.sensor == "x000"]))
        eventually(lambda: cluster.sql("CHECKPOINT"))


def restart(how):
    def restart_others(cluster):
        churn_log(cluster)
        for node in cluster.nodes[1:]:
            node.kill(how)
            node.start()
            until_whole(cluster)

    return restart_others


def wipe_others(cluster):
    churn_log(cluster)
    for node in cluster.nodes[1:]:
        node.kill()
        shutil.rmtree(node.data)
        node.start()
        until_whole(cluster)


def fall_behind(cluster):
    cluster.node(3).kill()
    churn_log(cluster)
    cluster.node(3).start()


def drain_own_node(cluster):
    cluster.add_node()
    trefoil("drain", 1, "--url", cluster.node(2).url)


def change_layouts(cluster):
    cluster.sql("ALTER TABLE readings SET (layouts = 'a (turbine, time), b (sensor, site), c (site)', shards = 3)")
    wait_until(lambda: {(it.layout, it.state) for it in cluster.replicas()} == {(it, "ready") for it in "abc"}, "all are sorted")


def add_and_drop_a_column(cluster):
    cluster.sql("ALTER TABLE readings ADD note text")
    cluster.sql("UPDATE readings SET note = 'x' WHERE turbine = 't005' AND sensor = 'x000'")
    cluster.sql("ALTER TABLE readings DROP note")


EVENTS = {
    "kills": restart(signal.SIGKILL),
    "clean stops": restart(signal.SIGTERM),
    "emptied disks": wipe_others,
    "a replica falls behind": fall_behind,
    "a drain": drain_own_node,
    "new layouts": change_layouts,
    "a column comes and goes": add_and_drop_a_column,
}


@pytest.mark.parametrize("event", EVENTS)
def test_they_are_read_and_committed_after(up, event):
    cluster = up(log_tail="1KiB")
    with open_transaction(cluster) as connection:
        EVENTS[event](cluster)
        assert_stored(cluster, BEFORE)
        assert_sees(connection, AFTER)
        connection.execute("COMMIT")
    assert_stored(cluster, AFTER)


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_an_idle_transaction_ends_beside_sealing(up, end):
    cluster = up(seal_after="1s")
    with open_transaction(cluster) as connection:
        # A partition with staged rows need not be sealed.
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: all(it.sealed for it in cluster.replicas()), "all are sealed", timeout=8)
        assert readings.read(cluster) == BEFORE
        connection.execute(end)
    assert readings.read(cluster) == (AFTER if end == "COMMIT" else BEFORE)
    until_sealed(cluster)
    assert_stored(cluster, AFTER if end == "COMMIT" else BEFORE)


def test_a_backup_lacks_them_until_the_commit(cluster, up, tmp_path):
    with open_transaction(cluster) as connection:
        cluster.sql("CHECKPOINT")
        backup(cluster, tmp_path / "before")
        connection.execute("COMMIT")
    backup(cluster, tmp_path / "after")
    for place, rows in ("before", BEFORE), ("after", AFTER):
        restore(target := up(1), tmp_path / place)
        assert readings.read(target) == rows
        target.verify()


@pytest.mark.parametrize("nodes", [1, 3])
@pytest.mark.parametrize("commits", [False, True])
def test_a_power_cut_keeps_just_what_was_committed(unstarted, fsyncs, nodes, commits):
    cluster = unstarted(nodes)
    powers = [Power(node) for node in cluster.nodes]
    with open_transaction(cluster.start(fsyncs.env)) as connection:
        if commits:
            connection.execute("COMMIT")
        cluster.kill(cluster.nodes)
    for power, node in zip(powers, cluster.nodes):
        power.cut()
        node.forget_mark()
    for node in cluster.nodes:
        node.start(env=fsyncs.env)
    assert eventually(lambda: readings.read(cluster)) == (AFTER if commits else BEFORE)
    eventually(lambda: cluster.sql("UPDATE readings SET value = value"))
    cluster.settle()
    cluster.verify()


def test_a_commit_without_a_majority_is_whole_or_absent_as_its_error_says(cluster):
    with open_transaction(cluster) as connection:
        connection.execute("SET statement_timeout = '3s'")
        with cluster.node(2).paused(), cluster.node(3).paused():
            end = outcome(connection, "COMMIT")
    assert end in ("57P03", "57014", "40003")
    found = eventually(lambda: readings.read(cluster))
    assert found == BEFORE or (end, found) == ("40003", AFTER)
    assert_stored(cluster, found)


def test_a_node_that_was_away_for_the_whole_transaction_answers_with_it(cluster):
    cluster.node(3).kill()
    eventually(lambda: cluster.sql("CREATE TABLE t (k int)"))
    with open_transaction(cluster) as connection:
        connection.execute("COMMIT")
    cluster.node(1).kill()
    cluster.node(3).start()
    assert eventually(lambda: readings.read(cluster.node(3))) == AFTER
    cluster.node(1).start()
    assert_stored(cluster, AFTER)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_snapshot_from_before_the_commit_lacks_them_for_good(cluster, layout):
    with open_transaction(cluster) as connection:
        snapshot = cluster.value("SELECT trefoil_snapshot()")
        connection.execute("COMMIT")
    cluster.sql("CHECKPOINT")
    assert (readings.read(cluster, layout=layout, snapshot=snapshot), readings.read(cluster, layout=layout)) == (BEFORE, AFTER)
