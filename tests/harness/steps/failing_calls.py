"""Steps of `disks/test_failing_calls.py` that other tests share."""

import contextlib
import sys

import pytest

from harness import readings, wait_until
from harness.readings import grid

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs LD_PRELOAD and /proc")

#: Settings under which the log changes files and purges them, and replicas flush and merge, all the time.
CHURNING = {"wal_size": "256KiB", "log_tail": "1KiB", "buffer": "16KiB"}


def revive(cluster, fsyncs):
    """Starts the nodes that have ended, as a supervisor does. One may end again at once."""
    for node in cluster.nodes:
        if not node.is_running():
            with contextlib.suppress(AssertionError):
                node.start(env=fsyncs.env)


def rows_served(cluster, fsyncs):
    """The first answer that the cluster gives."""

    def answer():
        revive(cluster, fsyncs)
        return [readings.read(cluster.node(1))]

    return wait_until(answer, "the cluster answers", timeout=45)[0]


def filled(cluster, shards=1):
    """Saves rows, some of them in segments and the rest only in the log."""
    cluster.sql(readings.create(shards=shards))
    readings.copy(cluster, grid(range(0, 5)))
    cluster.sql("CHECKPOINT")
    for second in range(5, 25):
        readings.copy(cluster, grid(range(second, second + 1)))
    return sorted(grid(25))


def forget_panics(cluster):
    """The log's library panics when an fsync fails, which the harness would take for a bug."""
    for node in cluster.nodes:
        lines = node.log().splitlines(keepends=True)

        def is_foreseen(line):
            return "panicked at" in line and "raft-engine" in line and "/file_pipe_log/" in line

        (node.dir / "log").write_text("".join(line for line in lines if not is_foreseen(line)))
