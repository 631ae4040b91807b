"""A query goes only to the partitions that have its tags, and never misses one that has just been given them."""

import re
from concurrent.futures import ThreadPoolExecutor

from harness import eventually, readings, wait_until
from harness.readings import grid, row

DAY = 86_400


def asked(node, condition, **settings):
    """How many partitions a query is sent to. EXPLAIN waits for the directory, and so also fills it."""
    plan = node.sql(f"EXPLAIN SELECT count(*) FROM readings WHERE {condition}", **settings)
    return int(re.search(r"partitions: (\d+) of", "\n".join(line for (line,) in plan))[1])


def count(node, condition, **settings):
    return node.value(f"SELECT count(*) FROM readings WHERE {condition}", **settings)


def loaded(up, **options):
    cluster = up(3, **options)
    cluster.sql(readings.create(shards=8))
    readings.copy(cluster, grid([-DAY, 0], turbines=64, sensors=2))
    return cluster


def test_only_partitions_that_have_the_values_are_asked(up):
    node = loaded(up).node(1)
    for condition, partitions, rows in [
        ("turbine = 't007'", 2, 4),
        ("turbine IN ('t006', 't007', 'nobody')", 2, 8),
        ("turbine > 't061'", 2, 8),
        ("turbine LIKE '%007'", 2, 4),
        ("turbine ~ 'x'", 0, 0),
        ("turbine = 't007' AND sensor = 'x009'", 0, 0),
    ]:
        wait_until(lambda: asked(node, condition) == partitions, f"{condition} asks {partitions} partitions")
        assert count(node, condition) == rows, condition
    assert asked(node, "turbine = 't007'", shortcuts="off") == 16


def test_a_new_value_is_seen_at_once_through_any_node_and_not_before_its_stamp(up):
    cluster = loaded(up)

    def add_turbines(writer):
        reader = cluster.node(writer % 3 + 1)
        for number in range(12):
            # The same turbine comes to one site after another, most of which are in other shards.
            name, site = f"new{writer}-{number // 3}", number * 5 + writer
            condition = f"turbine = '{name}'" if number % 2 else f"turbine LIKE '%{name[1:]}'"
            asked(reader, condition)
            before = reader.value("SELECT trefoil_snapshot()")
            readings.insert(cluster.node(writer), [row(1, turbine=site)._replace(turbine=name, sensor=f"y{number}")])
            assert count(reader, condition) == number % 3 + 1
            asked(reader, condition)
            assert count(reader, condition, snapshot=before) == number % 3

    with ThreadPoolExecutor() as pool:
        list(pool.map(add_turbines, [1, 2, 3]))


def test_late_rows_in_sealed_partitions_are_seen_even_if_the_catalog_has_a_new_leader(up):
    cluster = loaded(up, seal_after="1s")
    leader = cluster.catalog_leader()
    reader, writer = [node for node in cluster.running() if node is not leader]
    for rows, second in enumerate([-DAY, 0]):
        wait_until(lambda: all(r.sealed for r in cluster.replicas()), "every partition is sealed")
        wait_until(lambda: asked(reader, "turbine = 'late'") == rows, "the directory is filled")
        readings.insert(writer, [row(second + 1)._replace(turbine="late")])
        if rows:
            leader.kill()
        assert eventually(lambda: count(reader, "turbine = 'late'")) == rows + 1


def test_a_search_for_the_latest_rows_stops_at_the_newest_window_that_settles_it(up):
    cluster = up(3)
    cluster.sql(readings.create(shards=2))
    rows = grid([-day * DAY for day in range(40)], turbines=4, sensors=2)
    # One sensor fell silent long ago, and another has lately sent only nulls.
    rows += [row(-30 * DAY, turbine=1, sensor=7, value=7.0)]
    rows += [row(-day * DAY, turbine=2, sensor=8, value=None if day < 3 else day) for day in range(5)]
    readings.copy(cluster, rows)
    node = cluster.node(1)
    for query, is_settled_early in [
        ("SELECT last(value, time) FROM readings WHERE turbine = 't001' AND sensor = 'x001'", True),
        ("SELECT last(value, time), max(time) FROM readings WHERE turbine = 't001' AND sensor = 'x007'", False),
        ("SELECT last(value, time) FROM readings WHERE sensor = 'x008'", False),
        ("SELECT last(value, time) FROM readings WHERE value = 7 AND sensor > 'x001'", False),
        ("SELECT sensor, last(value, time) FROM readings WHERE turbine = 't001' GROUP BY 1 ORDER BY 1", True),
        ("SELECT DISTINCT sensor FROM readings ORDER BY 1", True),
        ("SELECT DISTINCT site FROM readings ORDER BY 1", True),
        ("SELECT DISTINCT turbine, sensor FROM readings ORDER BY 1, 2", False),
        ("SELECT * FROM readings WHERE turbine = 't003' AND sensor = 'x000' ORDER BY time DESC LIMIT 1", False),
    ]:
        asked(node, "turbine = 't001'")
        assert node.sql(query, tiles="off") == node.sql(query, shortcuts="off"), query
        if is_settled_early:
            plan = "\n".join(line for (line,) in node.sql(f"EXPLAIN ANALYZE {query}", tiles="off"))
            assert int(re.search(r"blocks read: (\d+)", plan)[1]) < 10, plan
