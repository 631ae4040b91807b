"""Bugs that are still open, in restarts and on bad links. Each test fails until its bug is fixed."""

import contextlib
import os
import time

import psycopg
import pytest

from harness.relays import Relays
from harness.steps.self_healing import fill, until_whole
from harness.waiting import eventually, wait_until

SMALL_WRITE = "INSERT INTO t SELECT '2026-01-01', 'tag' || n, n FROM generate_series(1, 24) AS g(n)"


class Stalled(Exception):
    """A write was held up for seconds, although two nodes were sound."""


@pytest.mark.xfail(strict=True, raises=Stalled, reason="most of its messages are prompt, so it is replaced late")
def test_writes_go_round_a_leader_whose_links_lose_one_packet_in_five(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=12)
        for _ in range(40):
            until_whole(cluster.node(1))
            leader = cluster.catalog_leader().number
            asked = next(node for node in cluster.nodes if node.number != leader)
            relays.lossy.add(leader)
            for _ in range(20):
                began = time.monotonic()
                eventually(lambda: asked.sql(SMALL_WRITE))
                if time.monotonic() - began > 2:
                    raise Stalled
            relays.lossy.clear()


def ready_a_large_write(cluster):
    """Returns the leader of a table's one partition, and what sends it 16 MB through another node."""
    cluster.sql("CREATE TABLE notes (time timestamptz, k text, note text, PRIMARY KEY (time, k)) WITH (shards = 1)")
    cluster.sql("INSERT INTO notes VALUES ('2026-01-01', 'first', '')")
    until_whole(cluster.node(1))
    [leader] = wait_until(lambda: [it.node for it in cluster.replicas("notes") if it.leader], "it has a leader")
    asked = next(node for node in cluster.nodes if node.number != leader)
    notes = [os.urandom(500_000).hex() for _ in range(16)]
    rows = ", ".join(f"('2026-01-01', 'tag{k}', %s)" for k in range(len(notes)))
    return leader, lambda: asked.sql(f"INSERT INTO notes VALUES {rows}", notes)


@pytest.mark.xfail(strict=True, raises=Stalled, reason="its pings and echoes are prompt, so it keeps its leads")
def test_a_large_write_goes_round_a_leader_on_a_slow_link(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        # The lead may just have moved.
        for _ in range(20):
            leader, write = ready_a_large_write(cluster)
            relays.slow.add(leader)
            began = time.monotonic()
            with contextlib.suppress(psycopg.OperationalError):
                write()
            if time.monotonic() - began > 2:
                raise Stalled
            relays.slow.clear()
            cluster.sql("DROP TABLE notes")
