"""Starting, stopping and looking at clusters, as the command line promises."""

import json
import signal
import socket

import pytest

from harness import PATIENCE, Node, eventually, ports, readings, trefoil, wait_until
from harness.readings import LAYOUTS, grid


def status(cluster):
    return json.loads(trefoil("status", "--url", cluster.url, "--json").stdout)


def test_up_gives_each_node_its_folder_and_four_ports(cluster):
    nodes = status(cluster)["nodes"]
    assert [(n["node"], n["state"], n["catalog_voter"]) for n in nodes] == [
        (number, "up", True) for number in (1, 2, 3)
    ]
    for node, seen in zip(cluster.nodes, nodes):
        assert {file.name for file in node.dir.iterdir()} == {"config.toml", "pid", "log", "data"}
        for offset, name in enumerate(["postgres_address", "http_address", "flight_address", "address"]):
            assert seen[name] == f"127.0.0.1:{cluster.base_port + 4 * (node.number - 1) + offset}"
            socket.create_connection(("127.0.0.1", node.port + offset)).close()
            # Another address of this host, on which nothing may listen.
            with pytest.raises(OSError):
                socket.create_connection(("127.0.0.2", node.port + offset), timeout=1)


def test_nodes_that_all_start_at_once_found_only_one_catalog(up):
    # The race is between the founder and the first to join it, so it takes several tries to show.
    for _ in range(5):
        cluster = up(nodes=6)
        for node in cluster.nodes:
            assert node.value("SELECT count(*) FROM system.nodes WHERE catalog_leader") <= 1
            assert node.value("SELECT count(*) FROM system.nodes WHERE catalog_voter") == 5
        cluster.stop()


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGINT], ids=lambda how: how.name)
def test_up_stops_its_nodes_and_resumes_where_it_left_off(cluster, how):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    pids = {node.pid for node in cluster.nodes}

    assert cluster.stop(how) == 0
    assert cluster.running() == []

    cluster.start()
    assert pids.isdisjoint(node.pid for node in cluster.nodes)
    for node in cluster.nodes:
        assert readings.read(node) == sorted(grid(5))


def test_nodes_do_not_outlive_a_killed_up(cluster):
    cluster.stop(signal.SIGKILL)
    wait_until(lambda: not cluster.running(), "every node has gone")


def test_up_leaves_a_dead_node_dead_and_status_says_so(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(1))
    cluster.settle()
    assert status(cluster)["healthy"]
    text = trefoil("status", "--url", cluster.url).stdout
    assert "healthy" in text and all(layout in text for layout in LAYOUTS)

    cluster.node(3).kill()
    wait_until(lambda: "node 3 was killed" in cluster.output(), "up has noticed")
    wait_until(lambda: "node 3 is down" in status(cluster)["warnings"], "status has noticed")
    assert not status(cluster)["healthy"]
    assert "node 3 is down" in trefoil("status", "--url", cluster.url).stdout
    assert cluster.up.poll() is None and not cluster.node(3).is_running()

    restarted = cluster.node(3).start()
    wait_until(lambda: status(cluster)["healthy"], "the cluster is healthy again")
    restarted.terminate()
    assert restarted.wait(PATIENCE) == 0


def test_up_resumes_without_a_node_that_cannot_start(cluster):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(1))
    cluster.stop()
    config = cluster.node(1).dir / "config.toml"
    config.write_text(config.read_text().replace('pid_file = "pid"', 'pid_file = "missing/pid"'))

    cluster.start()
    assert "node 1 failed" in cluster.output()
    assert readings.read(cluster.node(2)) == sorted(grid(1))


def test_up_with_more_nodes_grows_a_cluster_and_with_fewer_is_refused(cluster):
    cluster.stop()
    fewer = trefoil("up", "--nodes", 2, "--dir", cluster.dir, check=False)
    assert fewer.returncode == 1 and "holds 3 nodes" in fewer.stderr

    cluster.nodes.append(Node(cluster, 4))
    cluster.start()
    assert cluster.node(4).value("SELECT count(*) FROM system.nodes WHERE state = 'up'") == 4


