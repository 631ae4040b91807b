"""`status`, `verify`, `/ready` and `/health` say that a node can be lost only when it can."""

import json
import shutil
import signal
import urllib.error
import urllib.request

import pytest

from harness import PATIENCE, Load, eventually, readings, trefoil, wait_until
from harness.command import spawn
from harness.readings import LAYOUTS, grid


def probe(node, path):
    """The status and the text of a GET, or nothing while the node is not listening."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{node.http_port}{path}", timeout=PATIENCE) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError:
        return None, ""


def status(node):
    return json.loads(trefoil("status", "--url", node.url, "--json").stdout)


def replace_disk(node):
    node.kill()
    shutil.rmtree(node.data)
    node.start()


WAYS_TO_WAIT = {
    "status": lambda node: wait_until(lambda: status(node)["healthy"], "status says healthy"),
    "wait": lambda node: trefoil("status", "--wait", "--url", node.url),
    "ready": lambda node: wait_until(lambda: probe(node, "/ready")[0] == 200, "/ready says 200"),
    "verify": lambda node: wait_until(
        lambda: trefoil("verify", "--url", node.url, check=False).returncode == 0, "verify passes"
    ),
}


@pytest.mark.parametrize("way", WAYS_TO_WAIT)
def test_disks_can_be_replaced_one_after_another_as_soon_as_the_cluster_says_so(up, way):
    cluster = up(seal_after="1s")
    cluster.sql(readings.create("quiet", shards=4))
    readings.copy(cluster, grid(2), "quiet")
    cluster.sql(readings.create(shards=4))
    with Load(cluster.nodes[:1]) as load:
        load.advance()
        for number in (2, 3, 1, 2):
            replace_disk(cluster.node(number))
            WAYS_TO_WAIT[way](cluster.node(number % 3 + 1))
        load.advance()
    for layout in LAYOUTS:
        eventually(lambda: load.check(cluster, layout=layout))
        assert eventually(lambda: readings.read(cluster, "quiet", layout=layout)) == sorted(grid(2))


def test_during_a_rebuild_every_check_fails_and_says_what_is_missing(up):
    cluster = up(copy_rate="16KiB", log_tail="1KiB")
    first, rebuilt, _ = cluster.nodes
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, grid(4, turbines=400, sensors=400))
    cluster.sql("CHECKPOINT")
    wait_until(lambda: all(r.first_index > 1 for r in cluster.replicas()), "the log is truncated")
    replace_disk(rebuilt)
    wait_until(lambda: "rebuilding" in {r.state for r in cluster.replicas()}, "the copy has begun")
    eventually(lambda: rebuilt.value("SELECT trefoil_snapshot()"))

    code, text = probe(rebuilt, "/health")
    assert code == 503 and "has yet to earn its vote" in text
    assert probe(rebuilt, "/live")[0] == probe(first, "/health")[0] == 200
    missing = "node 2 lost its copy"
    for node in cluster.nodes:
        code, text = probe(node, "/ready")
        assert code == 503 and missing in text
    report = status(first)
    assert not report["healthy"] and not report["can_lose_a_node"]
    assert any(missing in warning for warning in report["warnings"])
    for command in (["verify"], ["status", "--wait", "--timeout", "1s"]):
        done = trefoil(*command, "--url", first.url, check=False)
        assert done.returncode == 1 and missing in done.stdout


def test_status_waits_for_a_node_that_is_down_even_if_that_is_the_one_it_asks(cluster, tmp_path):
    cluster.sql(readings.create())
    readings.copy(cluster, grid(1))
    node, said = cluster.node(3), tmp_path / "said"
    node.kill()
    waiters = [spawn("status", "--wait", "--url", asked.url, output=said) for asked in cluster.nodes[1:]]
    cluster.processes += waiters
    for reason in ("cannot reach a node", "waiting: cannot lose a node"):
        wait_until(lambda: reason in said.read_text(), f"one says {reason}")
    assert [waiter.poll() for waiter in waiters] == [None, None]
    node.start()
    assert [waiter.wait(PATIENCE) for waiter in waiters] == [0, 0]


def test_a_drained_node_that_is_stopped_is_neither_up_nor_missed_and_can_be_removed(up):
    cluster = up(nodes=4)
    first, drained = cluster.node(1), cluster.node(4)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(1))
    trefoil("drain", 4, "--url", first.url)
    drained.kill(signal.SIGTERM)
    text = lambda: trefoil("status", "--url", first.url).stdout
    assert "healthy: 3 nodes up" in wait_until(lambda: "healthy:" in (said := text()) and said, "all is well")

    listed = lambda: [tuple(row) for row in first.sql("SELECT node, state FROM system.nodes WHERE node > 3")]
    assert "still running" in trefoil("remove", 3, "--url", first.url, check=False).stderr
    trefoil("remove", 4, "--url", first.url)
    assert listed() == [] and "drained" not in text()
    cluster.verify()

    drained.start()
    wait_until(lambda: listed() == [(4, "drained")], "it is listed again")
    drained.kill()
    trefoil("remove", 4, "--url", first.url)
    shutil.rmtree(drained.data)
    drained.start()
    wait_until(lambda: any(replica.node == 4 for replica in cluster.replicas()), "a new disk takes its share")

    cluster.settle()
    cluster.node(2).kill()
    assert "has not been drained" in trefoil("remove", 2, "--url", first.url, check=False).stderr


def test_two_nodes_pass_verify_and_are_never_ready(up):
    cluster = up(nodes=2)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(1))
    cluster.verify()
    code, text = probe(cluster.node(1), "/ready")
    assert code == 503 and "no redundancy" in text
    assert probe(cluster.node(1), "/health")[0] == 200
