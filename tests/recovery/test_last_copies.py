"""No recovery, drain or returning machine leaves a saved row with too few copies, or deletes the last."""

import contextlib
import errno
import re
import shutil
import signal
import threading

import psycopg
import pytest

from harness import eventually, listing, readings, trefoil, wait_until
from harness.cluster import Node
from harness.readings import grid
from harness.steps.last_copies import damage_disk_id, damage_log, recover, until_catalog_is_saved
from harness.steps.old_disks import back_up, wipe, write_in_turn
from harness.steps.recovery import day, until_whole, write
from harness.steps.recovery_losses import damage_manifest, problems, start_with_one_partition
from harness.steps.set_aside import write_until_the_logs_have_dropped_it


def until_serving(node):
    eventually(lambda: node.value("SELECT trefoil_snapshot()"))


def unused_node(cluster):
    return Node(cluster, len(cluster.nodes) + 1)


def test_a_recovery_does_not_pass_over_a_survivor_that_cannot_open_its_replica(unstarted, fsyncs):
    cluster, rows, holders = start_with_one_partition(lambda nodes: unstarted(nodes).start(fsyncs.env), 5)
    behind, survivor, lost = holders
    other = next(node for node in cluster.nodes if node not in holders)
    behind.kill()
    eventually(lambda: other.sql("UPDATE readings SET value = -1"))
    cluster.kill([survivor, lost])
    behind.start()
    with fsyncs.failing(f"{survivor.data}/replicas/*", "open list", errno.ENFILE):
        survivor.start(env=fsyncs.env)
        wait_until(lambda: "cannot start the replica" in survivor.log(), "it has tried")
        until_serving(survivor), until_serving(behind)
        assert recover(other, [lost]).returncode != 0
    wait_until(lambda: recover(other, [lost]).returncode == 0, "the recovery is made")
    assert eventually(lambda: other.value("SELECT count(*) FROM readings WHERE value = -1")) == len(rows)


def test_a_named_node_that_returns_during_a_recovery_leaves_no_partition_stuck(up):
    cluster, rows, (survivor, returning, lost) = start_with_one_partition(up, 5)
    cluster.settle()
    cluster.kill([returning, lost])
    until_serving(survivor)
    # The survey takes three seconds. At whatever moment the node returns, the partition must go on.
    start = threading.Timer(0.5, returning.start)
    start.start()
    recover(survivor, [returning, lost])
    start.join()
    rows = rows + write(survivor, grid(range(1000, 1001)))
    assert eventually(lambda: readings.read(survivor)) == sorted(rows)


def test_a_retired_disk_stays_until_it_is_rebuilt_although_its_node_has_another_number(up):
    cluster, _, (_, damaged, lost) = start_with_one_partition(up, 5)
    cluster.settle()
    cluster.sql("CHECKPOINT")
    wait_until(lambda: listing(damaged.data, "replicas/*/*.segment"), "it has flushed")
    cluster.kill([damaged, lost])
    damage_log(damaged)
    damaged.port = unused_node(cluster).port
    damaged.configure(id=None, base_port=damaged.port)
    damaged.start()
    for table in "first_sign", "second_sign":
        until_catalog_is_saved(damaged, table)
    assert damaged.value("SELECT max(node) FROM system.nodes") == 6
    assert listing(damaged.data, "former-*/replicas/*/*.segment")


def test_a_disk_that_was_named_is_kept_although_no_partition_was_forced(up):
    cluster, _, (named, other, _) = start_with_one_partition(up, 4)
    named.kill()
    wait_until(lambda: recover(other, [named]).returncode == 0, "the recovery is made")
    named.start()
    wait_until(lambda: eventually(lambda: problems(other, "kept_disk")), "the disk is named")
    assert listing(named.data, "former-*/log")


