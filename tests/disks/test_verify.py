"""`trefoil verify` passes when replicas agree, and only when it has seen that they do."""

import json
import shutil

import psycopg
import pytest

from harness import Load, eventually, readings, trefoil, wait_until
from harness.known_issues import expect, known_under_load
from harness.steps.verify import ROWS, faults, forge, load, segment_of, swap_in_forgery


def test_verify_compares_all_replicas_at_one_position_while_writes_go_on(cluster):
    cluster.sql(readings.create())
    totals = []
    with Load(cluster.nodes) as writers:
        for round in range(6):
            writers.advance()
            findings = cluster.verify()
            contents = {(f["partition"], f["log_index"], f["rows"], f["digest"]) for f in findings}
            assert 3 * len(contents) == len(findings)
            totals.append(sum(f["rows"] for f in findings))
            if round % 2:
                cluster.sql("CHECKPOINT")
    assert totals == sorted(set(totals))
    assert "all agree" in trefoil("verify", "--url", cluster.url).stdout


def test_verify_fails_when_a_replica_cannot_be_compared(cluster):
    replica = load(cluster, ROWS)
    cluster.node(replica.node).kill()
    eventually(lambda: readings.read(cluster))

    found = faults(cluster)
    assert found[replica.partition, replica.node] == "not_compared"
    text = trefoil("verify", "--url", cluster.url, check=False)
    assert text.returncode == 1 and "not compared" in text.stderr


def test_verify_finds_a_flipped_byte_even_in_a_block_that_was_just_read(cluster):
    replica = load(cluster, ROWS)
    assert readings.read(cluster, layout="by_sensor") == sorted(ROWS)
    cluster.verify()

    segment = segment_of(cluster, replica)
    with open(segment, "r+b") as file:
        file.seek(segment.stat().st_size // 2)
        [byte] = file.read(1)
        file.seek(-1, 1)
        file.write(bytes([byte ^ 1]))

    assert faults(cluster) == {(replica.partition, replica.node): "corrupt"}
    for node in cluster.nodes:
        query = "SELECT * FROM readings WHERE sensor IN ('x001', 'x002') ORDER BY 1, 2, 3, 4, 5, 6"
        assert node.sql(query) == sorted(r for r in ROWS if r.sensor in ("x001", "x002"))


def test_verify_finds_a_segment_that_is_well_formed_but_wrong(cluster, tmp_path):
    forged = forge(cluster, tmp_path / "forged")
    replica = load(cluster, ROWS)
    segment, victim = segment_of(cluster, replica), cluster.node(replica.node)
    victim.kill()
    shutil.copy(forged, segment)
    victim.start()

    def is_found():
        return faults(cluster) == {(replica.partition, replica.node): "corrupt"}

    eventually(lambda: readings.read(victim))
    wait_until(is_found, "verify blames that replica, and only that one")
    assert readings.read(victim) == sorted(ROWS)


def test_verify_finds_a_replica_that_agrees_with_itself_but_not_with_its_peers(cluster, tmp_path):
    replica, _ = swap_in_forgery(cluster, tmp_path)
    cluster.node(replica.node).start()
    cluster.settle()

    assert faults(cluster)[replica.partition, replica.node] == "mismatch"


def test_two_replicas_that_differ_are_not_served_until_the_third_has_decided(cluster, tmp_path):
    replica, rows = swap_in_forgery(cluster, tmp_path)
    victim = cluster.node(replica.node)
    witness, absent = (node for node in cluster.nodes if node != victim)
    absent.kill()
    victim.start()
    for node in (victim, witness):
        wait_until(lambda: "differ, and no two agree" in node.log(), f"{node} has been told")
    assert "replicas_differ" in [problem.kind for problem in witness.sql("SELECT kind FROM system.problems")]
    with pytest.raises(psycopg.errors.CannotConnectNow):
        readings.read(witness)

    absent.start()
    assert eventually(lambda: readings.read(witness)) == sorted(rows)
    assert eventually(lambda: readings.read(witness, layout=replica.layout)) == sorted(rows)


def test_a_range_of_time_verifies_only_the_windows_that_it_touches(cluster):
    for table in ["readings", "others"]:
        cluster.sql(readings.create(table, shards=1))
        readings.insert(cluster, [readings.row(-day * 86400) for day in range(3)], table)
    windows = sorted({(r.window_start, r.partition) for r in cluster.replicas()})
    [(first, oldest), (second, middle), (third, _)] = windows[:3]

    def verified(*flags):
        report = json.loads(trefoil("verify", "--json", "--url", cluster.url, *flags).stdout)
        return {replica["partition"] for replica in report["replicas"]}

    assert verified("--table", "readings", "--from", second, "--until", third) == {middle}
    assert verified("--table", "readings", "--until", readings.at(-86400)) == {oldest, middle}
    assert len(verified("--from", f"{first:%F}", "--until", f"{second:%F}")) == 2
    recent = "SELECT DISTINCT partition FROM trefoil_verify('readings', now() - interval '1 day')"
    assert {partition for (partition,) in cluster.sql(recent)} == {it for _, it in windows[2:]}
    for flags in [("--from", "soon"), ("--from", third, "--until", first), ("--table", "none")]:
        assert trefoil("verify", "--url", cluster.url, *flags, check=False).returncode != 0


@known_under_load("a query reads one replica, and no checksum shows what is wrong with it")
def test_a_replica_that_is_well_formed_but_wrong_is_never_served(cluster, tmp_path):
    replica, rows = swap_in_forgery(cluster, tmp_path)
    cluster.node(replica.node).start()
    cluster.settle()
    expect(readings.read(cluster, layout=replica.layout) == sorted(rows), "the forged value")
