"""No wait is for ever: the cluster mends itself when its faults end, and works round a node that is half dead."""

import collections
import contextlib
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import eventually, trefoil, wait_until
from harness.fsync import Fsyncs
from harness.known_issues import StillBroken, known_issue
from harness.relays import Relays
from harness.steps.self_healing import fill, until_whole, voters_and_others


def replace(cluster, old, query="SELECT count(*) FROM t"):
    """Adds a node, and removes `old` in good order."""
    new = cluster.add_node()
    eventually(lambda: new.value(query))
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


def test_two_voters_that_were_away_while_the_rest_were_replaced_serve_again(up):
    cluster = up(nodes=5, grace="2s")
    voters, _ = voters_and_others(cluster)
    rest, away = voters[:3], voters[3:]
    cluster.kill(away)
    new = [replace(cluster, old, "SELECT trefoil_snapshot()") for old in rest]
    fill(new[0], shards=1)
    # Each then finds one of its voters answering, which knows no more than itself.
    with contextlib.ExitStack() as pauses:
        for node in new:
            pauses.enter_context(node.paused())
        seeds = ",".join(f"127.0.0.1:{node.peer_port}" for node in new)
        for node in away:
            node.start("--config", node.dir / "config.toml", "--join", seeds)
        time.sleep(3)
    for node in away:
        assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 100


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


LARGE_WRITE = "INSERT INTO t SELECT '2026-01-01', md5(n::text), n FROM generate_series(1, 3000) AS g(n)"


def another_leader(cluster, asked):
    until_whole(asked)
    leads = lambda: [it.node for it in cluster.replicas("t") if it.leader and it.node != asked.number]
    return cluster.node(wait_until(leads, "another node leads a partition")[0])


@pytest.mark.parametrize("lost", ["both ways", "inwards", "on one link", "both ways, asleep"])
def test_a_leader_that_gets_no_large_message_is_replaced_or_gone_round(unstarted, lost):
    cluster, sleeps = unstarted(), lost.endswith("asleep")
    with Relays(cluster, "--seal-after", "1s" if sleeps else "1h") as relays:
        fill(cluster, shards=12, rows=3000)
        if sleeps:
            wait_until(lambda: all(it.sealed for it in cluster.replicas("t")), "the partitions are sealed")
            # Nothing shows that a group has fallen asleep, which takes it a few seconds.
            time.sleep(3)
        asked = cluster.catalog_leader()
        choked = another_leader(cluster, asked).number
        others = [asked] if lost == "on one link" else cluster.nodes
        relays.choked_links |= {(other.number, choked) for other in others}
        if lost != "inwards":
            relays.choked_links |= {(choked, other.number) for other in others}
        for _ in range(3):
            wait_until(lambda: [asked.sql(LARGE_WRITE)], "a write is saved", timeout=40)
        relays.choked_links.clear()
        assert eventually(lambda: asked.value("SELECT count(*) FROM t")) == 6000


