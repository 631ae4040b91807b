"""A cluster of the previous release is upgraded one node at a time while it serves, and can go back until that is finished."""

import shutil
import urllib.request

import psycopg
import pytest

from harness import Load, readings, releases, trefoil, wait_until
from harness.releases import FORMAT, PREVIOUS_FORMAT, assert_catalogs_agree, current, previous, restart
from harness.steps.repair import assert_sound
from old_data import objects, since_18

VISITOR = {"user": "visitor", "password": "visitor-secret"}
#: Each sends replicas, or other nodes' stages, functions and states that both releases must know alike.
QUERIES = [
    """SELECT site, count(*), count(DISTINCT value), sum(value), avg(value), min(value), max(value), stddev(value),
        first(value, time), last(value, time), corr(value, value * value), percentile_cont(0.9) WITHIN GROUP (ORDER BY value)
        FROM fixed GROUP BY 1 ORDER BY 1""",
    """SELECT sensor, bool_and(value > 1), bool_or(value > 1000), every(value >= 0), bit_and(value::int), bit_or(value::int),
        string_agg(DISTINCT model, ',' ORDER BY model) FROM fixed GROUP BY 1 ORDER BY 1""",
    """SELECT time_bucket('7 s', time), region, avg(greatest(value, 500) * 2), max(least(value, 100)),
        count(*) FILTER (WHERE value > 900) FROM fixed GROUP BY ROLLUP (1, 2) ORDER BY 1, 2""",
    "SELECT DISTINCT ON (turbine) turbine, time, value FROM fixed WHERE sensor = 'x001' ORDER BY turbine, time DESC",
    "SELECT upper(turbine) || sensor, round(value::numeric, 1) FROM fixed WHERE site ~ '[13]$' ORDER BY 2 DESC, 1 LIMIT 20",
    """SELECT turbine, max(step) FROM (SELECT turbine, value - lag(value) OVER (PARTITION BY site, turbine, sensor ORDER BY time)
        AS step FROM fixed) a GROUP BY 1 ORDER BY 1""",
    """SELECT a.model, count(*), sum(a.value - b.value) FROM fixed a JOIN fixed b USING (time, value) GROUP BY 1 ORDER BY 1""",
]


def formats(cluster):
    return cluster.sql("SELECT format, newest_format FROM system.nodes ORDER BY node")


def answers(node):
    return [node.sql(query, distribute=distribute) for query in QUERIES for distribute in ("on", "off")]


def with_fixed_rows(up):
    with previous():
        cluster = up(keep_free="0")
    cluster.sql(readings.create("fixed"))
    readings.copy(cluster, readings.grid(30), "fixed")
    return cluster


def assert_commits_and_withdrawals_work(cluster):
    """Through each node in turn, as seen through all."""
    for node in cluster.nodes:
        node.sql("GRANT SELECT ON tally TO visitor")
        before = node.value("SELECT sum(n) FROM tally")
        node.sql("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE tally SET n = n + 1; DELETE FROM tally WHERE n < 0; COMMIT")
        for other in cluster.nodes:
            with other.connect(**VISITOR) as visitor:
                assert visitor.execute("SELECT sum(n) FROM tally").fetchall() == [(before + 20,)]
        node.sql("REVOKE SELECT ON tally FROM visitor")
        for other in cluster.nodes:
            with other.connect(**VISITOR) as visitor, pytest.raises(psycopg.errors.InsufficientPrivilege):
                visitor.execute("TABLE tally")


def assert_tables_grow(cluster, stage):
    """Through each node, by a collector's new field and by a transaction that has rows too."""
    for node in cluster.nodes:
        name, url = f"{stage}_{node.number}", f"http://127.0.0.1:{node.http_port}/api/v2/write?bucket=first"
        urllib.request.urlopen(url, f"fed,source={name} {name}=1".encode()).close()
        node.sql(f"BEGIN; ALTER TABLE tally ADD {name} int; UPDATE tally SET {name} = 1; COMMIT")
        for other in cluster.nodes:
            assert other.sql(f"SELECT (SELECT sum({name}) FROM fed), sum({name}) FROM tally") == [(1, 20)]


