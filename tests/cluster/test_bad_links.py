"""A connection that goes silent gives way to a new one, and a leader on bad links gives way to its peers."""

import contextlib
import os
import time

from harness.relays import Relays
from harness.steps.self_healing import fill, until_whole
from harness.waiting import eventually, wait_until

SMALL_WRITE = "INSERT INTO t SELECT '2026-01-01', 'tag' || n, n FROM generate_series(1, 24) AS g(n)"
GIVES_UP = "far slower than its peers'"


def leaders_of(table, asked):
    return {row.node for row in asked.sql("SELECT * FROM system.replicas") if row.table_name == table and row.leader}


def hands_its_leads_over(cluster):
    """False if elections take them first, as they do about one time in three."""
    with contextlib.closing(cluster), Relays(cluster) as relays:
        fill(cluster, shards=12)
        until_whole(cluster.node(1))
        lossy = cluster.node(min(leaders_of("t", cluster.node(1))))
        asked = next(node for node in cluster.nodes if node is not lossy)
        relays.lossy.add(lossy.number)

        def leads_nothing():
            eventually(lambda: asked.sql(SMALL_WRITE))
            return lossy.number not in leaders_of("t", asked)

        wait_until(leads_nothing, "the node with lossy links leads nothing")
        if GIVES_UP not in lossy.log():
            return False
        relays.lossy.clear()
        return wait_until(lambda: lossy.number in leaders_of("t", asked), "it has its leads back")


def test_a_leader_whose_links_lose_one_packet_in_five_hands_its_leads_to_the_others(unstarted):
    assert any(hands_its_leads_over(unstarted()) for _ in range(15))


def test_a_large_write_goes_round_a_leader_on_a_slow_link(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE TABLE notes (time timestamptz, k text, note text, PRIMARY KEY (time, k)) WITH (shards = 1)")
        cluster.sql("INSERT INTO notes VALUES ('2026-01-01', 'first', '')")
        until_whole(cluster.node(1))
        [leader] = wait_until(lambda: leaders_of("notes", cluster.node(1)), "it has a leader")
        asked = next(node for node in cluster.nodes if node.number != leader)
        # Through the slow link, these would miss their deadline.
        notes = [os.urandom(500_000).hex() for _ in range(48)]
        rows = ", ".join(f"('2026-01-01', 'tag{k}', %s)" for k in range(len(notes)))
        relays.slow.add(leader)
        asked.sql(f"INSERT INTO notes VALUES {rows}", notes)
        assert asked.value("SELECT count(*) FROM notes") == len(notes) + 1


def test_a_write_leaves_a_connection_that_has_gone_silent_alone_within_its_time_out(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=1)
        until_whole(cluster.node(1))
        [leader] = wait_until(lambda: leaders_of("t", cluster.node(1)), "it has a leader")
        asked = next(node for node in cluster.nodes if node.number != leader)
        asked.sql(SMALL_WRITE)
        relays.forgotten_before = time.monotonic()
        # Without a second connection to compare with, silence is borne for five seconds.
        with asked.connect(options="-c statement_timeout=4s") as connection:
            connection.execute(SMALL_WRITE)
        assert relays.forgotten
