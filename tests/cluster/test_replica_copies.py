"""Copies of a replica are throttled, show their progress, resume after a crash of either end, and are checked."""

import random
import re
import shutil

import pytest

from harness import eventually, listing, readings, trefoil, wait_until
from harness.readings import grid
from harness.steps.corruption import file_of

#: A segment in each of eight hours, each of which takes over a second to copy at the least rate.
ROWS = [row for hour in range(8) for row in grid(range(3600 * hour, 3600 * hour + 250))]


def start_copies(cluster, shards):
    """Has node 3 lose its manifests, and so copy every partition."""
    cluster.sql(readings.create(shards=shards))
    readings.copy(cluster, ROWS)
    cluster.sql("CHECKPOINT")
    victim = cluster.node(3)
    victim.kill()
    for manifest in listing(victim.data, "replicas/*/manifest"):
        manifest.unlink()
    victim.start()
    return victim


def copying(cluster):
    return [r for r in cluster.replicas() if r.task and r.task.startswith("copying")]


@pytest.mark.parametrize("crashes", ["receiver", "sender"])
def test_a_copy_resumes_without_fetching_whole_files_again(up, crashes):
    cluster = up(copy_rate="16KiB")
    victim = start_copies(cluster, shards=1)

    def a_third_done():
        return [r for r in copying(cluster) if 3 * r.task_bytes_done > r.task_bytes]

    [replica] = wait_until(a_third_done, "the copy is well under way")
    assert replica.task_seconds_left > 0
    status = trefoil("status", "--url", cluster.url).stdout
    assert re.search(rf"{replica.task}: .* of .*, .* left", status), status

    source = cluster.node(int(replica.task.split()[-1]))
    crashed = victim if crashes == "receiver" else source
    crashed.kill()
    crashed.start()
    cluster.settle()

    attempts = re.findall(r"fetching (\d+) of (\d+) bytes .* from node (\d+)", victim.log())
    left, total, node = map(int, attempts[1])
    assert node == source.number and left < total * 0.8
    assert readings.read(victim, layout=replica.layout) == sorted(ROWS)
    assert not list(cluster.folder_of(replica).glob("from-node-*"))


def test_copies_that_run_together_are_spread_over_both_survivors(up):
    cluster = up(copy_rate="16KiB")
    start_copies(cluster, shards=4)
    sources = {"copying from node 1", "copying from node 2"}
    wait_until(lambda: {r.task for r in copying(cluster)} == sources, "both are sending")


def leave_behind(through, behind):
    def log_is_truncated():
        through.sql("CHECKPOINT")
        peers = [r for r in through.sql("SELECT * FROM system.replicas") if r.partition == behind.partition and r.node != behind.node]
        return all(r.first_index > behind.applied_index + 2 for r in peers)

    wait_until(log_is_truncated, "no peer has the entries that it lacks")


def test_a_replica_that_is_behind_fetches_only_the_hours_that_differ(up):
    cluster = up(log_tail="1KiB")
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, ROWS)
    cluster.sql("CHECKPOINT")
    cluster.settle()
    behind = next(r for r in cluster.replicas() if r.rows and not r.leader)
    victim, other = cluster.node(behind.node), next(it for it in cluster.nodes if it.number != behind.node)
    victim.kill()

    # The second hour is changed and changed back, and the third loses some rows.
    corrected, staged, later = ROWS[len(ROWS) // 8], readings.row(second=10 * 3600), grid(range(9 * 3600, 9 * 3600 + 20))
    eventually(lambda: readings.insert(other, [corrected._replace(value=-1.0)]))
    pinned, pinned_rows = other.value("SELECT trefoil_snapshot()"), readings.read(other)
    readings.insert(other, [corrected])
    other.sql("DELETE FROM readings WHERE time = %s", [readings.at(2 * 3600)])
    expected = [row for row in ROWS if row.time != readings.at(2 * 3600)] + later
    with other.connect() as connection:
        connection.execute("BEGIN")
        connection.execute(*readings.insert_statement([staged]))
        assert connection.execute("SELECT count(*) FROM readings WHERE time = %s", [staged.time]).fetchone()[0] == 1
        for at in range(0, len(later), 128):
            readings.copy(other, later[at : at + 128])
        leave_behind(other, behind)
        victim.start()
        cluster.settle()
        connection.execute("COMMIT")

    left, total = map(int, re.findall(r"fetching (\d+) of (\d+) bytes", victim.log())[-1])
    assert left < total / 2 and "can keep no file" not in victim.log()
    assert readings.read(victim, layout=behind.layout) == sorted([*expected, staged])
    assert readings.read(victim, layout=behind.layout, snapshot=pinned) == pinned_rows
    cluster.verify()


def test_a_copy_is_made_once_however_many_tails_of_the_log_it_outlasts(up):
    cluster = up(copy_rate="16KiB", log_tail="1KiB")
    victim, rows, dice = cluster.node(3), [], random.Random(1)
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, ROWS[:1])
    cluster.settle()
    [behind] = [r for r in cluster.replicas() if r.rows and r.node == victim.number]
    victim.kill()
    for at in range(0, len(ROWS), 16_000):
        eventually(lambda at=at: readings.copy(cluster, ROWS[at : at + 16_000]))
    leave_behind(cluster, behind)
    victim.start()

    def write_until_it_serves():
        # Each of these is longer than eight tails, and adds only its last row to a peer's files.
        rows[:] = [readings.row(second=9 * 3600, value=dice.random()) for _ in range(2000)]
        eventually(lambda: readings.copy(cluster, rows))
        eventually(lambda: cluster.sql("CHECKPOINT"))
        return "copied partition" in victim.log()

    wait_until(write_until_it_serves, "it has a copy")
    cluster.settle()
    assert victim.log().count("copied partition") == 1
    assert readings.read(victim, layout=behind.layout) == sorted([*ROWS, rows[-1]])


def test_a_fault_that_passes_the_checksums_is_found_before_a_move_ends_a_copy(up):
    cluster, rows = up(nodes=4, log_tail="1KiB"), grid(100)
    for table, own in [("readings", rows), ("other", [it._replace(sensor="y" + it.sensor[1:]) for it in rows])]:
        cluster.sql(readings.create(table, shards=1))
        readings.copy(cluster, own, table)
    cluster.sql("CHECKPOINT")
    cluster.settle()
    wrong, other = (next(r for r in cluster.replicas(table) if r.rows) for table in ["readings", "other"])
    wait_until(lambda: all(r.first_index > 1 for r in cluster.replicas() if r.rows), "a new replica needs a copy")
    shutil.copy(file_of(cluster, other, "*.series"), file_of(cluster, wrong, "*.series"))

    cluster.sql(f"DRAIN NODE {wrong.node}")
    wait_until(lambda: wrong.node not in {r.node for r in cluster.replicas()}, "its replica has moved")
    cluster.settle()
    assert f"partition {wrong.partition} is damaged" in cluster.node(wrong.node).log()
    assert readings.read(cluster, layout=wrong.layout) == sorted(rows)