def test_a_cluster_under_load_is_upgraded_put_back_and_upgraded_again(up):
    cluster = with_fixed_rows(up)
    first, second, third = cluster.nodes
    expected, schemas = answers(first), ["old"]
    objects.create(cluster.nodes, "old")
    since_18.create(cluster.nodes, "old")
    cluster.sql(readings.create(shards=2))
    cluster.sql("CREATE USER visitor PASSWORD 'visitor-secret'; CREATE TABLE tally (time timestamptz PRIMARY KEY, n int) WITH (time_window = '1 day')")
    cluster.sql("INSERT INTO tally SELECT timestamptz '2026-03-01Z' + n * interval '3 hours', 0 FROM generate_series(1, 20) a(n)")

    def assert_serves(stage, makes_objects=False):
        load.advance()
        if makes_objects:
            objects.create(cluster.nodes, stage)
            schemas.append(stage)
        assert_tables_grow(cluster, stage)
        assert_commits_and_withdrawals_work(cluster)
        for node in cluster.nodes:
            assert answers(node) == expected, node
            since_18.assert_whole(node, "old")
            for schema in schemas:
                objects.assert_whole(node, schema)

    with Load(cluster.nodes) as load:
        restart(first, current)
        assert "FINISH UPGRADE" in trefoil("status", "--url", first.url).stdout
        for node in (first, second):
            with pytest.raises(psycopg.Error, match="not ready for the upgrade"):
                node.sql("FINISH UPGRADE")
        assert_serves("one_new", makes_objects=True)

        restart(second, current)
        restart(third, previous)
        assert formats(cluster) == [(PREVIOUS_FORMAT, FORMAT)] * 2 + [(PREVIOUS_FORMAT, PREVIOUS_FORMAT)]
        assert_serves("two_new", makes_objects=True)

        # The new release alone writes files, which the old one must then read.
        restart(third, current)
        cluster.sql("CHECKPOINT")
        for node in cluster.nodes:
            restart(node, previous)
        assert_serves("put_back")
        assert_catalogs_agree(cluster)

        for node in cluster.nodes:
            restart(node, current)
        cluster.sql("FINISH UPGRADE")
        releases.until_current_format(cluster)
        assert "UPGRADE" not in trefoil("status", "--url", first.url).stdout
        assert_serves("finished")
    for schema in schemas:
        objects.assert_can_change(cluster, schema)
    assert cluster.value("SELECT max(incarnation) FROM system.nodes") == 0
    assert_catalogs_agree(cluster)
    assert_sound(cluster, load)


def test_a_statement_that_needs_the_new_format_is_refused_and_listed_until_then(up):
    with previous():
        cluster = up()
    first, *others = cluster.nodes
    restart(first, current)
    since_18.create(cluster.nodes, "mixed", since_18.STATEMENTS)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="must wait until the upgrade is finished"):
        since_18.create([first], "mixed", [since_18.THINNING])
    assert first.value("SELECT count(*) FROM mixed_work.wind") == 192
    assert "only after FINISH UPGRADE: old rows can be deleted" in trefoil("status", "--url", first.url).stdout

    for node in others:
        restart(node, current)
    first.sql("FINISH UPGRADE")
    since_18.create([others[0]], "mixed", [since_18.THINNING])
    since_18.assert_whole(first, "mixed")
    assert_catalogs_agree(cluster)


def test_an_empty_node_of_either_release_is_filled_by_the_other(up):
    cluster = with_fixed_rows(up)
    objects.create(cluster.nodes, "old")
    first, second, third = cluster.nodes

    def empty(node, release):
        node.kill()
        shutil.rmtree(node.data)
        with release():
            node.start()
        wait_until(lambda: cluster.value(f"SELECT incarnation FROM system.nodes WHERE node = {node.number}"), "it is back")
        trefoil("status", "--wait", "--url", node.url)
        objects.assert_whole(node, "old")
        cluster.verify()

    empty(third, current)
    restart(first, current)
    empty(second, previous)
    for layout in readings.LAYOUTS:
        assert sorted(second.sql("TABLE fixed", layout=layout)) == sorted(readings.grid(30))


def test_until_it_is_finished_backups_go_back_too_and_then_the_old_program_is_refused(up, tmp_path):
    cluster = with_fixed_rows(up)
    since_18.create(cluster.nodes, "old")
    releases.upgrade(cluster)
    trefoil("backup", tmp_path / "before", "--url", cluster.url)
    with previous():
        other = up(1)
        trefoil("restore", tmp_path / "before", "--url", other.url)
    since_18.assert_whole(other, "old")

    node = cluster.node(3)
    node.kill()
    with pytest.raises(psycopg.Error, match="node 3 is not ready for the upgrade"):
        cluster.sql("FINISH UPGRADE")
    node.start()
    trefoil("status", "--wait", "--url", node.url)
    cluster.sql("FINISH UPGRADE")
    node.kill()
    with previous():
        refusal = trefoil("node", "--config", node.dir / "config.toml", check=False)
    assert refusal.returncode and f"format version {FORMAT}" in refusal.stderr
    node.start()
    trefoil("status", "--wait", "--url", node.url)

    # A backup of the new format waits for the end of the other cluster's upgrade.
    trefoil("backup", tmp_path / "after", "--url", cluster.url)
    with previous():
        unfinished = up(1)
    releases.upgrade(unfinished)
    assert "FINISH UPGRADE" in trefoil("restore", tmp_path / "after", "--url", unfinished.url, check=False).stderr
    unfinished.sql("FINISH UPGRADE")
    trefoil("restore", tmp_path / "after", "--url", unfinished.url)
    since_18.assert_whole(unfinished, "old")