def test_a_recovery_keeps_a_spare_that_is_the_last_copy(up):
    cluster, _, holders = start_with_one_partition(up, 4)
    [survivor] = [node for node in cluster.nodes if node not in holders]
    cluster.settle()
    cluster.sql("CHECKPOINT")
    wait_until(lambda: listing(holders[0].data, "replicas/*/manifest"), "it has flushed")
    until_catalog_is_saved(survivor, "a_sign")
    cluster.kill(cluster.nodes)
    # A spare is a replica's folder that has no log.
    shutil.copytree(holders[0].data / "replicas", survivor.data / "replicas", dirs_exist_ok=True)
    survivor.start()
    wait_until(lambda: recover(survivor, holders).returncode == 0, "the recovery is made")
    assert listing(survivor.data, "set-aside/*/*.segment")


def test_a_drain_does_not_count_on_a_node_that_was_written_off(up):
    cluster, _, _ = start_with_one_partition(up, 4)
    cluster.node(4).kill()
    wait_until(lambda: recover(cluster, [cluster.node(4)]).returncode == 0, "the recovery is made")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="2 nodes would hold 3 replicas"):
        eventually(lambda: cluster.sql("DRAIN NODE 2"))
    eventually(lambda: cluster.sql("DRAIN NODE 4"))


def test_a_new_window_has_three_replicas_if_a_node_is_lost_after_a_drain(up):
    cluster, _, _ = start_with_one_partition(up, 4)
    trefoil("drain", 3, "--url", cluster.url)
    cluster.node(4).kill()
    wait_until(lambda: recover(cluster, [cluster.node(4)]).returncode == 0, "the recovery is made")
    until_serving(cluster.node(3))
    write(cluster, day(1))

    def holders_of_the_newest():
        replicas = cluster.replicas()
        return {it.node for it in replicas if it.partition == max(it.partition for it in replicas)}

    wait_until(lambda: holders_of_the_newest() == {1, 2, 3}, "the drained node makes up three")


def test_a_copy_of_a_disk_does_not_take_the_address_of_its_running_node(up):
    cluster, rows, _ = start_with_one_partition(up, 3)
    running, copy = cluster.node(3), unused_node(cluster)
    running.kill(signal.SIGTERM)
    shutil.copytree(running.data, copy.data)
    running.start()
    until_whole(cluster)
    rows = rows + write(cluster, day(1))
    copy.start(
        *("--config", running.dir / "config.toml", "--base-port", copy.port, "--data-dir", copy.data),
        *("--pid-file", copy.dir / "pid", "--log-file", copy.dir / "log"),
    )
    wait_until(lambda: "node 3 is already at" in copy.log() + running.log(), "one of them is turned away")
    assert running.is_running() and not (running.data / "retired").exists()
    assert eventually(lambda: readings.read(running)) == sorted(rows)


def lose_writes_that_a_stopped_node_holds(up, is_flushed):
    """Returns that node."""
    cluster = up(buffer="16KiB" if is_flushed else "64MiB")
    forgetful, holder, ignorant = cluster.nodes
    cluster.sql(readings.create(shards=1))
    write_in_turn(cluster, range(2))
    # A catalog that has forked would have the disk kept as well.
    until_catalog_is_saved(holder, "a_sign")
    catalog = (holder.data / "catalog").read_bytes()
    until_catalog_is_saved(forgetful, "another_sign")
    ignorant.kill()
    eventually(lambda: readings.copy(holder, grid(2)))
    restore = back_up(forgetful, with_mark=True)
    eventually(lambda: readings.copy(holder, grid(range(2, 200))))
    if is_flushed:
        [replica] = [it for it in cluster.replicas() if it.node == holder.number]
        eventually(lambda: holder.sql("CHECKPOINT"))
        wait_until(lambda: sum(it["rows"] for it in cluster.inspect(replica)) >= len(grid(200)), "it has flushed")
    cluster.kill([forgetful, holder])
    restore()
    forgetful.start(), ignorant.start()
    assert eventually(lambda: readings.read(ignorant)) == sorted(grid(2))
    (holder.data / "catalog").write_bytes(catalog)
    return holder


