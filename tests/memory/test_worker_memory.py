"""A worker stays within its memory although its node gets no time to watch it."""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg
import pytest

from harness import wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")

MIB = 2**20
# Counting takes the worker long enough for the node to be paused, and asks nothing of the node.
LATE = "generate_series(1, 120000000) AS g(n) WHERE n % 120000000 = 0"
TEXTS = ", ".join(f"repeat('{letter}', n::int / 2) AS {letter}" for letter in "abcdefghijklmnop")


def status(pid):
    return dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())


def ticks(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().split()[13])


def has_ended_within_its_memory(worker):
    if not Path(f"/proc/{worker}").exists():
        return True
    now = status(worker)
    peak, program = (int(now.get(it, "0").split()[0]) * 1024 for it in ("VmHWM", "RssFile"))
    assert peak - program < (96 + 512) * MIB
    return now["State"].split()[0] == "Z"


def test_a_worker_keeps_to_its_memory_while_its_node_stands_still(up):
    node = up(nodes=1, threads=1, query_memory=96 * MIB).node(1)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(node.sql, f"SELECT {TEXTS} FROM {LATE}")
        [worker] = wait_until(lambda: [it for it in node.workers() if ticks(it) > 15], "a worker is counting")
        while not answer.done():
            # A worker leaves a node that is silent for a minute, and a busy host can keep it counting for longer.
            with node.paused(), contextlib.suppress(TimeoutError):
                wait_until(lambda: has_ended_within_its_memory(worker), "it has ended itself", 15)
            wait([answer], 1)
        with pytest.raises(psycopg.errors.OutOfMemory):
            answer.result()


def test_a_worker_of_a_large_node_may_hold_both_shares(up):
    cluster = up(nodes=1, memory="16GiB", query_memory="1GiB")
    # About 1,440 MiB. Workers may hold 1,544 here, and 1,311 on a node of 4 GiB.
    texts = ", ".join(f"repeat((i + {it})::text, {12 * MIB})" for it in range(22))
    assert cluster.value(f"SELECT length(greatest({texts})) FROM generate_series(10000, 10000) AS x(i)") == 60 * MIB
