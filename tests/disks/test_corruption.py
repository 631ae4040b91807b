"""Damaged files are never served, and are repaired from the other replicas without an operator."""

import os
import signal

import psycopg
import pytest

from harness import Load, eventually, readings, wait_until
from harness.cluster import text_of
from harness.readings import ORDERS, grid
from harness.steps.corruption import assert_repaired, file_of, flip, until_copied
from harness.steps.sealing import sealed_cluster
from harness.steps.verify import ROWS, faults, load, segment_of, swap_in_forgery


def cut(file):
    file.write_bytes(file.read_bytes()[:-1])


def remove(file):
    file.unlink()


def state_of(cluster, replica):
    same = (replica.partition, replica.node)
    return next(r.state for r in cluster.replicas() if (r.partition, r.node) == same)


@pytest.mark.parametrize("pattern", ["*.segment", "*.series", "manifest"])
def test_the_scrub_finds_every_kind_of_damage_that_nobody_reads(up, pattern):
    cluster = up(scrub_interval="200ms")
    replica = load(cluster, ROWS)
    for times, harm in enumerate([flip, cut, remove], 1):
        harm(file_of(cluster, replica, pattern))
        until_copied(cluster, replica, times)
        assert_repaired(cluster, replica)
        cluster.sql("CHECKPOINT")


def test_a_replica_that_cannot_be_opened_is_repaired_and_a_restart_does_not_hide_it(cluster):
    replica = load(cluster, ROWS)
    victim = cluster.node(replica.node)
    harms = [(flip, "manifest"), (remove, "manifest"), (cut, "*.segment"), (remove, "*.series")]
    for times, (harm, pattern) in enumerate(harms, 1):
        victim.kill()
        harm(file_of(cluster, replica, pattern))
        victim.start()
        until_copied(cluster, replica, times)
        victim.kill()
        victim.start()
        cluster.settle()
        assert_repaired(cluster, replica)
        kinds = sorted(file.suffix or file.name for file in cluster.folder_of(replica).iterdir())
        assert kinds == [".segment", ".series", "manifest"], "the damaged files have gone"


@pytest.mark.parametrize("restarts", [False, True])
def test_a_sealed_and_sleeping_replica_is_repaired_too(up, restarts):
    cluster = sealed_cluster(up, shards=1, scrub_interval="200ms")
    [replica] = [r for r in cluster.replicas() if r.leader]
    victim = cluster.node(replica.node)
    if restarts:
        victim.kill()
    remove(cluster.folder_of(replica) / "manifest")
    if restarts:
        victim.start()
    until_copied(cluster, replica)
    assert_repaired(cluster, replica, rows=grid(5))


def test_a_scan_that_meets_damage_has_it_repaired(cluster):
    replica = load(cluster, ROWS)
    flip(segment_of(cluster, replica))
    with pytest.raises(psycopg.Error):
        readings.read(cluster, layout=replica.layout)
    assert readings.read(cluster) == sorted(ROWS)
    until_copied(cluster, replica)
    assert_repaired(cluster, replica)


def test_a_correction_that_meets_damage_has_it_repaired(cluster):
    replica = load(cluster, ROWS)
    flip(segment_of(cluster, replica))
    corrected = [row._replace(value=-1.0) for row in ROWS]
    readings.copy(cluster, corrected)
    until_copied(cluster, replica)
    assert_repaired(cluster, replica, rows=corrected)


def test_a_replicas_whole_folder_can_vanish_under_load(up):
    cluster = up(log_tail="1KiB")
    cluster.sql(readings.create(shards=1))
    with Load(cluster.nodes) as writers:
        writers.advance()
        cluster.sql("CHECKPOINT")
        [replica] = [r for r in cluster.replicas() if r.leader and r.rows]
        folder = cluster.folder_of(replica)
        folder.rename(cluster.dir / "vanished")
        copied = f"copied partition {replica.partition} from"
        wait_until(lambda: copied in cluster.node(replica.node).log(), "it is replaced")
        writers.advance()
    cluster.settle()
    writers.check(cluster, layout=replica.layout)
    assert faults(cluster) == {(replica.partition, replica.node): "corrupt"}
    cluster.verify()


