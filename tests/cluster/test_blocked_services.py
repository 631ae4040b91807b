"""A name server or an output that hangs stops no node, also while another node is lost."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

import harness
from harness.command import BINARY, environment
from harness.steps.self_healing import fill, until_whole
from harness.waiting import eventually, wait_until

FOR_EVER = 10**9


def start_by_name(cluster, node, env=None):
    seeds = ",".join(f"node{it.number}.test:{it.peer_port}" for it in cluster.nodes)
    node.start(
        *("--id", node.number, "--join", seeds, "--advertise", f"node{node.number}.test", "--base-port", node.port),
        *("--data-dir", node.data, "--threads", 2, "--memory", "2GiB", "--pid-file", node.dir / "pid"),
        env=env,
    )


@pytest.fixture
def named(unstarted, tmp_path):
    """Three nodes that know one another by host names, their environment, and the file with the time of a lookup."""
    cluster, library, delay = unstarted(), tmp_path / "names.so", tmp_path / "delay"
    source = Path(harness.__file__).with_name("names.c")
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    env = {"LD_PRELOAD": library, "SLOW_NAMES": delay}
    cluster.node(1).init()
    for node in cluster.nodes:
        start_by_name(cluster, node, env)
    fill(cluster.node(1))
    until_whole(cluster.node(1))
    return cluster, env, delay


def test_two_nodes_serve_while_the_third_is_lost_and_the_name_server_is_silent(named):
    cluster, _, delay = named
    delay.write_text(str(FOR_EVER))
    cluster.node(3).kill()
    # Each dial of the lost node would leave a thread waiting for its name.
    for round in range(12):
        fill(cluster.node(1 + round % 2), table=f"t{round}")
        assert eventually(lambda: cluster.node(2).value(f"SELECT count(*) FROM t{round}")) == 100
        wait_until(lambda: cluster.node(1).value("SELECT count(*) FROM system.problems"), "the loss is reported")
    delay.write_text("0")


def test_a_node_rejoins_although_a_lookup_takes_longer_than_connecting_may(named):
    cluster, env, delay = named
    cluster.node(3).kill()
    delay.write_text("1500")
    start_by_name(cluster, cluster.node(3), env)
    assert eventually(lambda: cluster.node(3).value("SELECT count(*) FROM t")) == 100


def test_a_node_whose_messages_nobody_reads_goes_on_when_a_peer_is_lost(cluster):
    fill(cluster.node(1))
    node, (reader, writer) = cluster.node(1), os.pipe()
    node.kill()
    node.configure(log_file=None)
    command = [BINARY, "node", "--config", node.dir / "config.toml"]
    cluster.processes.append(subprocess.Popen(command, env=environment(None), stdout=writer, stderr=writer))
    eventually(lambda: node.sql("SELECT trefoil_snapshot()"))
    until_whole(cluster.node(2))
    # Through an opening of its own, since the node's must go on blocking.
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b"\n")

    cluster.node(3).kill()
    with cluster.node(2).connect(options="-c statement_timeout=10s") as connection:
        eventually(lambda: connection.execute("INSERT INTO t VALUES ('2026-01-02', 'later', 1)"))
    assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 101

    os.set_blocking(reader, False)
    text = bytearray()

    def has_the_message():
        with contextlib.suppress(BlockingIOError):
            text.extend(os.read(reader, 1 << 20))
        return b"node 3 does not answer" in text

    wait_until(has_the_message, "the messages that waited are written")
    for descriptor in reader, writer, filler:
        os.close(descriptor)
