"""Restoring a cluster from copies, and carrying on without lost nodes. Nothing from before is taken for something after."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import eventually, readings, wait_until
from harness.command import BINARY, environment
from harness.readings import grid
from harness.steps.recovery import (
    accept_torn_transactions,
    assert_everywhere,
    assert_pin_is_refused,
    assert_refused,
    back_up,
    day,
    recover,
    restore,
    restore_all,
    start_with_rows,
    trust,
    until_whole,
    voters_first,
    write,
)


@pytest.mark.parametrize("nodes", [1, 4, 6])
def test_copies_from_different_times_give_one_cluster_with_all_that_any_of_them_holds(up, nodes):
    cluster, rows = start_with_rows(up, nodes, seal_after="1s")
    for turn, node in enumerate(voters_first(cluster), 1):
        # A new window, and late rows for one that older copies have as sealed.
        rows += write(node, day(turn) + day(0, second=turn))
        cluster.settle()
        holds = {replica.partition for replica in cluster.replicas() if replica.node == node.number}
        back_up(node)
    # The last copy is of a node that may hold only some partitions.
    late, rows = rows[-32:], rows[:-32]
    write(cluster, day(15))
    pin = cluster.value("SELECT trefoil_snapshot()")

    restore_all(cluster)
    was_refused = accept_torn_transactions(cluster.node(1))
    kept = eventually(lambda: readings.read(cluster))
    assert was_refused or len(set(kept) & set(late)) in (0, len(late))
    assert set(kept) <= set(rows + late) and set(day(0)) <= set(kept)
    assert set(rows) <= set(kept) or nodes > 4
    assert holds <= {replica.partition for replica in cluster.replicas()}
    assert_pin_is_refused(cluster, pin)

    for ago, node in enumerate(cluster.nodes, 20):
        kept += write(node, day(ago) + day(0, second=ago))
    if nodes > 1:
        assert_everywhere(cluster, kept)
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    for node in cluster.nodes:
        assert eventually(lambda: readings.read(node)) == sorted(kept)


def test_a_survivor_that_missed_a_window_learns_of_it_from_a_node_that_does_not_vote(up):
    cluster, rows = start_with_rows(up, 4)
    *lost, behind, other = voters_first(cluster)
    behind.kill()
    missed = write(other, day(1))
    cluster.kill(lost)
    behind.start()
    recover(behind, *lost)

    kept = eventually(lambda: readings.read(behind))
    assert set(kept) <= set(rows + missed)
    for node in lost:
        shutil.rmtree(node.data)
        node.start()
    for ago in (2, 3, 4):
        kept += write(behind, day(ago))
    assert_everywhere(cluster, kept)


def test_lost_nodes_that_return_together_form_no_majority_of_their_own(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    cluster.settle()
    survivor, *lost = cluster.nodes
    survivor.kill()
    write(lost[0], day(0, second=1) + day(1))
    pin = lost[0].value("SELECT trefoil_snapshot()")
    cluster.kill(lost)
    survivor.start()
    recover(survivor, *lost)
    rows += write(survivor, day(2))
    assert_pin_is_refused(survivor, pin)

    for node in lost:
        node.start()
    rows += write(lost[1], day(3))
    assert_everywhere(cluster, rows)


def test_snapshots_from_before_are_refused_also_when_the_catalog_kept_its_majority(up):
    cluster = up(nodes=5)
    cluster.sql(readings.create(shards=1))
    rows = write(cluster, day(0))
    cluster.settle()
    survivor, *lost = (cluster.node(replica.node) for replica in cluster.replicas())
    survivor.kill()
    write(lost[0], day(0, second=1))
    pin = lost[0].value("SELECT trefoil_snapshot()")
    cluster.kill(lost)
    survivor.start()
    eventually(lambda: survivor.value("SELECT trefoil_snapshot()"))
    recover(survivor, *lost)
    assert eventually(lambda: readings.read(survivor)) == sorted(rows)
    assert_pin_is_refused(survivor, pin)


def test_a_node_keeps_no_bucket_of_a_chart_whose_rows_a_recovery_or_a_delete_has_taken(up):
    cluster = up(nodes=5)
    cluster.sql(readings.create(shards=1))
    rows = write(cluster, grid(range(0, 120, 2), sensors=1))
    cluster.settle()
    survivor, *lost = holders = [cluster.node(replica.node) for replica in cluster.replicas()]
    asked = next(node for node in cluster.nodes if node not in holders)
    chart = "SELECT date_bin('5 seconds', time), count(*) FROM readings GROUP BY 1"
    charted = lambda: eventually(lambda: sum(count for _, count in asked.sql(chart)))

    survivor.kill()
    late = write(lost[0], day(0, second=1))
    assert charted() == len(rows) + len(late)
    cluster.kill(lost)
    survivor.start()
    eventually(lambda: survivor.value("SELECT trefoil_snapshot()"))
    recover(survivor, *lost)
    ready = f"SELECT count(*) FROM system.replicas WHERE state = 'ready' AND node NOT IN {tuple(n.number for n in lost)}"
    wait_until(lambda: asked.value(ready) == 3, "the partition is rebuilt")
    assert charted() == len(rows)

    first = min(row.time for row in rows)
    eventually(lambda: asked.sql("DELETE FROM readings WHERE time <= %s", [first]))
    assert charted() == sum(row.time > first for row in rows)


@pytest.mark.parametrize("returns", ["as it was", "restored"])
def test_a_restore_waits_for_every_node_until_one_is_named_and_that_one_then_starts_afresh(up, returns):
    cluster, rows = start_with_rows(up, 4)
    cluster.settle()
    *restored, absent = voters_first(cluster)
    for node in restored:
        back_up(node)
    write(cluster, day(1) + day(0, second=1))
    back_up(absent)

    restore_all(cluster, restored)
    assert_refused(restored[0], f"node {absent.number} does not answer")
    assert "is answering" in recover(restored[0], restored[1], check=False).stderr
    recover(restored[1], absent)
    rows += write(restored[2], day(2) + day(0, second=2))

    if returns == "restored":
        restore(absent)
    absent.start()
    assert_everywhere(cluster, rows)


def test_recover_is_refused_while_another_node_that_may_have_more_is_silent(cluster):
    cluster.sql(readings.create())
    write(cluster, day(0))
    survivor, silent, lost = cluster.nodes
    cluster.kill([silent, lost])
    assert f"node {silent.number} does not answer" in recover(survivor, lost, check=False).stderr


def test_nodes_that_are_back_with_empty_disks_can_be_named(up):
    cluster = up(nodes=5)
    cluster.sql(readings.create(shards=1))
    rows = write(cluster, day(0))
    until_whole(cluster)
    survivor, *emptied = (cluster.node(replica.node) for replica in cluster.replicas())
    cluster.kill(emptied)
    for node in emptied:
        shutil.rmtree(node.data)
        node.start()
    for node in emptied:
        eventually(lambda: node.value("SELECT trefoil_snapshot()"))
    recover(survivor, *emptied)
    assert_everywhere(cluster, rows + write(survivor, day(0, second=1)))


def test_nodes_that_were_not_restored_contribute_what_they_have(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    restored = cluster.nodes[1:]
    for node in restored:
        back_up(node)
    rows += write(cluster, day(1) + day(0, second=1))
    cluster.settle()
    cluster.kill(restored)
    for node in restored:
        restore(node)
        node.start()
    rows += write(restored[0], day(2))
    assert_everywhere(cluster, rows)


def test_one_restored_node_catches_up_and_disturbs_no_other(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    first, _, last = cluster.nodes
    back_up(last)
    rows += write(first, day(1))
    pin, pinned = first.value("SELECT trefoil_snapshot()"), list(rows)
    with first.connect() as connection:
        last.kill()
        restore(last)
        last.start()
        rows += write(last, day(2))
        assert_everywhere(cluster, rows)
        connection.execute("SELECT 1")
    assert readings.read(last, snapshot=pin) == sorted(pinned)


def with_late_signal(tmp_path, late):
    library, source = tmp_path / "late_signal.so", Path(__file__).parents[1] / "harness/late_signal.c"
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": library, "LATE_SIGNAL": str(int(late))}


def test_process_1_misses_no_request_to_stop_as_it_starts_over(up, tmp_path):
    [node] = up(nodes=1).nodes
    node.kill()
    trust(node)
    namespace = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]
    env = environment(with_late_signal(tmp_path, signal.SIGTERM))
    subprocess.run([*namespace, BINARY, "node", "--config", node.dir / "config.toml"], env=env, check=True, timeout=90)
    assert "starting over" in node.log()


@pytest.mark.parametrize("late, status", [(signal.SIGPIPE, None), (signal.SIGTERM, -signal.SIGTERM)])
def test_a_node_that_starts_over_survives_a_broken_connection_and_misses_no_request_to_stop(up, tmp_path, late, status):
    cluster, rows = start_with_rows(up, 1)
    [node] = cluster.nodes
    node.kill()
    trust(node)
    process = node.start(env=with_late_signal(tmp_path, late))
    wait_until(lambda: process.poll() is not None or "has entered epoch 1" in node.log(), "it has started over")
    assert process.poll() == status and "a late signal comes" in node.log()
    if status:
        node.start()
    assert eventually(lambda: readings.read(node)) == sorted(rows)


def test_a_restore_needs_no_operator_for_one_empty_disk(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    cluster.settle()
    emptied, *restored = cluster.nodes
    for node in restored:
        back_up(node)
    restore_all(cluster, restored)
    shutil.rmtree(emptied.data)
    emptied.start()
    rows += write(emptied, day(1))
    assert_everywhere(cluster, rows)


def test_two_recoveries_from_the_same_copy_are_never_mixed(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    cluster.settle()
    for node in cluster.nodes:
        back_up(node)
    restore_all(cluster)
    write(cluster, day(1) + day(0, second=1))
    pin = cluster.value("SELECT trefoil_snapshot()")

    *restored, rival = cluster.nodes
    restore_all(cluster, restored)
    assert_refused(restored[0], f"node {rival.number} does not answer")
    recover(restored[0], rival)
    rows += write(restored[0], day(2) + day(0, second=2))
    assert_pin_is_refused(restored[0], pin)

    rival.start()
    wait_until(lambda: "can neither vote nor answer" in rival.log(), "it has given way to the later one")
    assert_everywhere(cluster, rows)
    assert list(rival.data.glob("former-*"))


def test_a_copy_from_before_one_recovery_can_take_part_in_the_next(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    cluster.settle()
    for node in cluster.nodes:
        back_up(node)
    write(cluster, day(1))
    restore_all(cluster)
    rows += write(cluster, day(2))
    until_whole(cluster)
    shutil.rmtree(cluster.node(2).dir / "copy")
    back_up(cluster.node(2))

    restore_all(cluster)
    rows += write(cluster, day(3))
    assert_everywhere(cluster, rows)


def test_copies_that_are_started_beside_the_running_cluster_leave_it_alone(up, unstarted):
    original, rows = start_with_rows(up, 3)
    original.settle()
    rehearsal = unstarted(3)
    seeds = ",".join(f"127.0.0.1:{node.peer_port}" for node in rehearsal.nodes)
    for node, copy in zip(original.nodes, rehearsal.nodes):
        back_up(node)
        shutil.copytree(node.dir / "copy", copy.data)
        shutil.copy(node.dir / "config.toml", copy.dir)
        trust(copy, "--clone")
    for copy in rehearsal.nodes:
        copy.start("--config", copy.dir / "config.toml", "--base-port", copy.port, "--join", seeds)

    assert_everywhere(rehearsal, rows + write(rehearsal, day(1)))
    assert_everywhere(original, rows + write(original, day(2)))
    assert original.value("SELECT max(incarnation) FROM system.nodes") == 0
