"""Backups, restores and the trash do their work beside a disk that hangs or fills, and in a cluster that is nearly full."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE, wait_until
from harness.steps import zones
from harness.steps.backup import backup, restore
from harness.steps.zones import MIB, data_of, leave_free

small_disks = zones.small_disks

TABLE = """CREATE TABLE t (time timestamptz, k int, PRIMARY KEY (time, k)) WITH (shards = {});
    INSERT INTO t SELECT '2026-01-01', generate_series(1, 1000)"""


@pytest.mark.parametrize("files, when", [("*/node-3/data/*", {}), ("*/place/data/*", {"times": 1})])
def test_a_backup_goes_round_a_node_whose_disk_or_mount_hangs(unstarted, fsyncs, tmp_path, files, when):
    cluster = unstarted().start(fsyncs.env)
    cluster.sql(TABLE.format(6))
    with fsyncs.hanging(files, **when) as hung:
        assert backup(cluster, tmp_path / "place", timeout=2 * PATIENCE)["rows"] == 1000 and hung()
    restore(cluster, tmp_path / "place", "--table", "t", "--as", "back")
    assert cluster.value("SELECT count(*) FROM back") == 1000


def test_a_restore_tries_a_failed_download_again_while_another_nodes_disk_hangs(unstarted, fsyncs, tmp_path):
    cluster = unstarted().start(fsyncs.env)
    cluster.sql(TABLE.format(1))
    cluster.sql("CHECKPOINT")
    backup(cluster, tmp_path / "backups")
    cluster.sql("DROP TABLE t")
    with ThreadPoolExecutor(1) as thread:
        with (
            fsyncs.hanging("*/node-3/*/from-backup.part/*.segment") as hung,
            fsyncs.failing("*/node-2/*/from-backup", "rename") as failed,
        ):
            restoring = thread.submit(restore, cluster, tmp_path / "backups")
            wait_until(hung, "the third node's download hangs")
            # One download may be under way, so one more failure would show nothing.
            before = len(failed())
            # This is longer than a restore waits before it calls a node stalled.
            wait_until(lambda: len(failed()) > before + 2, "the second node is asked again and again", timeout=13)
        restoring.result()


def test_a_table_is_restored_into_the_schema_that_its_new_name_has(up, tmp_path):
    (cluster := up(1)).sql(TABLE.format(1))
    backup(cluster, place := tmp_path / "place")
    cluster.sql("CREATE SCHEMA scratch")
    for name in ["scratch.t", "public.again"]:
        restore(cluster, place, "--table", "public.t", "--as", name)
        assert cluster.value(f"SELECT count(*) FROM {name}") == 1000


def test_a_backup_that_claims_less_than_nine_tenths_of_the_room_is_restored(up, tmp_path):
    source, target = up(1, max_replicas=100), up(1, max_replicas=100)
    source.sql("CREATE TABLE history (time timestamptz PRIMARY KEY) WITH (time_window = '1 day')")
    source.sql("INSERT INTO history SELECT timestamptz '2026-01-01' + i * interval '1 day' FROM generate_series(1, 50) i")
    source.sql("CREATE TABLE recent (time timestamptz PRIMARY KEY) WITH (retention = '30 days')")
    backup(source, tmp_path / "place")
    restore(target, tmp_path / "place")
    assert target.value("SELECT count(*) FROM history") == 50


@pytest.mark.usefixtures("small_disks")
def test_another_programs_file_does_not_have_a_small_table_purged(up):
    node = (cluster := up(1)).add_node()
    cluster.node(1).kill(signal.SIGTERM)
    cluster.node(1).configure(keep_free="0")
    cluster.node(1).start()
    cluster.settle()
    cluster.sql(TABLE.format(1))
    cluster.settle()
    assert any((data_of(node) / "replicas").iterdir())
    cluster.sql("DROP TABLE t")
    leave_free(node, 100 * MIB)
    # A node looks at its disk every second.
    time.sleep(4)
    cluster.sql("RESTORE TABLE t")
    assert cluster.value("SELECT count(*) FROM t") == 1000


@pytest.mark.usefixtures("small_disks")
def test_a_large_trash_gives_way_to_the_nodes_own_rows_but_to_no_other_programs_file(up):
    node = (cluster := up(1)).add_node("--wal-size=16MiB", "--buffer=1MiB")
    cluster.node(1).kill(signal.SIGTERM)
    cluster.node(1).configure(keep_free="0")
    cluster.node(1).start()
    cluster.settle()

    def fill(table):
        noise = ", ".join(f"random() AS v{n}" for n in range(20))
        cluster.sql(f"CREATE TABLE {table} AS SELECT {noise} FROM generate_series(1, 80000)")

    def stored():
        return sum(it.stat().st_size for it in (data_of(node) / "replicas").glob("*/*"))

    fill("t")
    wait_until(lambda: stored() > 10 * MIB, "the small disk has the table")
    cluster.sql("DROP TABLE t")
    leave_free(node, 120 * MIB)
    # A node looks at its disk every second.
    time.sleep(4)
    cluster.sql("RESTORE TABLE t")
    assert cluster.value("SELECT count(*) FROM t") == 80000

    # So it is too if the file is that of another node on the same disk.
    cluster.sql("DROP TABLE t")
    for table in "u", "v":
        fill(table)
    wait_until(lambda: not cluster.sql("TABLE system.trash"), "the trash is purged")
