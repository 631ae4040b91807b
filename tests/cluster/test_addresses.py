"""Nodes find each other under other names and at other addresses, and are never taken for each other."""

import shutil
import signal

import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.readings import LAYOUTS, grid


def move(node, port):
    """Gives a stopped node other ports."""
    node.port = port
    node.http_port, node.flight_port, node.peer_port = range(port + 1, port + 4)


def start(node, seeds, host="127.0.0.1"):
    join = ",".join(f"{host}:{seed.peer_port}" for seed in seeds)
    node.start(
        *("--id", node.number, "--base-port", node.port, "--join", join, "--threads", 2),
        *("--data-dir", node.data, "--pid-file", node.dir / "pid", "--log-file", node.dir / "log"),
    )


def assert_serves(cluster, rows):
    for second, node in enumerate(cluster.nodes, 100):
        rows += grid([second])
        eventually(lambda: readings.copy(node, grid([second])))
    trefoil("status", "--wait", "--url", cluster.url)
    for node in cluster.nodes:
        for layout in LAYOUTS:
            assert eventually(lambda: readings.read(node, layout=layout)) == sorted(rows)


def stopped_with_rows(up, nodes):
    cluster = up(nodes=nodes)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    cluster.settle()
    cluster.kill(cluster.nodes, signal.SIGTERM)
    return cluster


def incarnations(cluster):
    return [row.incarnation for row in cluster.sql("SELECT incarnation FROM system.nodes ORDER BY node")]


@pytest.mark.parametrize("nodes, seeds", [(3, 3), (6, 1)])
def test_nodes_that_all_come_back_at_new_addresses_find_each_other(up, nodes, seeds):
    cluster = stopped_with_rows(up, nodes)
    for node in cluster.nodes:
        move(node, node.port + 4 * nodes)
        node.forget_mark()
    for node in cluster.nodes:
        start(node, cluster.nodes[-seeds:])
    assert_serves(cluster, grid(5))
    assert incarnations(cluster) == [0] * nodes


@pytest.mark.parametrize("emptied", [False, True], ids=["intact", "one emptied"])
def test_nodes_that_have_exchanged_their_addresses_are_not_taken_for_each_other(up, emptied):
    cluster = stopped_with_rows(up, 3)
    ports = [node.port for node in cluster.nodes]
    for node, port in zip(cluster.nodes, ports[1:] + ports[:1]):
        move(node, port)
    if emptied:
        shutil.rmtree(cluster.node(2).data)
    for node in cluster.nodes:
        start(node, cluster.nodes)
    assert_serves(cluster, grid(5))
    assert incarnations(cluster) == [0, int(emptied), 0]


def test_a_node_comes_back_with_its_number_on_an_empty_disk_at_a_new_address(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    trefoil("status", "--wait", "--url", cluster.url)
    node = cluster.node(2)
    node.kill()
    shutil.rmtree(node.data)
    move(node, node.port + 12)
    start(node, cluster.nodes)
    assert_serves(cluster, grid(5))
    assert incarnations(cluster) == [0, 1, 0]


def test_copies_can_be_restored_at_new_addresses(up):
    cluster = stopped_with_rows(up, 4)
    for node in cluster.nodes:
        trefoil("recover", "--trust-disk", node.dir / "config.toml", "--replace")
        move(node, node.port + 16)
    for node in cluster.nodes:
        start(node, cluster.nodes[:2])
    assert_serves(cluster, grid(5))
    assert incarnations(cluster) == [0] * 4


def test_a_join_list_may_name_the_nodes_otherwise_than_they_name_themselves(unstarted):
    cluster = unstarted(3)
    cluster.node(1).init()
    for node in cluster.nodes:
        start(node, cluster.nodes, host="localhost")
    eventually(lambda: cluster.sql(readings.create()))
    assert_serves(cluster, [])


def test_nodes_that_each_come_first_on_their_own_lists_found_one_cluster(unstarted):
    cluster = unstarted(3)
    cluster.node(1).init()
    for turn, node in enumerate(cluster.nodes):
        start(node, cluster.nodes[turn:] + cluster.nodes[:turn])
    for node in cluster.nodes:
        wait_until(lambda: len(node.sql("SELECT * FROM system.nodes")) == 3, f"{node} knows all three")


def test_a_cluster_that_cannot_be_founded_says_why(unstarted):
    first, second, third = unstarted(3).nodes
    first.init()
    start(first, [first, second, third])
    start(second, [first, second, third])
    wait_until(lambda: f"once 127.0.0.1:{third.peer_port} has said" in first.log(), "the first says whom it awaits")
    wait_until(lambda: "trefoil init" in second.log(), "the second says how a cluster is founded")
