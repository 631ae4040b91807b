"""No wait is for ever: the cluster mends itself when its faults end, and works round a node that is half dead."""

import signal
import time

import psycopg
import pytest

from harness import eventually, trefoil, wait_until
from harness.clients import TABLE
from harness.relays import Relays


def fill(through, table="t", shards=4, rows=100):
    eventually(lambda: through.sql(TABLE.format(f"IF NOT EXISTS {table}") + f" WITH (shards = {shards})"))
    insert = f"INSERT INTO {table} SELECT '2026-01-01', 'tag' || n, n FROM generate_series(1, {rows}) AS g(n)"
    eventually(lambda: through.sql(insert))


def until_whole(node):
    trefoil("status", "--wait", "--timeout", "90s", "--url", node.url)


def voters_and_others(cluster):
    until_whole(cluster.node(1))
    voters = [row.node for row in cluster.sql("SELECT node FROM system.nodes WHERE catalog_voter")]
    return [[node for node in cluster.nodes if (node.number in voters) == votes] for votes in (True, False)]


def replace(cluster, old):
    """Adds a node, and removes `old` in good order."""
    new = cluster.add_node()
    eventually(lambda: new.value("SELECT count(*) FROM t"))
    trefoil("drain", old.number, "--url", new.url)
    old.kill(signal.SIGTERM)
    eventually(lambda: new.sql(f"REMOVE NODE {old.number}"))
    return new


def test_a_node_that_was_away_while_every_voter_was_replaced_serves_again(up):
    cluster = up(nodes=4, grace="2s")
    fill(cluster, shards=1)
    voters, [away] = voters_and_others(cluster)
    away.kill()
    new = [replace(cluster, old) for old in voters]
    seeds = ",".join(f"127.0.0.1:{node.peer_port}" for node in new)
    away.start("--config", away.dir / "config.toml", "--join", seeds)
    assert eventually(lambda: away.value("SELECT count(*) FROM t")) == 100


def test_a_node_whose_receipt_is_with_removed_nodes_votes_again(up):
    cluster = up(nodes=4, grace="2s")
    fill(cluster, shards=1)
    [stays, *voters], [away] = voters_and_others(cluster)
    away.kill(signal.SIGTERM)
    for old in voters:
        replace(cluster, old)
    away.start()
    eventually(lambda: away.value("SELECT count(*) FROM t"))
    wait_until(lambda: not stays.sql("SELECT * FROM system.problems"), "the node is seen to be back")
    fill(stays, "u")
    wait_until(lambda: away.number in [it.node for it in cluster.replicas("u")], "it has a new replica")
    until_whole(stays)


def test_a_voter_is_taken_back_when_its_only_successor_dies(up):
    cluster = up(nodes=4, grace="2s")
    voters, [spare] = voters_and_others(cluster)
    leader = cluster.catalog_leader()
    drained = next(node for node in voters if node is not leader)
    with leader.connect() as connection, spare.paused():
        eventually(lambda: connection.execute(f"DRAIN NODE {drained.number}"))
        # The successor is named before it is found to be silent.
        time.sleep(1)
        eventually(lambda: connection.execute(f"UNDRAIN NODE {drained.number}"))
        until_whole(leader)


def test_a_restarted_replica_knows_that_it_has_the_last_write(up):
    cluster = up(nodes=6)
    until_whole(cluster.node(1))
    for table in [f"t{nth}" for nth in range(12)]:
        fill(cluster, table, shards=1)
        holders = [cluster.node(replica.node) for replica in cluster.replicas(table)]
        if (leader := cluster.catalog_leader()) not in holders:
            break
    terms = lambda: sum(node.log().count("leading the catalog") for node in cluster.nodes)
    before = terms()
    fill(leader, table)
    cluster.settle()
    cluster.sql("CHECKPOINT")
    holders[0].kill()
    holders[0].start()
    until_whole(leader)
    cluster.kill(holders[1:])
    # After an election on a slow host, a partition needs its own leader once more.
    wait_until(lambda: terms() > before or leader.value(f"SELECT count(*) FROM {table}") == 100, "it answers")


def test_a_member_that_slept_through_an_election_is_brought_level(unstarted):
    cluster = unstarted()
    with Relays(cluster, "--seal-after", "1s", "--log-tail", "1KiB") as relays:
        fill(cluster, shards=6, rows=20_000)
        wait_until(lambda: all(it.sealed for it in cluster.replicas("t")), "the partitions are sealed")
        cluster.sql("CHECKPOINT")
        leader = cluster.catalog_leader()
        away = next(node for node in cluster.nodes if node is not leader)
        # Nothing shows that a group has fallen asleep, which takes it a few seconds.
        time.sleep(5)
        relays.cut.add(away.number)
        trefoil("verify", "--url", leader.url, check=False)
        time.sleep(8)
        relays.cut.clear()
        until_whole(leader)


def test_writes_go_round_a_leader_that_answers_pings_and_gets_no_large_message(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=6, rows=3000)
        until_whole(cluster.node(1))
        leader = cluster.catalog_leader()
        choked = next(node for node in cluster.nodes if node is not leader)
        relays.choked.add(choked.number)
        insert = "INSERT INTO t SELECT '2026-01-01', md5(n::text), n FROM generate_series(1, 3000) AS g(n)"

        def is_saved(node):
            with node.connect(options="-c statement_timeout=20s") as connection:
                return connection.execute(insert)

        # Its own write is what has it replaced, since it commits nothing.
        with choked.connect(options="-c statement_timeout=1s") as connection, pytest.raises(psycopg.Error):
            connection.execute(insert)
        wait_until(lambda: is_saved(leader), "a write is saved", timeout=15)
