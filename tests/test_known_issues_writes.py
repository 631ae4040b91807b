"""Open bugs in how writers are paced. Each test is expected to fail until that is mended."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import eventually, wait_until
from harness.fsync import FOR_EVER
from test_backlogs import NOTE_BYTES, ROWS, one_partition, overwrite
from test_failing_calls import fsyncs, pytestmark


class SentAgain(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=SentAgain, reason="the task that sends a write does not hear of its statement's end")
def test_a_write_that_waits_for_slow_followers_is_not_sent_again_after_its_statement_has_timed_out(unstarted, fsyncs):
    cluster = unstarted(buffer="16KiB").start(fsyncs.env)
    one_partition(cluster)

    def lands_late(key, pool):
        """Whether a write is saved after its leader has given up the call that was under way at the time-out."""
        leader = wait_until(lambda: [it.node for it in cluster.replicas("t") if it.leader], "it has a leader")[0]
        # Each new rule lets go the flushes that the last one held.
        slowly = lambda step: fsyncs.hanging(f"*/node-[!{leader}]/*.segment", times=FOR_EVER - step)
        is_saved = lambda: eventually(lambda: cluster.value(f"SELECT count(*) FROM t WHERE k = {key}"))
        owed = lambda: sorted((it.committed_index or 0) - (it.applied_index or 0) for it in cluster.replicas("t"))[1]
        note = f"g || repeat('x', {NOTE_BYTES})"
        rows = f"SELECT to_timestamp(1780272000 + g), {key}, {note} FROM generate_series(1, 300) g"
        with slowly(0), contextlib.suppress(psycopg.OperationalError), cluster.connect() as connection:
            for version in range(6):
                pool.submit(overwrite, cluster, version, 3 * ROWS)
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: owed() >= 4, "the followers are far behind", timeout=5)
            connection.execute("SET statement_timeout = '2s'")
            connection.execute(f"INSERT INTO t {rows}")
        for step in 1, 2:
            with slowly(step):
                time.sleep(5)
                was_saved = is_saved()
        with contextlib.suppress(TimeoutError):
            return not was_saved and wait_until(is_saved, "it is saved", timeout=15)

    # A busy host may move the lead, or stop the followers, which ends the wait.
    for key in range(-1, -11, -1):
        with ThreadPoolExecutor(6) as pool:
            if lands_late(key, pool):
                raise SentAgain
