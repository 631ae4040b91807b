"""Zones are lost and return, and disks fill. The cluster goes on serving, without an operator."""

import json
import os
from collections import Counter

import psycopg
import pytest

from harness import Load, eventually, readings, trefoil, wait_until
from harness.metrics import fetch, total
from harness.readings import grid, row
from harness.steps import zones
from harness.steps.repair import assert_sound, until_held_by
from harness.steps.zones import MIB, data_of, leave_free

small_disks = zones.small_disks

#: With a `wal_size` of 16 MiB, what a node sets aside for its log and that log's reserve.
FOR_THE_LOG = 18 * MIB


@pytest.fixture
def in_zones(up):
    """`in_zones("a a b")` starts a node in each of these zones, one after another."""

    def start(zones, **options):
        first, *others = zones.split()
        cluster = up(nodes=1, threads=2, **options)
        cluster.stop()
        with (cluster.node(1).dir / "config.toml").open("a") as config:
            print(f"zone = '{first}'", file=config)
        cluster.start()
        cluster.zones = {1: first}
        for zone in others:
            add(cluster, zone)
        return cluster

    return start


def add(cluster, zone):
    node = cluster.add_node("--zone", zone)
    node.arguments = cluster.processes[-1].args[2:]
    cluster.zones[node.number] = zone
    return node


def restart(nodes):
    for node in nodes:
        node.start(*getattr(node, "arguments", ()))


def split(cluster, zone):
    """The nodes in a zone, and the others."""
    inside = [node for node in cluster.nodes if cluster.zones[node.number].startswith(zone)]
    return inside, [node for node in cluster.nodes if node not in inside]


def status(through):
    return json.loads(trefoil("status", "--json", "--url", through.url).stdout)


def problems(through, kind):
    return [it["message"] for it in status(through)["problems"] if it["kind"] == kind]


def until_any_zone_can_go(cluster):
    def is_safe():
        report = status(cluster)
        counts = Counter(replica["partition"] for replica in report["replicas"])
        return report["healthy"] and report["can_lose_a_zone"] and set(counts.values()) <= {3}

    wait_until(is_safe, "any zone can be lost")


def test_each_zone_can_be_lost_in_turn_although_they_were_started_one_at_a_time(in_zones):
    cluster = in_zones("a/1 a/1 a/2 b/1 b/2 c", grace="2s")
    cluster.sql(readings.create(shards=6))
    with Load(cluster.nodes) as load:
        load.advance()
        for zone in "cab":
            until_any_zone_can_go(cluster)
            lost, others = split(cluster, zone)
            cluster.kill(lost)
            load.advance(through=others)
            until_held_by(cluster, others)
            load.check(others[0])
            restart(lost)
    until_any_zone_can_go(cluster)
    assert_sound(cluster, load)


def test_status_the_console_and_the_metrics_say_whether_a_zone_can_be_lost(in_zones):
    cluster = in_zones("a a b")
    cluster.sql(readings.create())
    readings.copy(cluster, grid(2))

    def shown():
        nodes = json.load(fetch(cluster.node(2), "/console/overview"))["nodes"]
        counts = {(node["status"] or {}).get("zones_at_risk") for node in nodes}
        return counts - {None}, total(cluster.nodes, "zones_at_risk")

    wait_until(lambda: status(cluster)["can_lose_a_node"], "all three vote")
    wait_until(lambda: shown() == ({1}, 1), "one zone is at risk")
    assert status(cluster)["can_lose_a_zone"] is False
    assert problems(cluster, "zone_redundancy")[0].startswith("cannot lose zone a: the catalog")

    add(cluster, "c")
    wait_until(lambda: shown() == ({0}, 0), "no zone is at risk")
    verdict = "any one node or zone can be lost"
    wait_until(lambda: verdict in trefoil("status", "--url", cluster.url).stdout, verdict)


def test_a_cluster_without_zones_gets_no_verdict_on_them(shared_cluster):
    assert status(shared_cluster)["can_lose_a_zone"] is None


def test_a_zone_that_is_no_path_is_refused(tmp_path):
    done = trefoil("node", "--data-dir", tmp_path / "data", "--zone", "a//host7", check=False)
    assert done.returncode != 0 and "a/rack3/host7" in done.stderr


