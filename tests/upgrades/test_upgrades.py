"""A cluster of the previous release is upgraded one node at a time under load, and can go back until that is finished."""

import contextlib
import errno
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Load, eventually, listing, readings, releases, trefoil, wait_until
from harness.command import spawn
from harness.fsync import Fsyncs
from harness.releases import FORMAT, PREVIOUS_FORMAT, current, previous, restart
from harness.steps.founding import configure
from harness.steps.repair import assert_sound
from old_data import objects


@pytest.fixture
def cluster(up):
    """Three nodes of the previous release, which keep their trash also on a host whose disk is nearly full."""
    with previous():
        return up(keep_free="0")


def assert_catalogs_agree(cluster):
    """Each node works out its catalog by itself. The file has a checksum and a header before it."""
    files = [node.data / "catalog" for node in cluster.nodes]
    wait_until(lambda: len({file.read_bytes()[12:] for file in files}) == 1, "all have saved the same catalog")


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
    assert old == PREVIOUS_FORMAT
    with Load([first, second, third]) as load:
        load.advance()
        restart(second, current)
        restart(third, current)
        assert "FINISH UPGRADE" in trefoil("status", "--url", first.url).stdout
        for node in [first, second]:
            with pytest.raises(psycopg.Error, match="node 1 is not ready"):
                node.sql("FINISH UPGRADE")

        # The old release reads what the new one has written meanwhile.
        load.advance()
        assert segment_versions(cluster) == {old}
        restart(third, previous)
        restart(third, current)
        restart(first, current)

        first.sql("FINISH UPGRADE")
        releases.until_current_format(cluster)
        load.advance()
        assert FORMAT in segment_versions(cluster)
        assert "UPGRADE" not in trefoil("status", "--url", first.url).stdout

        # It now has files of both formats. The old release refuses them, and the new one reads them.
        third.kill()
        with previous():
            refusal = trefoil("node", "--config", third.dir / "config.toml", check=False)
        assert refusal.returncode == 1 and f"format version {FORMAT}" in refusal.stderr
        assert {(third.data / name).read_bytes()[11] for name in ["identity", "format"]} == {old, FORMAT}
        third.start()
        load.advance()
    assert_sound(cluster, load)
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0

    # Nor can the old release come in on an empty disk.
    third.kill()
    shutil.rmtree(third.data)
    with previous():
        third.start()
    wait_until(lambda: "this node needs a newer release" in third.log(), "it says why it waits")
    third.kill()
    third.start()
    trefoil("status", "--wait", "--url", first.url)
    assert_sound(cluster, load)


@pytest.mark.parametrize("leading", [previous, current], ids=["previous", "current"])
def test_both_releases_make_the_same_of_every_kind_of_change(cluster, leading):
    first, second, third = cluster.nodes
    objects.create(cluster.nodes, "before")
    new = [third] if leading is previous else [second, third]
    for node in new:
        restart(node, current)

    def lead():
        """A paused leader is replaced by either of the others."""
        leader = cluster.catalog_leader()
        if (leader in new) == (leading is current):
            return True
        asked = "SELECT 1 FROM system.nodes WHERE catalog_leader AND node <> %s"
        with leader.paused():
            wait_until(lambda: second.sql(asked, [leader.number]), "another leads")
        trefoil("status", "--wait", "--url", leader.url)

    # Each statement goes once through either release.
    for schema, nodes in {"odd": [first, third], "even": [third, first]}.items():
        wait_until(lead, "the wanted release leads")
        objects.create(nodes, schema)
        assert_catalogs_agree(cluster)
        for node in nodes:
            objects.assert_whole(node, schema)
    objects.assert_can_change(third, "odd")
    objects.assert_trash_comes_back(third, "odd")
    assert_catalogs_agree(cluster)
    cluster.settle()
    cluster.verify()

    # The previous release replays what the new one has logged.
    restart(third, previous)
    objects.assert_whole(third, "even")
    assert_catalogs_agree(cluster)

    for node in cluster.nodes:
        restart(node, current)
    releases.finish_upgrade(cluster)
    # One node now replays the changes from before the upgrade, having heard of it.
    restart(second, current)
    for schema in ["before", "even"]:
        objects.assert_whole(second, schema)
        objects.assert_can_change(first, schema)
        objects.assert_trash_comes_back(third, schema)
    assert_catalogs_agree(cluster)
    cluster.settle()
    cluster.verify()


