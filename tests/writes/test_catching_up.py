"""A replica that applies entries from the disk, since its log's cache no longer has them."""

import re
import secrets
from pathlib import Path

from harness import eventually
from harness.steps.failing_calls import pytestmark  # noqa: F401
from harness.steps.large_writes import NOTES

WRITES, ROWS, RANDOM_BYTES = 90, 100, 20_000


def test_a_replica_that_catches_up_reads_its_log_only_a_few_times_over(unstarted, fsyncs):
    cluster = unstarted(nodes=1, memory="2GiB", buffer="256MiB").start(fsyncs.env)
    node = cluster.node(1)
    cluster.sql(NOTES)
    eventually(lambda: node.sql("INSERT INTO t VALUES ('2026-06-01', 0, '')"))
    # Each write takes 2 MB in the store, and little more than its random bytes in the log.
    note = "CASE g WHEN 1 THEN %s ELSE g || repeat('x', 20000) END"
    write = f"INSERT INTO t SELECT timestamptz '2026-06-01', %s + g, {note} FROM generate_series(1, {ROWS}) g"
    with fsyncs.hanging("*.segment"):
        for first in range(0, WRITES * ROWS, ROWS):
            eventually(lambda first=first: node.sql(write, (first, secrets.token_urlsafe(RANDOM_BYTES))))
        node.kill()
    logged = sum(it.stat().st_size for it in (node.data / "log").glob("*.raftlog"))

    node.start()
    assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 1 + WRITES * ROWS
    read = int(re.search(r"rchar: (\d+)", Path(f"/proc/{node.pid}/io").read_text())[1])
    assert read < 4 * logged
