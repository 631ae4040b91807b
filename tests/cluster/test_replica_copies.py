"""Copies of a replica are throttled, show their progress, and resume after a crash of either end."""

import re

import pytest

from harness import listing, readings, trefoil, wait_until
from harness.readings import grid

#: A segment in each of eight hours, each of which takes over a second to copy at the least rate.
ROWS = [row for hour in range(8) for row in grid(range(3600 * hour, 3600 * hour + 250))]


def start_copies(cluster, shards):
    """Has node 3 lose its manifests, and so copy every partition."""
    cluster.sql(readings.create(shards=shards))
    readings.copy(cluster, ROWS)
    cluster.sql("CHECKPOINT")
    victim = cluster.node(3)
    victim.kill()
    for manifest in listing(victim.data, "replicas/*/manifest"):
        manifest.unlink()
    victim.start()
    return victim


def copying(cluster):
    return [r for r in cluster.replicas() if r.task and r.task.startswith("copying")]


@pytest.mark.parametrize("crashes", ["receiver", "sender"])
def test_a_copy_resumes_without_fetching_whole_files_again(up, crashes):
    cluster = up(copy_rate="16KiB")
    victim = start_copies(cluster, shards=1)

    def a_third_done():
        return [r for r in copying(cluster) if 3 * r.task_bytes_done > r.task_bytes]

    [replica] = wait_until(a_third_done, "the copy is well under way")
    assert replica.task_seconds_left > 0
    status = trefoil("status", "--url", cluster.url).stdout
    assert re.search(rf"{replica.task}: .* of .*, .* left", status), status

    source = cluster.node(int(replica.task.split()[-1]))
    crashed = victim if crashes == "receiver" else source
    crashed.kill()
    crashed.start()
    cluster.settle()

    attempts = re.findall(r"fetching (\d+) of (\d+) bytes .* from node (\d+)", victim.log())
    left, total, node = map(int, attempts[1])
    assert node == source.number and left < total * 0.8
    assert readings.read(victim, layout=replica.layout) == sorted(ROWS)
    assert not list(cluster.folder_of(replica).glob("from-node-*"))


def test_copies_that_run_together_are_spread_over_both_survivors(up):
    cluster = up(copy_rate="16KiB")
    start_copies(cluster, shards=4)
    sources = {"copying from node 1", "copying from node 2"}
    wait_until(lambda: {r.task for r in copying(cluster)} == sources, "both are sending")
