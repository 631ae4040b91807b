"""Open bugs that take a race or a busy host, which a relay, a disk that hangs or pauses stand in for."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import eventually, readings
from harness.known_issues import StillBroken, known_issue
from harness.steps.failing_calls import pytestmark  # noqa: F401
from harness.steps.recovery import day, until_whole, write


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
