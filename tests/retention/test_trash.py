"""Dropped tables and expired windows wait in the trash, and come back from it whole."""

from datetime import timedelta

import psycopg
import pytest

from harness import eventually, wait_until

LAYOUTS = ["by_time", "by_tag"]


@pytest.fixture
def cluster(up):
    """However full the disk of the machine is, these nodes keep their trash."""
    return up(keep_free="0")


def create(cluster, options=""):
    cluster.sql(f"""
        CREATE TABLE t (time timestamptz, tag integer, PRIMARY KEY (time, tag))
        WITH (layouts = 'by_time (time), by_tag (tag)', shards = 2 {options})""")


def fill(cluster, table="t", age="0 days"):
    insert = f"INSERT INTO {table} SELECT %s::timestamptz, n FROM generate_series(1, 40) AS s(n)"
    time = eventually(lambda: cluster.value(f"SELECT now() - interval '{age}'"))
    eventually(lambda: cluster.sql(insert, [time]))


def count(cluster, table="t", **settings):
    """As every layout says at one snapshot, since a window may expire at any moment."""
    settings.setdefault("snapshot", eventually(lambda: stamp(cluster)))
    query = f"SELECT count(*) FROM {table}"
    [rows] = {eventually(lambda: cluster.value(query, layout=it, **settings)) for it in LAYOUTS}
    return rows


def stamp(cluster):
    return cluster.value("SELECT trefoil_snapshot()")


def folders(cluster):
    return [cluster.folder_of(replica) for replica in cluster.replicas("t")]


def test_a_dropped_table_is_restored_and_every_snapshot_keeps_its_answer(cluster):
    create(cluster, ", trash_retention = '3 days'")
    # Shortly before midnight, a table with current rows has tomorrow's partitions too.
    fill(cluster, age="2 days")
    before = stamp(cluster)
    cluster.sql("DROP TABLE t")
    dropped = stamp(cluster)
    [item] = cluster.sql("SELECT * FROM system.trash")
    assert (item.table_name, item.kind, item.partitions, item.rows) == ("t", "table", 2, 40)
    assert item.kept_until - item.trashed == timedelta(days=3)

    create(cluster)
    with pytest.raises(psycopg.errors.DuplicateTable):
        cluster.sql("RESTORE TABLE t")
    cluster.sql("RESTORE TABLE t AS old")
    fill(cluster, "old")
    assert (count(cluster, "old"), count(cluster), count(cluster, snapshot=before)) == (80, 0, 40)
    for table, at in [("t", dropped), ("old", dropped), ("old", before)]:
        with pytest.raises(psycopg.errors.UndefinedTable):
            count(cluster, table, snapshot=at)
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.sql("RESTORE TABLE t AS again")
    assert cluster.sql("SELECT * FROM system.trash") == []


def test_expired_windows_come_back_by_command_or_with_a_longer_retention(cluster):
    create(cluster, ", retention = '30 days'")
    for age in ["0 days", "10 days", "20 days"]:
        fill(cluster, age=age)
    cluster.sql("ALTER TABLE t SET (retention = '5 days')")
    wait_until(lambda: count(cluster) == 40, "two windows expire")
    expired = stamp(cluster)
    assert cluster.sql("SELECT kind, rows FROM system.trash") == [("window", 40)] * 2

    cluster.sql("ALTER TABLE t SET (retention = '15 days')")
    assert count(cluster) == 80
    cluster.sql("RESTORE WINDOWS OF t")
    restored = stamp(cluster)
    wait_until(lambda: stamp(cluster) > restored + 1_000_000, "expiry has had its turn")
    assert (count(cluster), count(cluster, snapshot=expired)) == (120, 40)
    cluster.verify()


def test_the_trash_is_moved_off_a_drained_node(up):
    cluster = up(4, keep_free="0")
    create(cluster)
    fill(cluster)
    node = cluster.node(cluster.replicas("t")[0].node)
    cluster.sql("DROP TABLE t")
    cluster.sql(f"DRAIN NODE {node.number}")
    state = f"SELECT state FROM system.nodes WHERE node = {node.number}"
    wait_until(lambda: cluster.value(state) == "drained", "it holds nothing")
    node.kill()
    eventually(lambda: cluster.sql("RESTORE TABLE t"))
    assert count(cluster) == 40
    assert node.number not in [replica.node for replica in cluster.replicas("t")]


def test_the_trash_is_among_the_replicas_only_while_it_lacks_one(cluster):
    def listed():
        rows = eventually(lambda: cluster.node(1).sql("SELECT * FROM system.replicas"))
        return {(row.table_name, row.node, row.state) for row in rows}

    create(cluster)
    fill(cluster)
    cluster.sql("DROP TABLE t")
    wait_until(lambda: not listed(), "nothing is listed")
    cluster.node(3).kill()
    states = enumerate(["ready", "ready", "unreachable"], 1)
    expected = {("t (trash)", node, state) for node, state in states}
    wait_until(lambda: listed() == expected, "the trash is listed")
    cluster.node(3).start()
    wait_until(lambda: not listed(), "the trash is whole")


def test_a_purge_deletes_the_files_and_refuses_the_snapshots_that_had_them(cluster):
    create(cluster, ", retention = '30 days'")
    fill(cluster, age="20 days")
    doomed, before = folders(cluster), stamp(cluster)
    fill(cluster)
    cluster.sql("ALTER TABLE t SET (retention = '5 days')")
    wait_until(lambda: count(cluster) == 40, "the window expires")
    cluster.sql("PURGE TRASH OF t")
    wait_until(lambda: not any(folder.exists() for folder in doomed), "its files are deleted")
    with pytest.raises(psycopg.Error, match="have been purged") as refusal:
        count(cluster, snapshot=before)
    assert refusal.value.sqlstate == "72000"

    cluster.sql("ALTER TABLE t RESET (retention)")
    fill(cluster, age="20 days")
    assert count(cluster) == 80


def test_the_trash_is_given_up_when_a_disk_needs_the_room(up):
    cluster = up(keep_free="1000000GiB")
    create(cluster)
    fill(cluster)
    cluster.settle()
    doomed = folders(cluster)
    assert all(folder.exists() for folder in doomed)
    cluster.sql("DROP TABLE t")
    wait_until(lambda: not any(folder.exists() for folder in doomed), "its files are deleted")
    assert cluster.sql("SELECT * FROM system.trash") == []
    assert any("purging the dropped table" in node.log() for node in cluster.nodes)
