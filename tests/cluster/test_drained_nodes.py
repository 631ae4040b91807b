"""A drained node stays so, and nothing waits for it once it is stopped."""

import signal
import time

import pytest

from harness import eventually, trefoil, wait_until
from harness.steps.last_copies import damage_disk_id, damage_log, until_catalog_is_saved
from harness.steps.old_disks import back_up, wipe
from harness.steps.recovery import until_whole, voters_first


@pytest.mark.parametrize("fail", [damage_disk_id, damage_log, lambda node: wipe(node)()], ids=["id", "log", "empty"])
def test_a_drained_node_whose_disk_fails_stays_drained(up, fail):
    cluster = up(nodes=4)
    drained = cluster.node(4)
    trefoil("drain", 4, "--url", cluster.url)
    until_catalog_is_saved(drained, "a_sign")
    drained.kill()
    fail(drained)
    drained.start()
    query = "SELECT state, incarnation FROM system.nodes WHERE node = 4"
    wait_until(lambda: cluster.sql(query) == [("drained", 1)], "its next disk is drained too")


def test_a_removed_node_that_has_missed_a_recovery_comes_back_drained(up):
    cluster = up(nodes=4)
    survivor, *lost, removed = cluster.nodes
    trefoil("drain", 4, "--url", survivor.url)
    removed.kill(signal.SIGTERM)
    wait_until(lambda: trefoil("remove", 4, "--url", survivor.url, check=False).returncode == 0, "it is removed")
    cluster.kill(lost)
    trefoil("recover", "--lost", "2,3", "--url", survivor.url)
    for node in lost:
        node.start()
    wait_until(lambda: survivor.value("SELECT count(*) FROM system.nodes WHERE state = 'up'") == 3, "they are back")
    removed.start()
    wait_until(lambda: survivor.sql("SELECT state FROM system.nodes WHERE node = 4") == [("drained",)], "it is drained")


def test_an_old_disk_brings_back_no_drain_that_was_called_off(up):
    cluster = up(nodes=4)
    node = cluster.node(4)
    trefoil("drain", 4, "--url", cluster.url)
    until_catalog_is_saved(node, "a_sign")
    restore = back_up(node)
    eventually(lambda: cluster.sql("UNDRAIN NODE 4"))
    eventually(lambda: cluster.sql("CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY) WITH (shards = 8)"))
    eventually(lambda: cluster.sql("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"))
    wait_until(lambda: any(it.node == 4 and it.applied_index for it in cluster.replicas("t")), "it has a replica")
    until_whole(cluster)
    node.kill()
    restore()
    node.start()
    query = "SELECT state FROM system.nodes WHERE node = 4 AND incarnation = 1"
    [[state]] = wait_until(lambda: node.sql(query), "it serves on its next disk")
    assert not state.startswith("drain")


def test_a_receipt_does_not_wait_for_holders_that_were_drained_and_stopped(up):
    cluster = up(nodes=7)
    wait_until(lambda: cluster.value("SELECT count(*) FROM system.nodes WHERE catalog_voter") == 5, "five vote")
    until_whole(cluster)
    *drained, other, stopped = voters_first(cluster)[:5]
    stopped.kill(signal.SIGTERM)
    state = "SELECT state FROM system.nodes WHERE node = {}".format
    # A move to it would wait for `grace`, and nothing shows when the catalog's leader has found it silent.
    time.sleep(4)
    for node in drained:
        eventually(lambda node=node: other.sql(f"DRAIN NODE {node.number}"))
        wait_until(lambda node=node: other.value(state(node.number)) == "drained", f"{node} is drained")
    cluster.kill(drained, signal.SIGTERM)
    stopped.start()
    wait_until(lambda: "the receipt of the last stop is spent" in stopped.log(), "it has given up on them")

    # Only now, since a drain waits for a partition that lacks a voter.
    def takes_part_in_a_new_table():
        other.sql("DROP TABLE IF EXISTS t")
        other.sql("CREATE TABLE t (k int PRIMARY KEY) WITH (shards = 7)")
        other.sql("INSERT INTO t VALUES (1)")
        return other.sql(f"SELECT 1 FROM system.replicas WHERE node = {stopped.number}")

    wait_until(takes_part_in_a_new_table, "it has replicas")
    wait_until(lambda: not other.sql("SELECT 1 FROM system.problems WHERE severity <> 'warning'"), "it votes again")
