"""Open bugs that take a race or a busy host, which a relay, a disk that hangs or pauses stand in for."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

from harness import eventually, readings, wait_until
from harness.relays import Relays
from harness.waiting import PATIENCE
from harness.wire import Wire, query
from test_concurrent_writes import leader_and_sender
from test_failing_calls import pytestmark  # noqa: F401
from test_known_issues_disks import StillBroken, known_issue
from test_lapses import snapshot
from test_overdue import fill_disk, give_node_3_a_small_disk
from test_recovery import back_up, day, restore, until_whole, voters_first, write


@known_issue("a client that has gone cannot be made to wait for its write's deadline")
def test_a_write_whose_client_has_hung_up_undoes_no_correction(unstarted):
    cluster = unstarted()
    insert = "INSERT INTO t VALUES ('2026-03-01', '{}')".format
    with Relays(cluster) as relays:
        # On a busy host the correction may outlast the deadline.
        for attempt in range(10):
            until_whole(cluster)
            leader, sender = leader_and_sender(cluster)
            stuck = f"stuck {attempt}"
            relays.has_held, relays.goes_on, relays.held_from = threading.Event(), threading.Event(), stuck.encode()
            with Wire(sender) as wire:
                wire.send(query(insert(stuck)))
                assert relays.has_held.wait(PATIENCE)
            eventually(lambda: leader.sql(insert("corrected")))
            relays.goes_on.set()
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: leader.value("SELECT v FROM t") == stuck, "it has landed", 5)
                raise StillBroken("the correction is undone")
            eventually(lambda: leader.sql("DROP TABLE IF EXISTS t"))


@known_issue("each batch frees more than it needs until it has been synced")
def test_a_program_that_writes_during_each_batch_does_not_get_the_logs_reserve(up, fsyncs):
    cluster = up(wal_size="16MiB")
    filler = fill_disk(give_node_3_a_small_disk(cluster, fsyncs.env))
    ballast = filler.parent / "log" / "ballast"
    reserve, filled = ballast.stat().st_size, filler.stat().st_size
    for number in range(40):
        # A call hangs on while its rule reads the same.
        with fsyncs.hanging("*.raftlog", times=number + 1) as batches:
            eventually(lambda: cluster.sql(f"CREATE SCHEMA IF NOT EXISTS s{number}"))
            wait_until(batches, "a batch is being synced")
            with contextlib.suppress(OSError), filler.open("ab") as file:
                file.write(bytes(reserve))
        # The first half is given up on purpose.
        if filler.stat().st_size - filled > reserve // 2 and ballast.stat().st_size <= reserve // 4:
            raise StillBroken("the program has most of it")


@known_issue("the partitions of the last node report its reboot, as after a power cut")
def test_a_snapshot_that_is_pinned_just_after_a_restore_keeps_its_answer(up, fsyncs):
    cluster = up(nodes=4)
    cluster.sql(readings.create(shards=8))
    rows = write(cluster, day(0))
    until_whole(cluster)
    for node in cluster.nodes:
        back_up(node)
    first, *_, late = voters_first(cluster)
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        restore(node)
    with fsyncs.hanging(late.data / "suspended", calls="unlink") as entries:
        for node in cluster.nodes:
            node.start(env=fsyncs.env)
        wait_until(entries, "it is about to enter the new epoch")
        pin = snapshot(first)
    until_whole(cluster)
    try:
        assert eventually(lambda: readings.read(first, snapshot=pin)) == sorted(rows)
    except psycopg.errors.SnapshotTooOld as error:
        raise StillBroken(error) from error


@contextlib.contextmanager
def starved(nodes):
    """Lets these nodes run in turn, each for a twentieth of the time."""
    done = threading.Event()

    def starve(pid, delay):
        time.sleep(delay)
        while not done.wait(0.02):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.38)
            os.kill(pid, signal.SIGCONT)

    with ThreadPoolExecutor() as threads:
        for turn, node in enumerate(nodes):
            threads.submit(starve, node.pid, 0.4 * turn / len(nodes))
        try:
            yield
        finally:
            done.set()


@known_issue("a loss is noticed later among slow nodes, and each step of an election waits for a core")
def test_losing_a_node_stalls_no_write_for_over_two_seconds_on_machines_that_are_short_of_cores(cluster):
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    for second in range(1, 6):
        until_whole(cluster)
        lost = cluster.catalog_leader()
        others = [node for node in cluster.nodes if node is not lost]
        with ThreadPoolExecutor(1) as thread, starved(others):
            lost.kill()
            writing = thread.submit(write, others[0], day(0, second))
            stalled = wait([writing], timeout=2).not_done
        rows += writing.result()
        assert eventually(lambda: readings.read(others[1])) == sorted(rows)
        if stalled:
            raise StillBroken("a write took over 2 s")
        lost.start()
