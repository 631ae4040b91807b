"""Three replicas hold three orders, and each query goes to the one that reads least."""

import math
import re
from collections import Counter

import psycopg
import pytest

from harness import readings, trefoil, wait_until
from harness.readings import LAYOUTS, ORDERS, at, grid

#: For each layout, a condition that suits it, in SQL and in Python.
CONDITIONS = {
    "by_time": (
        f"time >= '{at(300)}' AND time < '{at(305)}'",
        lambda row: at(300) <= row.time < at(305),
    ),
    "by_region": (
        "region = 'r1' AND model = 'm2'",
        lambda row: (row.region, row.model) == ("r1", "m2"),
    ),
    "by_sensor": ("sensor = 'x007'", lambda row: row.sensor == "x007"),
}


def explain(cluster, query, **settings):
    return "\n".join(str(cell) for row in cluster.sql(query, **settings) for cell in row)


def test_inspect_shows_the_same_rows_stored_in_three_orders(cluster):
    cluster.sql(readings.create(shards=1))
    rows = grid(10)
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")

    stored = {}
    for replica in [replica for replica in cluster.replicas() if replica.rows]:
        [segment] = cluster.inspect(replica, rows=len(rows))
        assert segment["order"] == ORDERS[replica.layout]
        stored[replica.layout] = readings.stored_rows(segment)
        assert stored[replica.layout] == readings.sorted_for(segment, rows)
        assert ", ".join(segment["order"]) in trefoil("inspect", cluster.folder_of(replica)).stdout
    assert len({tuple(rows) for rows in stored.values()}) == 3


def test_each_kind_of_query_reads_the_fewest_blocks_on_its_own_layout_and_is_routed_there(up):
    # On a busy machine any replica may be late, and the router is then right to go to another.
    cluster = up(tolerated_wait="1m")
    cluster.sql(readings.create(shards=2))
    rows = grid(600, turbines=48, sensors=40)
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")

    for own, (condition, passes) in CONDITIONS.items():
        query = f"SELECT count(*), sum(value) FROM readings WHERE {condition}"
        values = [row.value for row in rows if passes(row)]

        read = {}
        for layout in LAYOUTS:
            assert cluster.sql(query, layout=layout) == [(len(values), math.fsum(values))]
            plan = explain(cluster, f"EXPLAIN ANALYZE {query}", layout=layout, shortcuts="off")
            assert re.findall(r"chosen: (\w+)", plan) == [layout]
            read[layout] = int(re.search(r"blocks read: (\d+)", plan)[1])
        assert all(0 < read[own] < read[other] for other in LAYOUTS if other != own), read

        for node in cluster.nodes:
            plan = explain(node, f"EXPLAIN ANALYZE {query}", shortcuts="off")
            assert re.findall(r"chosen: (\w+)", plan) == [own], plan
            assert int(re.search(r"blocks read: (\d+)", plan)[1]) == read[own]
            estimates = {k: int(n) for k, n in re.findall(r"(\w+): (\d+) blocks? estimated", plan)}
            assert sorted(estimates) == sorted(LAYOUTS)
            assert min(estimates, key=estimates.get) == own


def test_a_query_falls_back_when_its_layout_is_lost_unless_it_insists(cluster):
    cluster.sql(readings.create(shards=1))
    rows = grid(10)
    readings.copy(cluster, rows)
    cluster.settle()
    [lost] = [r for r in cluster.replicas() if r.rows and r.layout == "by_sensor"]
    cluster.node(lost.node).kill()

    query = "SELECT count(*) FROM readings WHERE sensor = 'x001'"
    assert cluster.value(query) == len(rows) / 4
    with pytest.raises(psycopg.errors.CannotConnectNow):
        cluster.value(query, layout="by_sensor")


def test_layouts_and_leaders_are_spread_evenly_over_six_nodes(up):
    cluster = up(nodes=6)
    cluster.sql(readings.create(shards=12))
    readings.copy(cluster, grid(1, turbines=400, sensors=1))
    cluster.settle()

    def window():
        return [r for r in cluster.replicas() if r.window_start == at(-12 * 3600)]

    held = Counter((replica.node, replica.layout) for replica in window())
    assert held == {(node, layout): 2 for node in range(1, 7) for layout in LAYOUTS}
    assert len({(replica.partition, replica.node) for replica in window()}) == 36
    assert len({(replica.partition, replica.layout) for replica in window()}) == 36

    def each_node_leads_two():
        return Counter(r.node for r in window() if r.leader) == dict.fromkeys(range(1, 7), 2)

    wait_until(each_node_leads_two, "each node leads two partitions")
    cluster.node(4).kill()
    wait_until(lambda: sum(r.node != 4 for r in window() if r.leader) == 12, "others lead")
    cluster.node(4).start()
    wait_until(each_node_leads_two, "the restarted node leads its two again")


def test_inspect_shows_each_layouts_grain_whether_derived_or_declared(cluster):
    cluster.sql(readings.create(shards=1).rstrip().rstrip(")") + ", grains = 'by_region = 20 seconds')")
    rows = grid(90, turbines=2, sensors=3)
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")

    grains = {}
    for replica in [replica for replica in cluster.replicas() if replica.rows]:
        segment = max(cluster.inspect(replica, rows=len(rows)), key=lambda segment: segment["rows"])
        stored = readings.stored_rows(segment)
        assert stored == readings.sorted_for(segment, stored)
        grains[replica.layout] = segment["grain"] / 1e6
        assert f"grain  {grains[replica.layout]:.0f}s" in trefoil("inspect", segment["path"]).stdout
    assert grains == {"by_time": 30, "by_region": 20, "by_sensor": 300}
