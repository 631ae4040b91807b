"""How many round trips between nodes a write takes, one after another."""

import itertools
import time

import pytest

from harness.relays import Relays
from harness.steps.self_healing import fill, until_whole
from harness.waiting import wait_until

ROUND_TRIP = 0.08
ONE_PARTITION = "INSERT INTO t VALUES ('2026-01-01', 'tag1', 1)"
ALL_PARTITIONS = "INSERT INTO t SELECT '2026-01-01', 'tag' || n, n FROM generate_series(1, 24) AS g(n)"


@pytest.mark.parametrize(("write", "most"), [(ONE_PARTITION, 6), (ALL_PARTITIONS, 16)], ids=["one", "all"])
def test_a_write_takes_no_more_round_trips_than_it_is_known_to(unstarted, write, most):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=12)
        until_whole(cluster.node(1))
        relays.delays = dict.fromkeys(itertools.permutations([1, 2, 3], 2), ROUND_TRIP)
        counts = []

        def count(connection):
            began = time.monotonic()
            connection.execute(write)
            counts.append(int((time.monotonic() - began) / ROUND_TRIP))
            return counts[-1]

        # A busy host can only add to a count, so the lowest one is the true one.
        with cluster.node(2).connect() as connection:
            wait_until(lambda: count(connection) <= most, f"one write has taken at most {most} round trips")
        assert min(counts) > 0
