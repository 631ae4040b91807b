"""Steps of `cluster/test_overdue_nodes.py` that other tests share."""

import subprocess
from pathlib import Path

import pytest

from harness import eventually, readings, trefoil, wait_until
from harness.command import BINARY, environment
from harness.readings import grid

SHARDS = 6


def lose_the_third_node(up, is_sealed=False, grace="2s"):
    """Returns once no group counts on it, and the other two have saved that."""
    cluster = up(grace=grace, seal_after="1s" if is_sealed else "1h")
    cluster.sql(readings.create(shards=SHARDS))
    readings.copy(cluster, grid(5))
    trefoil("status", "--wait", "--url", cluster.url)
    if is_sealed:
        wait_until(lambda: all(it.sealed for it in cluster.replicas()), "all are sealed")
    cluster.node(3).kill()
    wait_until(
        lambda: all(it.voter == (it.node != 3) for it in cluster.replicas())
        and any("group=0 step=Demote" in node.log() for node in cluster.nodes),
        "it has no vote",
    )
    # Each takes an fsync on both nodes, which saves all that they know.
    for table in ("one", "two"):
        eventually(lambda name=table: cluster.sql(readings.create(name)))
    return cluster


def give_node_3_a_small_disk(cluster, env=None):
    small = cluster.node(3)
    small.kill()
    mount = 'mount -t tmpfs -o size=200m,mode=700 tmpfs "$0" && exec "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, small.data, BINARY, "node"]
    cluster.processes.append(subprocess.Popen([*command, "--config", small.dir / "config.toml"], env=environment(env)))
    wait_until(lambda: cluster.value("SELECT max(incarnation) FROM system.nodes"), "it has joined on a small disk")
    trefoil("status", "--wait", "--url", cluster.url)
    return small


def fill_disk(small):
    filler = Path(f"/proc/{small.pid}/root{small.data}/filler")
    with pytest.raises(OSError, match="No space"):
        filler.write_bytes(bytes(200 << 20))
    return filler
