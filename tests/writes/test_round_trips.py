"""How many round trips between nodes a write takes, one after another."""

import time
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from harness import flight
from harness.relays import Relays
from harness.steps.self_healing import fill, until_whole
from harness.waiting import wait_until

ROUND_TRIP = 0.08
ONE_PARTITION = "INSERT INTO t VALUES ('2026-01-01', 'tag1', 1)"
ALL_PARTITIONS = "INSERT INTO t SELECT '2026-01-01', 'tag' || n, n FROM generate_series(1, 24) AS g(n)"


@pytest.fixture
def far_node(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=12)
        until_whole(cluster.node(1))
        relays.one_way_delay = ROUND_TRIP / 2
        yield cluster.node(2)


def check_takes_at_most(most, write, before=lambda: None):
    counts = []

    def count():
        before()
        began = time.monotonic()
        write()
        counts.append(int((time.monotonic() - began) / ROUND_TRIP))
        return counts[-1]

    # A busy host can only add to a count, so the lowest one is the true one.
    wait_until(lambda: count() <= most, f"one write has taken at most {most} round trips")
    assert min(counts) > 0


@pytest.mark.parametrize(("write", "most"), [(ONE_PARTITION, 4), (ALL_PARTITIONS, 9)], ids=["one", "all"])
def test_a_write_takes_no_more_round_trips_than_it_is_known_to(far_node, write, most):
    with far_node.connect() as connection:
        check_takes_at_most(most, lambda: connection.execute(write))


def test_an_upload_to_a_node_that_has_just_had_a_stamp_takes_one_round_trip_less(far_node):
    def frames(tag):
        row = {"time": [datetime(2026, 1, 1, tzinfo=UTC)], "tag": [tag], "value": [-1.0]}
        return flight.upload_frames("t", pa.table(row))

    with far_node.connect() as connection:
        # Some of these partitions are led by other nodes, and take four with a stamp of their own.
        for tag in [f"tag{number}" for number in range(6)]:
            check_takes_at_most(
                3,
                lambda tag=tag: flight.send_at_once(far_node, frames(tag)),
                before=lambda: connection.execute("SELECT trefoil_snapshot()"),
            )
        assert connection.execute("SELECT count(*) FROM t WHERE value = -1").fetchone()[0] == 6
