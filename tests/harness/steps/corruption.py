"""Steps of `disks/test_corruption.py` that other tests share."""

from harness import readings, wait_until
from harness.readings import ORDERS
from harness.steps.verify import ROWS, faults


def flip(file, share=0.5):
    content = bytearray(file.read_bytes())
    content[int(len(content) * share)] ^= 1
    file.write_bytes(content)


def file_of(cluster, replica, pattern):
    return max(cluster.folder_of(replica).glob(pattern))


def until_copied(cluster, replica, times=1):
    """Waits without reading the replica or running `verify`, either of which would find damage."""
    copied = f"copied partition {replica.partition} from"
    wait_until(lambda: cluster.node(replica.node).log().count(copied) >= times, "it is replaced")
    cluster.settle()


def assert_repaired(cluster, replica, outcome="corrupt", rows=ROWS):
    assert readings.read(cluster, layout=replica.layout) == sorted(rows)
    assert faults(cluster) == {(replica.partition, replica.node): outcome}, "it is said once"
    assert faults(cluster) == {}
    assert all(s["order"] == ORDERS[replica.layout] for s in cluster.inspect(replica))