def test_up_names_a_port_that_is_taken_and_leaves_nothing_behind(unstarted):
    cluster = unstarted()
    taken = cluster.node(2).flight_port
    with socket.create_server(("127.0.0.1", taken)):
        done = trefoil("up", "--dir", cluster.dir, "--base-port", cluster.base_port, check=False)
    assert done.returncode == 1 and f"port {taken} is already in use" in done.stderr
    assert list(cluster.dir.iterdir()) == []


def test_a_second_copy_of_a_node_or_of_up_fails_and_disturbs_nothing(cluster, tmp_path):
    node = cluster.node(2)
    pid, config = node.pid, node.dir / "config.toml"
    for arguments, complaint in [
        (["node", "--config", config], "in use by a node"),
        (["node", "--config", config, "--data-dir", tmp_path / "other"], "already in use"),
        (["up", "--dir", cluster.dir], "in use by a cluster"),
    ]:
        done = trefoil(*arguments, check=False)
        assert done.returncode == 1 and complaint in done.stderr
    assert node.pid == pid and node.value("SELECT 1") == 1


def test_one_node_alone_works_and_says_that_it_has_no_redundancy(up):
    cluster = up(nodes=1)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    cluster.node(1).kill()
    cluster.node(1).start()
    assert eventually(lambda: readings.read(cluster)) == sorted(grid(5))
    cluster.verify()

    assert "no redundancy" in cluster.output()
    assert "no redundancy" in cluster.node(1).log()
    assert "no redundancy" in trefoil("status", "--url", cluster.url).stdout


def test_nodes_started_by_hand_in_any_order_form_one_cluster(unstarted):
    cluster = unstarted(nodes=4)
    first, second, third, late = cluster.nodes
    seeds = [f"localhost:{node.peer_port}" for node in (first, second, third)]

    def flags(node, join):
        paths = [f"--data-dir={node.data}", f"--pid-file={node.dir}/pid"]
        return [*paths, f"--base-port={node.port}", "--advertise=localhost", f"--join={join}"]

    # One by flags, one by a file, and one by the environment. The founder comes last.
    third.start(*flags(third, ",".join(seeds)))
    second.dir.mkdir()
    (second.dir / "config.toml").write_text(f"""
        data_dir = "data"
        pid_file = "pid"
        base_port = {second.port}
        advertise = "localhost"
        join = {seeds}""")
    second.start()
    variables = [flag[2:].split("=") for flag in flags(first, ",".join(seeds))]
    first.init()
    first.start("--threads=2", env={f"TREFOIL_{k.upper().replace('-', '_')}": v for k, v in variables})

    def sees(count):
        query = "SELECT count(*) FROM system.nodes WHERE state = 'up'"
        return lambda: all(node.value(query) == count for node in cluster.running())

    wait_until(sees(3), "three nodes have found each other")
    first.sql(readings.create())
    readings.copy(second, grid(5))
    late.start(*flags(late, seeds[2]))
    wait_until(sees(4), "a fourth has joined through one that is not the founder")
    for layout in LAYOUTS:
        assert readings.read(late, layout=layout) == sorted(grid(5))


def test_commands_say_when_there_is_nothing_to_talk_to_or_look_at(tmp_path):
    with ports.claim() as port:
        for command in ["status", "verify"]:
            done = trefoil(command, "--url", f"postgres://127.0.0.1:{port}", check=False)
            assert done.returncode == 1 and "cannot reach a node" in done.stderr
    (tmp_path / "noise").write_bytes(bytes(range(256)))
    for name in ["noise", "missing"]:
        done = trefoil("inspect", tmp_path / name, check=False)
        assert done.returncode == 1 and name in done.stderr
