"""A node that is stopped with SIGTERM leaves a receipt, which proves its disk current exactly once."""

import shutil
import signal

import psycopg
import pytest

from harness import Load, eventually, readings, trefoil, wait_until
from harness.readings import grid


def restart_container(node):
    """A new container has a new /dev/shm, and so no mark."""
    node.kill(signal.SIGTERM)
    node.forget_mark()
    node.start()


def wait_until_safe(node):
    trefoil("status", "--wait", "--url", node.url)


@pytest.mark.parametrize("nodes", [3, 4, 5])
def test_with_one_node_down_the_others_can_be_restarted_in_turn_without_their_marks(up, nodes):
    cluster = up(nodes=nodes, seal_after="1s")
    first, second, down = cluster.nodes[:3]
    cluster.sql(readings.create(shards=8))
    with Load([first, second]) as load:
        load.advance()
        down.kill()
        for node in (second, first):
            restart_container(node)
            load.advance()
    eventually(lambda: load.check(first))
    down.start()
    wait_until_safe(first)
    cluster.verify()
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0


@pytest.mark.parametrize("keeps_mark", [False, True], ids=["rebooted", "restarted"])
def test_a_copy_taken_during_a_stop_is_not_accepted_a_second_time(cluster, keeps_mark):
    holder, copied, witness = cluster.nodes
    cluster.sql(readings.create())
    readings.copy(cluster, grid(range(0, 5)))
    witness.kill()
    copied.kill(signal.SIGTERM)
    assert "leaving a receipt" in copied.log()
    shutil.copytree(copied.data, copied.dir / "copy")
    if not keeps_mark:
        copied.forget_mark()
    copied.start()
    assert eventually(lambda: readings.read(copied)) == sorted(grid(5))
    witness.start()
    wait_until_safe(holder)

    # The holder's process lives on, and what it is sent meanwhile is too little to fill its sockets.
    # So it may get the write after all, and the test is that the old disk is not trusted.
    with holder.paused():
        eventually(lambda: readings.copy(witness, grid(range(5, 10))))
        cluster.kill([copied, witness])
    shutil.rmtree(copied.data)
    (copied.dir / "copy").rename(copied.data)
    copied.forget_mark()
    earlier = len(copied.log())
    copied.start()
    wait_until(lambda: "has gone back in time" in copied.log()[earlier:], "the holder has answered")
    with pytest.raises(psycopg.errors.CannotConnectNow):
        holder.sql("SELECT count(*) FROM readings")
    assert "disk is current" not in copied.log()[earlier:]

    witness.start()
    assert eventually(lambda: readings.read(holder)) == sorted(grid(10))


def test_a_node_whose_only_holder_is_gone_says_so_and_an_operator_can_go_on(cluster):
    holder, stopped, other = cluster.nodes
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    cluster.settle()
    other.kill()
    stopped.kill(signal.SIGTERM)
    holder.kill()
    other.start()
    stopped.start()
    status = lambda: trefoil("status", "--url", other.url, check=False).stdout
    wait_until(lambda: "spend the receipt of its last stop with node 1" in status(), "status says why")

    trefoil("recover", "--lost", holder.number, "--url", other.url)
    eventually(lambda: readings.copy(stopped, grid(range(5, 10))))
    assert eventually(lambda: readings.read(stopped)) == sorted(grid(10))
