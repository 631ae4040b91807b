"""Bugs that are still open, in restarts and on bad links. Each test fails until its bug is fixed."""

import time

import psycopg
import pytest

from harness.relays import Relays
from harness.waiting import eventually
from test_long_answers import ROWS, fetch_through_restarts
from test_mending import fill, until_whole

SMALL_WRITE = "INSERT INTO t SELECT '2026-01-01', 'tag' || n, n FROM generate_series(1, 24) AS g(n)"


class Interrupted(Exception):
    """A query failed because another node was restarted."""


class Stalled(Exception):
    """A write was held up for seconds, although two nodes were sound."""


@pytest.mark.xfail(strict=True, raises=Interrupted, reason="another run would give other rows")
def test_a_rolling_restart_fails_no_long_answer_whose_rows_are_chosen_at_random(up):
    try:
        rows = fetch_through_restarts(up(nodes=4), "SELECT k, v FROM t WHERE random() < 2", "off")
    except psycopg.errors.CannotConnectNow as error:
        if "part of the way" not in str(error):
            raise
        raise Interrupted from error
    assert len(rows) == ROWS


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
