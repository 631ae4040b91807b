"""Steps of `cluster/test_repair.py` that other tests share."""

from collections import Counter

from harness import wait_until
from harness.readings import LAYOUTS


def until_held_by(cluster, nodes):
    """Waits until `nodes` hold three ready replicas of every partition, and nobody else any."""
    numbers = {node.number for node in nodes}

    def is_mended():
        replicas = cluster.replicas()
        whole = set(Counter(r.partition for r in replicas).values()) == {3}
        return whole and all(r.state == "ready" and r.node in numbers for r in replicas)

    wait_until(is_mended, f"nodes {numbers} hold everything")


def assert_sound(cluster, load):
    cluster.settle()
    for layout in LAYOUTS:
        load.check(cluster, layout=layout)
    cluster.verify()
