"""A file of another format version stops its node and is left alone. A damaged header is only damage."""

import shutil
import zlib

import pytest

from harness import eventually, listing, readings, trefoil, wait_until
from harness.readings import grid
from harness.steps.corruption import assert_repaired, file_of, until_copied
from harness.steps.verify import ROWS, load

NEXT_VERSION = 23


def set_version(file, at, version=NEXT_VERSION):
    content = bytearray(file.read_bytes())
    content[at] = version
    file.write_bytes(content)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def assert_refuses_to_start(node, file, version=NEXT_VERSION):
    before = contents(node.data)
    done = trefoil("node", "--config", node.dir / "config.toml", check=False, timeout=20)
    assert done.returncode == 1
    assert f"{file.name} has format version {version}" in done.stderr
    assert contents(node.data) == before


def test_a_file_of_another_version_stops_the_node_before_it_changes_anything(cluster):
    cluster.sql(readings.create(shards=1))
    rows = grid(10)
    readings.copy(cluster, rows)
    node = cluster.node(2)
    cluster.sql("CHECKPOINT")
    node.kill()
    # A rollup has a segment's format, and it takes far more rows to bring one about.
    segment = max(listing(node.data, "replicas/*/*.segment"))
    shutil.copy(segment, segment.with_name("99999999.rollup"))

    versions_at = {"identity": 11, "disk": 11, "catalog": 11, "log/*.raftlog": 60, "log/format": 7}
    versions_at |= {f"replicas/*/{name}": 7 for name in ["manifest", "*.segment", "*.series", "*.rollup"]}
    for pattern, at in versions_at.items():
        file = max(node.data.glob(pattern))
        original = file.read_bytes()
        set_version(file, at, NEXT_VERSION + 4)
        assert_refuses_to_start(node, file, NEXT_VERSION + 4)
        file.write_bytes(original)

    # The first version of the small files was one bit away, but its checksum says that it is whole.
    identity = node.data / "identity"
    original = identity.read_bytes()
    content = b"trefoil\x01" + original[12:]
    identity.write_bytes(zlib.crc32(content).to_bytes(4, "little") + content)
    assert_refuses_to_start(node, identity, 1)
    identity.write_bytes(original)

    node.start()
    assert eventually(lambda: readings.read(node)) == sorted(rows)
    cluster.verify()
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_a_log_file_that_a_power_cut_left_empty_is_not_taken_for_another_version(cluster):
    cluster.sql(readings.create(shards=1))
    rows = grid(10)
    node = cluster.node(2)
    node.kill()
    # raft-engine makes this file at the first start, and does not sync its header.
    (node.data / "log/0000000000000001.rewrite").write_bytes(b"")
    node.start()
    readings.copy(cluster, rows)
    cluster.verify()

    # The start before this one gave the file a header.
    node.kill()
    node.start()
    assert eventually(lambda: readings.read(node)) == sorted(rows)
    cluster.verify()
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_a_running_node_that_comes_upon_such_a_file_stops_and_does_not_replace_it(up):
    cluster = up(scrub_interval="200ms")
    replica = load(cluster, ROWS)
    node, segment = cluster.node(replica.node), file_of(cluster, replica, "*.segment")
    with node.paused():
        set_version(segment, 7)
        before = contents(segment.parent)
    wait_until(lambda: not node.is_running(), "the node has stopped")
    assert f"{segment.name} has format version {NEXT_VERSION}" in node.log()
    assert contents(segment.parent) == before


@pytest.mark.parametrize("pattern", ["manifest", "*.segment"])
def test_a_flipped_bit_in_the_version_is_repaired_like_any_other(cluster, pattern):
    replica = load(cluster, ROWS)
    node = cluster.node(replica.node)
    node.kill()
    file = file_of(cluster, replica, pattern)
    set_version(file, 7, file.read_bytes()[7] ^ 2)
    node.start()
    until_copied(cluster, replica)
    assert_repaired(cluster, replica)
