"""Steps of `cluster/test_faults.py` that other tests share."""

from harness.readings import LAYOUTS


def assert_whole(cluster, load):
    cluster.settle()
    for node, layout in zip(cluster.nodes, LAYOUTS):
        load.check(node, layout=layout)
    cluster.verify()
