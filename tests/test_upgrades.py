"""A cluster is upgraded one node at a time under load, and can go back until the upgrade is finished.

Until there are two releases, the next one is this program with a format that differs on purpose."""

import shutil
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Load, listing, readings, trefoil, wait_until
from harness.fsync import Fsyncs
from test_repair import assert_sound

NEXT_RELEASE = {"TREFOIL_REHEARSE_NEXT_RELEASE": "true"}
NEXT_FORMAT = 255


def restart(cluster, node, release):
    other = next(it for it in cluster.nodes if it is not node)
    trefoil("status", "--wait", "--url", other.url)
    node.kill(signal.SIGTERM)
    node.start(env=release)
    trefoil("status", "--wait", "--url", other.url)


def segment_versions(cluster):
    cluster.sql("CHECKPOINT")
    versions = set()
    for file in listing(cluster.dir, "node-*/data/replicas/*/*.segment"):
        try:
            versions |= set(file.read_bytes()[7:8])
        except FileNotFoundError:
            pass  # It has been merged away.
    return versions


def test_a_rolling_upgrade_can_be_undone_until_it_is_finished(cluster):
    first, second, third = cluster.nodes
    cluster.sql(readings.create(shards=2))
    old = cluster.value("SELECT max(format) FROM system.nodes")
    with Load([first, second, third]) as load:
        load.advance()
        restart(cluster, second, NEXT_RELEASE)
        restart(cluster, third, NEXT_RELEASE)
        assert "FINISH UPGRADE" in trefoil("status", "--url", first.url).stdout
        for node in [first, second]:
            with pytest.raises(psycopg.Error, match="node 1 is not ready"):
                node.sql("FINISH UPGRADE")

        # The old release reads what the new one has written meanwhile.
        load.advance()
        assert segment_versions(cluster) == {old}
        restart(cluster, third, None)
        restart(cluster, third, NEXT_RELEASE)
        restart(cluster, first, NEXT_RELEASE)

        first.sql("FINISH UPGRADE")
        wait_until(lambda: cluster.value("SELECT min(format) FROM system.nodes") == NEXT_FORMAT, "all write it")
        load.advance()
        assert NEXT_FORMAT in segment_versions(cluster)
        assert "UPGRADE" not in trefoil("status", "--url", first.url).stdout

        # It now has files of both formats. The old release refuses them, and the new one reads them.
        third.kill()
        refusal = trefoil("node", "--config", third.dir / "config.toml", check=False)
        assert refusal.returncode == 1 and f"format version {NEXT_FORMAT}" in refusal.stderr
        assert {(third.data / name).read_bytes()[11] for name in ["identity", "format"]} == {old, NEXT_FORMAT}
        third.start(env=NEXT_RELEASE)
        load.advance()
    assert_sound(cluster, load)
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0

    # Nor can the old release come in on an empty disk.
    third.kill()
    shutil.rmtree(third.data)
    third.start()
    wait_until(lambda: "this node needs a newer release" in third.log(), "it says why it waits")
    third.kill()
    third.start(env=NEXT_RELEASE)
    trefoil("status", "--wait", "--url", first.url)
    assert_sound(cluster, load)


def test_a_new_cluster_has_its_own_releases_format(unstarted):
    cluster = unstarted(nodes=3).start(env=NEXT_RELEASE)
    wait_until(lambda: cluster.value("SELECT min(format) FROM system.nodes") == NEXT_FORMAT, "all write it")


@pytest.mark.skipif(sys.platform != "linux", reason="needs LD_PRELOAD")
def test_a_new_cluster_has_that_format_although_nodes_join_while_its_founder_prepares(unstarted, tmp_path):
    fsyncs, cluster = Fsyncs(tmp_path), unstarted(nodes=3)
    with ThreadPoolExecutor() as pool, fsyncs.hanging(cluster.node(1).data / "format.new"):
        started = pool.submit(cluster.start, fsyncs.env | NEXT_RELEASE)
        wait_until(lambda: all("joined as" in node.log() for node in cluster.nodes[1:]), "the others have joined")
    started.result()
    wait_until(lambda: cluster.value("SELECT min(format) FROM system.nodes") == NEXT_FORMAT, "all write it")
