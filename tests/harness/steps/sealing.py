"""Steps of `cluster/test_sealing.py` that other tests share."""

import time

from harness import readings, wait_until
from harness.readings import grid

#: Longer than any group stays awake with a leader and nothing to do. No query can show sleep.
DOZING_OFF = 3


def until_sealed(cluster):
    def is_sealed():
        return all(r.sealed and r.flushed_index == r.applied_index for r in cluster.replicas())

    wait_until(is_sealed, "every partition is sealed and flushed")


def sealed_cluster(up, nodes=3, shards=4, **options):
    cluster = up(nodes, seal_after="1s", **options)
    cluster.sql(readings.create(shards=shards))
    readings.copy(cluster, grid(5))
    cluster.settle()
    until_sealed(cluster)
    time.sleep(DOZING_OFF)
    return cluster
