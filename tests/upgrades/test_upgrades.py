"""A cluster of an earlier release is upgraded by a full stop, and a node that would mix the two is stopped."""

import shutil
import signal
from pathlib import Path

import pytest

from harness import Load, eventually, readings, releases, trefoil, wait_until
from harness.releases import FORMAT, assert_catalogs_agree, of_format_15, of_format_17
from harness.steps.repair import assert_sound
from old_data import late, objects

either_release = pytest.mark.parametrize("release", [of_format_17, of_format_15])


def contents(folder: Path):
    return {file: file.is_file() and file.read_bytes() for file in folder.rglob("*")}


def start_in_vain(node):
    done = trefoil("node", "--config", node.dir / "config.toml", check=False, timeout=60)
    assert done.returncode == 1
    return done.stderr


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
@either_release
def test_a_full_stop_under_load_loses_no_row_and_no_object(up, release, how):
    with release():
        cluster = up(keep_free="0")
    objects.create(cluster.nodes, "before")
    cluster.sql(readings.create(shards=2))
    with Load(cluster.nodes) as load:
        load.advance()
        releases.upgrade(cluster, how=how)
        assert cluster.sql("SELECT DISTINCT format, incarnation FROM system.nodes") == [(FORMAT, 0)]
        load.advance()
    assert "UPGRADE" not in trefoil("status", "--url", cluster.url).stdout
    cluster.sql("FINISH UPGRADE")
    objects.assert_whole(cluster, "before")
    objects.assert_can_change(cluster, "before")
    assert_catalogs_agree(cluster)
    assert_sound(cluster, load)


def test_a_log_that_reaches_through_the_upgrade_to_format_17_is_replayed(up):
    with of_format_15():
        cluster = up(keep_free="0")
    objects.create(cluster.nodes, "first")
    releases.upgrade(cluster, of_format_17)
    cluster.sql("FINISH UPGRADE")
    late.create_since_17(cluster)
    releases.upgrade(cluster, how=signal.SIGKILL)
    # A new node gets the catalog that the others have worked out.
    for node in [*cluster.nodes, cluster.add_node()]:
        objects.assert_whole(node, "first")
    late.assert_has_since_17(cluster)
    assert_catalogs_agree(cluster)


@pytest.mark.parametrize("secure", [False, True], ids=["plain", "tls"])
@either_release
def test_a_new_node_among_older_peers_exits_with_the_steps_and_can_be_put_back(up, release, secure):
    with release():
        cluster = up(**{"secure": True} if secure else {})
    cluster.sql(readings.create(shards=2))
    readings.copy(cluster, rows := readings.grid(10))
    node = cluster.node(2)
    node.kill()
    before = contents(node.data)
    assert "take a backup, stop every node" in start_in_vain(node)
    assert contents(node.data) == before
    with release():
        node.start()
        trefoil("status", "--wait", "--url", node.url)
    assert eventually(lambda: readings.read(node)) == sorted(rows)
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0


def test_an_empty_node_among_older_peers_exits_and_stays_empty(up):
    with of_format_17():
        cluster = up()
    node = cluster.node(3)
    node.kill()
    shutil.rmtree(node.data)
    assert "take a backup, stop every node" in start_in_vain(node)
    assert not contents(node.data)


@either_release
def test_an_old_node_is_refused_among_new_peers_and_catches_up_once_it_is_upgraded(up, release):
    with release():
        cluster = up()
    first, _, missed = cluster.nodes
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
    cluster.kill(cluster.nodes)
    for node in cluster.nodes[:2]:
        node.start()
    eventually(lambda: first.sql("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING"))

    with release():
        missed.start()
    wait_until(lambda: "needs a newer release" in first.log(), "its peers say why they turn it away")
    with pytest.raises(Exception, match="catalog|leader|majority"):
        missed.sql("TABLE t")
    missed.kill()
    missed.start()
    trefoil("status", "--wait", "--url", first.url)
    assert missed.sql("TABLE t ORDER BY k") == [(1,), (2,)]

    # Nor does the old release open a folder that the new one has had.
    missed.kill()
    before = contents(missed.data)
    with release():
        assert f"format version {FORMAT}" in start_in_vain(missed)
    assert contents(missed.data) == before


def test_a_view_reads_its_dates_in_their_order_through_every_node(up):
    with of_format_15():
        cluster = up()
    releases.upgrade(cluster)
    cluster.sql("SET datestyle = 'ISO, DMY'; CREATE VIEW v AS SELECT date '02/03/2026'::text AS day")
    assert [node.value("TABLE v") for node in cluster.nodes] == ["2026-03-02"] * 3


def test_a_new_cluster_has_its_own_releases_format(cluster):
    assert cluster.sql("SELECT DISTINCT format, newest_format FROM system.nodes") == [(FORMAT, FORMAT)]