def test_a_new_cluster_has_its_own_releases_format(unstarted):
    cluster = unstarted(nodes=3).start()
    releases.until_current_format(cluster)


@pytest.mark.skipif(sys.platform != "linux", reason="needs LD_PRELOAD")
def test_a_new_cluster_has_that_format_although_nodes_join_while_its_founder_prepares(unstarted, tmp_path):
    fsyncs, cluster = Fsyncs(tmp_path), unstarted(nodes=3)
    with ThreadPoolExecutor() as pool, fsyncs.hanging(cluster.node(1).data / "format.new"):
        started = pool.submit(cluster.start, fsyncs.env)
        wait_until(lambda: all("joined as" in node.log() for node in cluster.nodes[1:]), "the others have joined")
    started.result()
    releases.until_current_format(cluster)


@pytest.mark.skipif(sys.platform != "linux", reason="needs LD_PRELOAD")
@pytest.mark.parametrize("fault", ["killed", "full"])
def test_a_new_cluster_has_that_format_although_its_founder_cannot_save_it(unstarted, tmp_path, fault):
    fsyncs, cluster = Fsyncs(tmp_path), unstarted(nodes=1)
    [node] = cluster.nodes
    configure(node, [])
    node.init()
    file = node.data / "format.new"
    with fsyncs.hanging(file) if fault == "killed" else fsyncs.failing(file, error=errno.ENOSPC) as hits:
        process = spawn("node", "--config", node.dir / "config.toml", output=node.dir / "log", env=fsyncs.env)
        cluster.processes.append(process)
        wait_until(hits, "it tries to save the format")
        if fault == "killed":
            process.kill()
            process.wait()
        else:
            wait_until(lambda: "No space left" in node.log(), "it has given up")
    if fault == "killed":
        node.start()
    eventually(lambda: node.sql("CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY, v int)"))
    eventually(lambda: node.sql("INSERT INTO t VALUES (1, 10) ON CONFLICT DO NOTHING"))

    # Only this format keeps a value that is written while its column is being replaced.
    with node.connect() as admin:
        admin.execute("BEGIN; ALTER TABLE t ADD w bigint; UPDATE t SET w = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v")
        with contextlib.suppress(psycopg.OperationalError):
            node.sql("INSERT INTO t (k, v) VALUES (2, 20)")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            admin.execute("COMMIT")
    assert node.value("SELECT count(*) FROM t WHERE v IS NULL") == 0
    releases.until_current_format(cluster)


def test_a_reload_by_a_staging_table_loses_no_row_before_the_upgrade_is_finished(cluster):
    node = cluster.node(1)
    node.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v int); CREATE TABLE staged (time timestamptz, v int)")
    node.sql("INSERT INTO t VALUES ('2026-03-01Z', 0); INSERT INTO staged VALUES ('2026-03-01Z', 7)")
    restart(node, current)
    for level in "REPEATABLE READ", "SERIALIZABLE":
        with node.connect() as connection:
            connection.execute(f"BEGIN ISOLATION LEVEL {level}; DELETE FROM t WHERE time IN (SELECT time FROM staged)")
            connection.execute("INSERT INTO t TABLE staged; COMMIT")
        assert node.sql("SELECT v FROM t") == [(7,)]


def test_repeatable_read_asks_the_previous_release_nothing_new_after_do_nothing(cluster):
    node = cluster.node(1)
    node.sql("CREATE TABLE t (time timestamptz DEFAULT '2026-03-01Z', k int, v int, PRIMARY KEY (time, k)) WITH (shards = 6)")
    restart(node, current)
    insert = "INSERT INTO t (k) SELECT generate_series(1, {}) ON CONFLICT DO NOTHING".format
    eventually(lambda: node.sql(insert(30)))
    with node.connect() as connection:
        connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; {insert(60)}")
        connection.execute("INSERT INTO t (k, v) VALUES (61, 7); COMMIT")
    assert node.value("SELECT count(*) FROM t") == 61
