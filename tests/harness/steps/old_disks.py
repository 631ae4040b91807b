"""Steps of `disks/test_old_disks.py` that other tests share."""

import shutil
import signal
import time
from pathlib import Path

import psycopg
import pytest

from harness import eventually, readings, wait_until
from harness.cluster import text_of
from harness.readings import LAYOUTS, grid


def back_up(node, with_mark=False):
    """Copies a node's disk, and returns what puts that copy back while the node is stopped."""
    copy = node.dir / "backup"
    with node.paused():
        wait_until(lambda: is_frozen(node), f"{node} has stopped")
        shutil.copytree(node.data, copy)
        marks = {mark: mark.read_bytes() for mark in node.marks() if with_mark}

    def restore():
        shutil.rmtree(node.data)
        shutil.copytree(copy, node.data)
        for mark, content in marks.items():
            mark.write_bytes(content)

    return restore


def snapshot_volume(node):
    """As `back_up`, but the log's mark keeps its inode, as all files of a volume would."""
    restore, mark, inode = back_up(node), node.data / "log" / "mark", node.dir / "inode"

    def roll_back():
        mark.rename(inode)
        restore()
        inode.write_bytes(mark.read_bytes())
        inode.rename(mark)

    return roll_back


def is_frozen(node):
    """A signal stops each thread only once that has come back from the kernel."""
    try:
        return all(stat.read_text().rpartition(") ")[2][0] == "T" for stat in Path(f"/proc/{node.pid}/task").glob("*/stat"))
    except OSError:
        return False


def write_in_turn(cluster, seconds):
    """Has every node hear of some batches that each other node has saved, and save that itself."""
    for second in seconds:
        eventually(lambda: readings.copy(cluster, grid(range(second, second + 1))))
        cluster.settle()


def reboot(nodes):
    for node in nodes:
        node.forget_mark()
        node.start()


def problems(node):
    return eventually(lambda: node.sql("SELECT kind, message FROM system.problems"))


def assert_refuses(node):
    with pytest.raises(psycopg.errors.CannotConnectNow):
        node.sql("SELECT count(*) FROM readings")


def wipe(node):
    return lambda: shutil.rmtree(node.data)


def assert_all_there(cluster, rows):
    wait_until(lambda: len(cluster.sql("SELECT * FROM system.nodes WHERE catalog_voter")) == 3, "all vote")
    cluster.settle()
    for node, layout in zip(cluster.nodes, LAYOUTS):
        assert eventually(lambda: readings.read(node, layout=layout)) == sorted(rows)
    cluster.verify()


def lose_writes_to_two_bad_disks(cluster, copy):
    """Returns the node that has lost its disk, the one that has gone back, and the one that was away."""
    emptied, old, survivor = cluster.nodes
    cluster.sql(readings.create())
    write_in_turn(cluster, range(5))
    survivor.kill()
    restore = copy(old)
    eventually(lambda: readings.copy(cluster, grid(range(5, 10))))
    cluster.kill([emptied, old])
    wipe(emptied)()
    restore()
    reboot(cluster.nodes)
    return emptied, old, survivor


def restart_without_a_join_list(founder, env=None):
    """Makes it like one that has grown in format 12, which needed no list."""
    peers = [f":{node.peer_port}".encode() for node in founder._cluster.nodes]
    wait_until(lambda: all(it in founder.saved_catalog() for it in peers), "it has saved its peers")
    founder.kill(signal.SIGTERM)
    founder.configure(join=None)
    founder.start(env=env)
    wait_until(lambda: text_of(founder.dir / "data.admitted").count("\n") == 2, "it has noted both peers")


def lose_a_write_unnoticed(cluster, forks_the_catalog=True):
    """Node 1 goes back, with its mark, to after node 3 last heard from it. Node 2, which knows, is down."""
    forgetful, holder, ignorant = cluster.nodes
    cluster.sql(readings.create(shards=1))
    write_in_turn(cluster, range(5))
    if not forks_the_catalog:
        # A young cluster keeps changing its catalog for a moment. If it does so for longer, that forks too.
        time.sleep(4)
    ignorant.kill()
    restore = back_up(forgetful, with_mark=True)
    for second in range(5, 10):
        eventually(lambda: readings.copy(holder, grid(range(second, second + 1))))
    if forks_the_catalog:
        eventually(lambda: holder.sql("CHECKPOINT"))
    cluster.kill([forgetful, holder])
    restore()
    forgetful.start()
    ignorant.start()


def lose_one_and_reboot_the_rest(cluster):
    *survivors, lost = cluster.nodes
    cluster.sql(readings.create())
    lost.kill()
    shutil.rmtree(lost.data)
    eventually(lambda: readings.copy(cluster, grid(5)))
    cluster.kill(survivors)
    reboot(survivors)
