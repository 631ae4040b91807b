"""Writers go at the pace of a majority's stores, however well their writes compress."""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually, wait_until
from harness.container import MIB
from harness.fsync import FOR_EVER
from harness.steps.failing_calls import pytestmark  # noqa: F401
from harness.steps.large_writes import NOTES
from harness.waiting import is_passing

ROWS, NOTE_BYTES = 1000, 20_000


def one_partition(cluster):
    cluster.sql(NOTES)
    eventually(lambda: cluster.sql("INSERT INTO t VALUES ('2026-06-01', 1, '')"))
    cluster.settle()


def overwrite(node, version, rows=ROWS):
    """A thousand rows take 20 MB in a store, and next to nothing in the log."""
    note = f"g || repeat('{version % 10}', {NOTE_BYTES})"
    node.sql(f"INSERT INTO t SELECT timestamptz '2026-06-01', g, {note} FROM generate_series(1, {rows}) g")


def test_large_overwrites_are_held_back_while_most_replicas_are_far_behind(unstarted, fsyncs):
    limit, saved, leaders = 16 * MIB, 0, set()
    cluster = unstarted(log_limit=limit, buffer="16KiB").start(fsyncs.env)
    one_partition(cluster)

    def replicas():
        found = eventually(lambda: cluster.replicas("t"))
        leaders.update(it.node for it in found if it.leader)
        return found

    def is_held_back():
        nonlocal saved
        refusal = ""
        replicas()
        try:
            overwrite(cluster, saved)
            saved += 1
        except psycopg.Error as error:
            # A busy host may refuse a write for other reasons.
            if not is_passing(error):
                raise
            refusal = str(error)
        slow = [it for it in replicas() if it.node != 1]
        # The log has entries of its own, too.
        owed = min(saved, *(it.committed_index - it.applied_index if it.applied_index else 0 for it in slow))
        # Each leader counts its own writes, and a busy host may move the lead.
        assert owed * ROWS * NOTE_BYTES <= 10 * limit * max(len(leaders), 1)
        return "too far behind with applying" in refusal

    # These two stop applying within the first write, however fast the host is and whichever node leads.
    with fsyncs.hanging("*/node-[23]/*.segment"):
        wait_until(is_held_back, "a write is refused")
        eventually(lambda: cluster.sql("INSERT INTO t VALUES ('2026-06-01', 0, 'a small write passes')"))
    eventually(lambda: overwrite(cluster, 7))
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t WHERE right(note, 1) = '7'")) == ROWS


def test_a_large_write_waits_for_slow_followers_for_as_long_as_they_move(unstarted, fsyncs):
    cluster = unstarted(buffer="16KiB").start(fsyncs.env)
    one_partition(cluster)
    leader = wait_until(lambda: [it.node for it in cluster.replicas("t") if it.leader], "it has a leader")[0]

    def write(version):
        try:
            overwrite(cluster, version, 3 * ROWS)
        except psycopg.Error as error:
            # A busy host may refuse a write for other reasons.
            assert is_passing(error) and "applying" not in str(error)

    def write_behind_a_crowd():
        list(pool.map(write, range(8)))
        write(8)

    with ThreadPoolExecutor(9) as pool:
        writing = pool.submit(write_behind_a_crowd)
        # Each new rule lets go the flushes that the last one held. The backlog outlasts what one call may wait.
        for step in range(20):
            with fsyncs.hanging(f"*/node-[!{leader}]/*.segment", times=FOR_EVER - step):
                time.sleep(1)
        writing.result()


def test_one_replica_that_is_far_behind_stops_no_large_overwrites(unstarted, fsyncs):
    cluster = unstarted(buffer="16KiB").start(fsyncs.env)
    one_partition(cluster)
    with fsyncs.hanging("*/node-3/*.segment"):
        for version in range(10):
            eventually(lambda: overwrite(cluster, version))
    assert eventually(lambda: cluster.value("SELECT count(*) FROM t WHERE right(note, 1) = '9'")) == ROWS


def test_a_damaged_replica_is_repaired_from_peers_that_are_always_behind(cluster):
    one_partition(cluster)
    cluster.sql("CHECKPOINT")
    [victim] = [it for it in eventually(lambda: cluster.replicas("t")) if it.node == 3]
    # That is longer than both peers wait, one after the other, until they have what a borrower asks for.
    for node in cluster.nodes[:2]:
        (node.data / "apply-delay").write_text("12000")
        wait_until(lambda: "apply-delay" in node.log(), f"{node} lags")
    for segment in cluster.folder_of(victim).glob("*.segment"):
        segment.write_bytes(bytes(segment.stat().st_size))
    # To replace a row, it must read the old one.
    eventually(lambda: cluster.sql("INSERT INTO t VALUES ('2026-06-01', 1, 'new')"))
    write = lambda: cluster.sql("INSERT INTO t VALUES ('2026-06-01', 2, '')")
    wait_until(lambda: write() or "copied partition" in cluster.node(3).log(), "it has copied a peer")


@pytest.mark.parametrize("door", ["INSERT", "COPY"])
def test_a_write_that_is_still_waiting_when_its_statement_times_out_is_never_sent(unstarted, fsyncs, door):
    cluster = unstarted(nodes=1).start(fsyncs.env)
    one_partition(cluster)
    day = datetime.date(2026, 5, 31)
    with cluster.connect() as connection, fsyncs.hanging("*/log/*.raftlog"), pytest.raises(psycopg.errors.QueryCanceled):
        # Its window cannot be opened without the log.
        connection.execute("SET statement_timeout = '300ms'")
        if door == "INSERT":
            connection.execute(f"INSERT INTO t VALUES ('{day}', -1, 'late')")
        else:
            with connection.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write(f"{day}\t-1\tlate\n")
    # This has its turn to open the window after that statement.
    eventually(lambda: cluster.sql(f"INSERT INTO t VALUES ('{day}', 1, '')"))
    eventually(lambda: cluster.sql("CHECKPOINT"))
    assert eventually(lambda: cluster.value(f"SELECT count(*) FROM t WHERE time = '{day}'")) == 1