def test_a_damaged_replica_still_votes_and_keeps_its_files_until_it_has_a_copy(up):
    # So slow a copy leaves time to look.
    cluster = up(copy_rate="16KiB")
    rows = grid(2000)
    replica = load(cluster, rows)
    victim, segment = cluster.node(replica.node), segment_of(cluster, replica)
    gone, witness = [node for node in cluster.nodes if node is not victim]
    cluster.kill([victim, gone])
    flip(cluster.folder_of(replica) / "manifest")
    before = segment.read_bytes()
    victim.start()

    late = readings.row(second=5000)
    eventually(lambda: readings.insert(witness, [late]))
    files_were_kept = segment.exists() and segment.read_bytes() == before
    assert state_of(cluster, replica) == "repairing" and files_were_kept
    assert faults(cluster)[replica.partition, replica.node] == "corrupt"

    wait_until(lambda: state_of(cluster, replica) == "ready", "it is repaired")
    assert readings.read(victim, layout=replica.layout) == sorted([*rows, late])


def test_a_damaged_source_is_found_out_by_the_copy_and_repaired_too(cluster):
    load(cluster, ROWS)
    replicas = [r for r in cluster.replicas() if r.rows]
    # A follower copies from the other follower before it turns to the leader.
    first, second = [r for r in replicas if not r.leader]
    flip(segment_of(cluster, first))
    flip(segment_of(cluster, second))
    with pytest.raises(psycopg.Error):
        readings.read(cluster, layout=first.layout)
    for replica in first, second:
        until_copied(cluster, replica)
        assert readings.read(cluster, layout=replica.layout) == sorted(ROWS)


def test_a_replica_that_the_other_two_outvote_is_replaced_without_a_verify(cluster, tmp_path):
    replica, rows = swap_in_forgery(cluster, tmp_path)
    cluster.node(replica.node).start(env={"TREFOIL_SCRUB_INTERVAL": "200ms"})
    until_copied(cluster, replica)
    assert_repaired(cluster, replica, "mismatch", rows)


@pytest.mark.parametrize("restarts", [False, True])
def test_three_replicas_that_are_damaged_in_different_places_mend_one_another(cluster, restarts):
    rows = grid(3000)
    load(cluster, rows)
    segments = [segment_of(cluster, r) for r in cluster.replicas() if r.rows]
    if restarts:
        cluster.kill(cluster.nodes)
    for segment, share in zip(segments, [0.05, 0.3, 0.55], strict=True):
        flip(segment, share)
    if restarts:
        for node in cluster.nodes:
            node.start()

    late = readings.row(second=5000)
    eventually(lambda: readings.insert(cluster, [late]))
    assert eventually(lambda: readings.read(cluster)) == sorted([*rows, late])
    wait_until(lambda: not faults(cluster), "all three are repaired")
    assert any("salvaged partition" in log for log in cluster.logs().values())
    for layout in ORDERS:
        assert readings.read(cluster, layout=layout) == sorted([*rows, late])


def test_a_scrub_that_a_restart_cuts_short_goes_on_where_it_was(up):
    cluster = up(nodes=1, scrub_interval="200ms")
    cluster.sql(readings.create(shards=16))
    readings.copy(cluster, grid(100, turbines=256))
    cluster.sql("CHECKPOINT")
    replicas = sorted((r for r in cluster.replicas() if r.rows), key=lambda r: r.partition)
    node, first, last = cluster.node(1), replicas[0], replicas[-1]
    segments = [segment_of(cluster, replica) for replica in (first, last)]

    def is_killed_between_them():
        with node.paused():
            done = text_of(node.data / "scrub")
            if done and first.partition <= int(done) < last.partition:
                os.kill(node.pid, signal.SIGKILL)
                return True

    wait_until(is_killed_between_them, "the scrub is in the middle of a pass")
    wait_until(lambda: not node.is_running(), "the node has ended")
    for segment in segments:
        flip(segment, 0.2)
    node.start("--config", node.dir / "config.toml", "--scrub-interval", "100h")
    wait_until(lambda: not (node.data / "scrub").exists(), "the pass is over")
    wait_until(lambda: state_of(cluster, last) == "repairing", "it has found the damage ahead of it")
    assert state_of(cluster, first) == "ready", "it has not begun again"