@pytest.mark.parametrize(
    "is_flushed, damage",
    [
        (True, damage_log),
        (False, damage_disk_id),
        (False, damage_log),
    ],
)
def test_a_retired_disk_with_the_last_copy_of_lost_writes_is_kept(up, is_flushed, damage):
    holder = lose_writes_that_a_stopped_node_holds(up, is_flushed)
    damage(holder)
    holder.start()
    until_serving(holder)
    wait_until(lambda: listing(holder.data, "former-*/kept") or not listing(holder.data, "former-*"), "it has decided")
    assert listing(holder.data, "former-*/kept") or listing(holder.data, "set-aside/*.tail")
    if damage is damage_log and not is_flushed:
        tails = listing(holder.data, "set-aside/*.tail") + listing(holder.data, "former-*/set-aside/*.tail")
        rows = [row for tail in tails for row in trefoil("inspect", tail, "--json").stdout.splitlines()]
        assert len(rows) >= len(grid(range(2, 200)))
    assert listing(holder.data, "former-*/replicas/*/*.segment") or not is_flushed


def test_a_damaged_replica_with_the_last_copy_of_lost_writes_keeps_its_files(up):
    holder = lose_writes_that_a_stopped_node_holds(up, is_flushed=True)
    largest = max((it.read_bytes() for it in listing(holder.data, "replicas/*/*.segment")), key=len)
    damage_manifest(holder.data)
    holder.start()
    # The catalog may fork too, and say so before the partition has had time to replace its files.
    outcome = r"has forked.* group=[1-9]|copied partition"
    wait_until(lambda: re.search(outcome, holder.log()), "its partition has met its peers")
    holder.kill()
    assert largest in [it.read_bytes() for it in holder.data.glob("*/*/*.segment")]


def test_a_disk_with_lost_writes_is_kept_although_its_group_has_forgotten_it(up):
    cluster = up(buffer="16KiB", log_tail="1KiB")
    holder = lose_writes_that_a_stopped_node_holds(lambda buffer: cluster, is_flushed=True)
    real = holder.data.rename(holder.dir / "real")
    holder.start()
    # A group keeps hashes for the last four members that it has removed.
    for node in [cluster.node(1), cluster.node(3)] * 2:
        until_whole(cluster)
        node.kill()
        wipe(node)()
        node.start()
    until_whole(cluster)
    while min(it.first_index for it in cluster.replicas()) < 64:
        write_until_the_logs_have_dropped_it(cluster, 1000)
    holder.kill()
    wipe(holder)()
    real.rename(holder.data)
    damage_log(holder)
    holder.start()
    until_serving(holder)
    wait_until(lambda: listing(holder.data, "former-*/kept") or not listing(holder.data, "former-*"), "it has decided")
    assert listing(holder.data, "former-*/replicas/*/*.segment")


def test_an_old_copy_of_a_disk_is_deleted_although_its_group_has_dropped_those_entries(up):
    cluster = up(log_tail="1KiB")
    late = cluster.node(3)
    cluster.sql(readings.create(shards=1))
    write_until_the_logs_have_dropped_it(cluster, 0)
    until_catalog_is_saved(late, "a_sign")
    restore = back_up(late)
    copied = max(it.applied_index for it in cluster.replicas() if it.applied_index)
    until_whole(cluster)
    while min(it.first_index for it in cluster.replicas()) <= 2 * copied:
        write_until_the_logs_have_dropped_it(cluster, 20)
    late.kill()
    restore()
    late.start()
    until_serving(late)
    wait_until(lambda: not listing(late.data, "former-*"), "it has deleted the copy")
    assert not listing(late.data, "set-aside/*")


def test_the_rows_of_a_table_that_a_recovery_finds_uncommitted_can_be_read(cluster):
    survivor, *lost = cluster.nodes
    with contextlib.closing(psycopg.connect(lost[0].url)) as connection:
        connection.execute("CREATE TABLE t AS SELECT 'only-copy' AS k")
        until_catalog_is_saved(survivor, "a_sign")
        wait_until(lambda: any(b"only-copy" in it.read_bytes() for it in listing(survivor.data, "log/*.raftlog")), "logged")
        cluster.kill(lost)
    wait_until(lambda: recover(survivor, lost).returncode == 0, "the recovery is made")
    tails = listing(survivor.data, "former-*/set-aside/*.tail")
    assert any("only-copy" in trefoil("inspect", tail, "--json").stdout for tail in tails)