@known_issue("only echoes show the fault if the leader has no entry on its way, and the last such leader still counts as choked")
def test_a_leader_that_gets_no_large_message_stalls_no_write_for_over_two_seconds(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays, ThreadPoolExecutor(1) as thread:
        fill(cluster, shards=6, rows=3000)
        for _ in range(12):
            choked = eventually(cluster.catalog_leader)
            asked = next(node for node in cluster.nodes if node is not choked)
            relays.choked.add(choked.number)
            writing = thread.submit(wait_until, lambda: [asked.sql(LARGE_WRITE)], "a write is saved")
            stalled = wait([writing], timeout=2).not_done
            writing.result()
            relays.choked.clear()
            assert eventually(lambda: asked.value("SELECT count(*) FROM t")) == 6000
            if stalled:
                raise StillBroken("a write took over 2 s")


def test_writes_go_round_a_leader_whose_connections_keep_being_reset(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=12)
        for _ in range(8):
            asked = cluster.node(1)
            relays.reset.add(another_leader(cluster, asked).number)
            asked.sql(LARGE_WRITE)
            relays.reset.clear()


@known_issue("a node whose echoes are lost does not ask whether its peers' links are any better")
def test_no_node_gives_up_its_leads_when_all_links_are_equally_bad(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=12)
        until_whole(cluster.node(1))
        relays.reset.update(node.number for node in cluster.nodes)
        for node in 10 * cluster.nodes:
            with contextlib.suppress(psycopg.Error), node.connect(options="-c statement_timeout=2s") as connection:
                connection.execute(LARGE_WRITE)
            if blamed := [it.number for it in cluster.nodes if "so it gives up its leads" in it.log()]:
                break
        relays.reset.clear()
        eventually(lambda: node.sql(LARGE_WRITE))
        assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 3100
        if blamed:
            raise StillBroken(f"the nodes {blamed} took their own links for the bad ones")


def test_writes_go_round_a_leader_that_cannot_call_out(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=6)
        until_whole(cluster.node(1))
        muzzled = cluster.catalog_leader()
        relays.muzzled.add(muzzled.number)
        for node in cluster.nodes:
            if node is not muzzled:
                wait_until(lambda: [node.sql(LARGE_WRITE)], "a write is saved", timeout=40)
                assert eventually(lambda: node.value("SELECT count(*) FROM t")) == 3100
        relays.muzzled.clear()
        assert eventually(lambda: muzzled.value("SELECT count(*) FROM t")) == 3100


def test_a_write_that_waits_at_a_leader_which_cannot_call_out_is_saved_by_its_successor(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays, ThreadPoolExecutor() as pool:
        fill(cluster, shards=12, rows=3000)

        def is_saved_at_the_first_try():
            until_whole(cluster.node(1))
            asked = cluster.catalog_leader()
            muzzled = another_leader(cluster, asked).number
            with asked.connect() as connection:
                eventually(lambda: connection.execute(LARGE_WRITE))
                relays.has_starved.clear()
                relays.starved.add(muzzled)
                write = pool.submit(connection.execute, LARGE_WRITE)
                wait_until(lambda: relays.has_starved or write.done(), "the leader asks for stamps")
                # A majority confirms its lead meanwhile, so that stamps are all that the write waits for.
                time.sleep(0.3)
                relays.muzzled.add(muzzled)
                error = write.exception()
            relays.starved.clear()
            relays.muzzled.clear()
            return error is None

        # A busy host may fail one write for reasons of its own. The wait for stamps failed every one.
        assert any(is_saved_at_the_first_try() for _ in range(3))
        assert eventually(lambda: cluster.node(1).value("SELECT count(*) FROM t")) == 6000


@pytest.mark.skipif(sys.platform != "linux", reason="needs LD_PRELOAD")
def test_a_new_window_takes_writes_while_the_disk_of_the_catalogs_leader_hangs(unstarted, tmp_path):
    fsyncs = Fsyncs(tmp_path)
    cluster = unstarted().start(env=fsyncs.env)
    fill(cluster, shards=6)
    until_whole(cluster.node(1))
    hung = cluster.catalog_leader()
    asked = next(node for node in cluster.nodes if node is not hung)
    with fsyncs.hanging(f"*/node-{hung.number}/*.raftlog") as calls:
        eventually(lambda: asked.sql(LARGE_WRITE.replace("2026-01-01", "2026-02-01")))
        assert eventually(lambda: asked.value("SELECT count(*) FROM t")) == 3100
        wait_until(calls, "the disk hangs")
    until_whole(asked)
    cluster.verify()


@pytest.mark.parametrize("with_room", [4, 2])
def test_new_windows_go_to_a_full_node_only_to_make_up_three_replicas(up, with_room):
    cluster = up(nodes=with_room)
    # A log counts its disk as full unless twice a sixteenth of this is free.
    full = cluster.add_node("--wal-size", f"{1 << 24}GiB")
    wait_until(lambda: "the log's disk is full" in full.log(), "the node finds its disk full")
    eventually(lambda: full.sql("SELECT trefoil_snapshot()"))
    fill(cluster, shards=8)
    holders = lambda: collections.Counter(it.node for it in cluster.replicas("t"))
    wait_until(lambda: holders().total() >= 24, "all replicas have started")
    # Nor is it given any to even things out, which would begin at once.
    time.sleep(1)
    assert holders()[full.number] == (0 if with_room == 4 else 8)


def test_a_new_window_makes_up_three_with_the_node_that_fell_silent_last(up):
    cluster = up(nodes=4)
    voters, [dead] = voters_and_others(cluster)
    leader = cluster.catalog_leader()
    away = next(node for node in voters if node is not leader)
    dead.kill()
    wait_until(lambda: leader.value(f"SELECT state FROM system.nodes WHERE node = {dead.number}") == "down", "it is down")

    def has_noticed():
        leader.sql("DROP TABLE IF EXISTS earlier")
        fill(leader, "earlier", shards=8)
        return f"node {dead.number} does not answer" in leader.log()

    wait_until(has_noticed, "the leader's own calls have found it silent")
    away.kill()
    fill(leader, shards=8)
    assert dead.number not in {it.node for it in cluster.replicas("t")}


def test_status_names_a_cut_between_two_followers(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        leader = cluster.catalog_leader()
        one, other = (node.number for node in cluster.nodes if node is not leader)
        relays.severed |= {(one, other), (other, one)}
        cuts = "SELECT 1 FROM system.problems WHERE severity = 'at_risk' AND message LIKE '%cannot reach node%'"
        wait_until(lambda: leader.sql(cuts), "it names the link")
        relays.severed.clear()
        wait_until(lambda: not leader.sql(cuts), "the link is back")


def test_a_leader_that_gets_no_large_message_is_replaced_although_the_catalog_has_changed(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        fill(cluster, shards=12, rows=3000)
        asked = cluster.catalog_leader()
        choked = another_leader(cluster, asked).number
        relays.choked_links |= {link for it in cluster.nodes for link in [(it.number, choked), (choked, it.number)]}
        columns = ", ".join(f"sensor_number_{number} float8" for number in range(120))
        eventually(lambda: asked.sql(f"CREATE TABLE IF NOT EXISTS wide ({columns})"))
        small = "INSERT INTO t SELECT '2026-01-01', n::text, n FROM generate_series(1, 30) AS g(n)"
        for _ in range(3):
            wait_until(lambda: [asked.sql(small)], "a write is saved", timeout=40)
