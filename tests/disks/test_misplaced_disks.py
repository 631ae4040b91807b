"""A node is started on an empty folder by mistake, and later gets its real disk back. Or it loses a file."""

import shutil
import signal
import time
from pathlib import Path

import psycopg
import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.command import spawn
from harness.readings import LAYOUTS, grid

LARGE = grid(4, turbines=400, sensors=400)


@pytest.fixture
def loaded(up):
    """A small table that is rebuilt at once, and a large one that would take minutes."""
    cluster = up(copy_rate="16KiB", log_tail="1KiB")
    for table, rows in [("readings", grid(2)), ("large", LARGE)]:
        cluster.sql(readings.create(table, shards=1))
        readings.copy(cluster, rows, table)
    cluster.sql("CHECKPOINT")
    wait_until(lambda: all(r.first_index > 1 for r in cluster.replicas("large")), "its log is truncated")
    return cluster


def incarnation(cluster, node):
    return cluster.node(1).value(f"SELECT incarnation FROM system.nodes WHERE node = {node.number}")


def wait_until_only_the_large_table_is_at_risk(cluster):
    large = cluster.replicas("large")[0].partition
    problems = lambda: cluster.node(1).sql("SELECT message FROM system.problems")
    only_large = lambda: all(f"1 of 2 partitions ({large})" in p.message and "catalog" not in p.message for p in problems())
    wait_until(only_large, "all else is whole")


def start_on_an_empty_folder(cluster, node):
    node.kill(signal.SIGTERM)
    node.data.rename(node.dir / "real")
    node.start()
    wait_until(lambda: incarnation(cluster, node) == 1, f"{node} is taken for a new one")
    wait_until_only_the_large_table_is_at_risk(cluster)


def swap_disks(node):
    shutil.rmtree(node.data)
    (node.dir / "real").rename(node.data)


def assert_whole(cluster, rows):
    trefoil("status", "--wait", "--timeout=60s", "--url", cluster.url)
    for layout in LAYOUTS:
        assert eventually(lambda: readings.read(cluster, layout=layout)) == sorted(rows)
        assert eventually(lambda: cluster.value("SELECT count(*) FROM large", layout=layout)) == len(LARGE)
    cluster.verify()


@pytest.mark.parametrize("order", [(3, 2), (2, 3)], ids=["last-first", "first-first"])
def test_two_real_disks_that_are_put_back_end_the_outage_that_their_absence_caused(loaded, order):
    for node in loaded.nodes[1:]:
        start_on_an_empty_folder(loaded, node)
    with pytest.raises(psycopg.errors.CannotConnectNow):
        readings.insert(loaded, LARGE[:1], "large")
    # The empty disks acknowledge these rows, which the real ones have never seen.
    eventually(lambda: readings.copy(loaded, grid(range(2, 4))))

    for node in map(loaded.node, order):
        wait_until_only_the_large_table_is_at_risk(loaded)
        node.kill(signal.SIGTERM)
        swap_disks(node)
        node.start()
        wait_until(lambda: incarnation(loaded, node) == 0, f"{node} has its old name again")
        eventually(lambda: readings.insert(loaded, LARGE[:1], "large"))
    assert_whole(loaded, grid(4))


def test_a_late_request_to_join_does_not_cost_a_running_node_its_disk(up, tmp_path):
    began, cluster = time.monotonic(), up()
    cluster.sql(readings.create(shards=2))
    readings.copy(cluster, grid(2))
    node = cluster.node(3)
    # However long it has been running.
    time.sleep(max(0, began + 20 - time.monotonic()))
    with node.paused():
        # The request of an empty disk at the node's address, where nobody will ever find that disk.
        applicant = spawn(
            *("node", "--id", 3, "--base-port", node.port, "--listen", "127.0.0.2", "--advertise", "127.0.0.1"),
            *("--join", f"127.0.0.1:{cluster.node(1).peer_port}", "--data-dir", tmp_path / "empty"),
            *("--mark-dir", tmp_path / "marks", "--threads", 1, "--memory", "1GiB"),
            output=tmp_path / "applicant.log",
        )
        cluster.processes.append(applicant)
        wait_until(lambda: incarnation(cluster, node) == 1, "the request is granted")
        applicant.kill()
        applicant.wait()
    wait_until(lambda: incarnation(cluster, node) != 1, "the node has noticed")
    assert incarnation(cluster, node) == 0
    trefoil("status", "--wait", "--timeout=90s", "--url", cluster.url)
    assert not list(node.data.glob("former-*"))
    cluster.node(1).kill()
    eventually(lambda: readings.copy(node, grid(range(2, 3))))
    assert eventually(lambda: readings.read(node)) == sorted(grid(3))


def test_a_power_cut_that_brings_the_real_disk_back_needs_no_operator(loaded):
    start_on_an_empty_folder(loaded, loaded.node(2))
    loaded.kill(loaded.nodes)
    swap_disks(loaded.node(2))
    for node in loaded.nodes:
        node.forget_mark()
        node.start()
    assert_whole(loaded, grid(2))
    assert incarnation(loaded, loaded.node(2)) == 0


def test_what_the_empty_disk_acknowledged_is_not_held_against_the_real_one(loaded):
    ignorant, swapped, holder = loaded.nodes
    start_on_an_empty_folder(loaded, swapped)
    ignorant.kill()
    eventually(lambda: readings.copy(holder, grid(range(2, 4))))
    loaded.kill([swapped, holder])
    swap_disks(swapped)
    for node in (ignorant, swapped):
        node.start()

    # These two are a majority of the nodes, and neither has the rows.
    with pytest.raises(psycopg.errors.CannotConnectNow):
        ignorant.sql("SELECT count(*) FROM readings")
    holder.start()
    assert_whole(loaded, grid(4))


def test_an_old_copy_that_is_put_back_instead_is_still_found_out(loaded):
    node = loaded.node(2)
    with node.paused():
        shutil.copytree(node.data, node.dir / "copy")
    readings.copy(loaded, grid(range(2, 4)))
    loaded.settle()
    start_on_an_empty_folder(loaded, node)
    node.kill()
    shutil.rmtree(node.data)
    (node.dir / "copy").rename(node.data)
    node.start()
    wait_until(lambda: incarnation(loaded, node) == 2, "it starts afresh")
    assert "gone back in time" in node.log()


def test_a_node_gets_over_the_damage_or_loss_of_any_of_its_small_files(cluster):
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, grid(2))
    node = cluster.node(2)

    def flip(path):
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

    harms = [(name, harm) for name in ("catalog", "identity", "disk") for harm in (flip, Path.unlink)]
    for name, harm in harms + [("log", shutil.rmtree), ("replicas", shutil.rmtree)]:
        node.kill()
        harm(node.data / name)
        node.start()
        trefoil("status", "--wait", "--timeout=60s", "--url", node.url)
        for layout in LAYOUTS:
            assert eventually(lambda: readings.read(node, layout=layout)) == sorted(grid(2)), name