def test_a_lost_zone_is_held_back_while_disks_are_over_half_full_until_it_is_drained(
    small_disks, in_zones
):
    cluster = in_zones("c a a b b", grace="2s", wal_size="16MiB", seal_after="1s")
    until_any_zone_can_go(cluster)
    cluster.sql(
        "CREATE TABLE notes (time timestamptz, tag text, note text, PRIMARY KEY (time, tag)) "
        "WITH (shard_by = 'tag', shards = 24)"
    )
    notes = [(readings.at(0), f"t{tag}", os.urandom(2048).hex()) for tag in range(2400)]
    readings.copy(cluster, notes, table="notes")
    cluster.settle()
    cluster.sql("CHECKPOINT")
    [lost], others = split(cluster, "c")
    before = {(r.partition, r.node): r.bytes for r in cluster.replicas("notes")}
    for node in others:
        stored = sum(size for (_, holder), size in before.items() if holder == node.number)
        log = sum(file.stat().st_size for file in (data_of(node) / "log").iterdir())
        leave_free(node, FOR_THE_LOG - log + stored * 46 // 54)

    lost.kill()
    wait_until(lambda: total(others, "repairs_held_back") == 24, "every repair is held back")
    [said] = wait_until(lambda: problems(others[0], "repair_held_back"), "status says so")
    assert "24 replicas of node 1" in said and "their zone is away" in said
    eventually(lambda: others[0].sql("INSERT INTO notes VALUES (%s, 'new', '')", [readings.at(1)]))
    assert set(others[0].sql("SELECT partition, node FROM system.replicas")) == set(before)

    trefoil("drain", lost.number, "--url", others[0].url)
    assert others[0].value("SELECT count(*) FROM notes") == len(notes) + 1
    assert not any("disk is full" in node.log() for node in others)


def test_full_disks_are_emptied_onto_new_nodes_although_they_refuse_writes(small_disks, in_zones):
    cluster = in_zones("a b c", wal_size="16MiB")
    until_any_zone_can_go(cluster)
    cluster.sql(readings.create())
    readings.copy(cluster, grid(5))
    cluster.settle()
    cluster.sql("CHECKPOINT")
    full = cluster.nodes[1:]
    for node in full:
        leave_free(node, MIB // 2)

    def is_refused():
        try:
            readings.insert(cluster, grid(1)[:1])
        except psycopg.errors.DiskFull:
            return True

    wait_until(lambda: all("disk is full" in node.log() for node in full), "both disks are full")
    wait_until(is_refused, "a write is refused")
    until_held_by(cluster, [cluster.node(1), add(cluster, "b"), add(cluster, "c")])
    eventually(lambda: readings.insert(cluster, [row(9)]))
    assert readings.read(cluster) == sorted([*grid(5), row(9)])


def test_a_zone_that_returns_after_its_rebuild_copies_only_what_has_changed(in_zones):
    cluster = in_zones("a b c a", grace="2s", seal_after="1s", log_tail="1KiB")
    until_any_zone_can_go(cluster)
    cluster.sql(readings.create(shards=6))
    rows = grid(20, turbines=64)
    readings.copy(cluster, rows)
    cluster.settle()
    cluster.sql("CHECKPOINT")
    [lost], others = split(cluster, "c")
    lost.kill()
    until_held_by(cluster, others)
    # Until its groups have dropped it, it would get the next write from the log, and copy nothing.
    wait_until(lambda: all(r.voter for r in cluster.replicas()), "the new replicas vote")
    rows[0] = rows[0]._replace(value=-1.0)
    eventually(lambda: readings.insert(cluster, rows[:1]))
    cluster.sql("CHECKPOINT")

    earlier = len(lost.log())
    restart([lost])
    until_any_zone_can_go(cluster)
    assert lost.log()[earlier:].count("copied partition") == 1
    for layout in readings.LAYOUTS:
        assert eventually(lambda it=layout: readings.read(cluster, layout=it)) == sorted(rows)
    cluster.verify()


def test_a_planned_move_copies_the_replica_that_it_replaces(in_zones):
    cluster = in_zones("a b c", log_tail="1KiB")
    until_any_zone_can_go(cluster)
    cluster.sql(readings.create(shards=6))
    readings.copy(cluster, grid(20, turbines=64))

    def log_is_truncated():
        cluster.sql("CHECKPOINT")
        return all(replica.first_index > 1 for replica in cluster.replicas())

    wait_until(log_is_truncated, "no log reaches back to its beginning")
    new = add(cluster, "c")
    trefoil("drain", 3, "--url", cluster.url)
    copies = [line for line in new.log().splitlines() if "copied partition" in line]
    assert len(copies) >= 6 and all("from node 3," in line for line in copies)
