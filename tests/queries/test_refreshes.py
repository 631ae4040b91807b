"""Panels that are more than a grouped aggregate are refreshed from tiles and templates, and stay right."""

import random

from harness import readings
from harness.readings import at

#: Twenty minutes around midnight, where a window ends.
MIDNIGHT = 12 * 3600
SECONDS = range(MIDNIGHT - 600, MIDNIGHT + 600, 2)
TURBINES = 12
STEPS = """(SELECT time, site, turbine, value, lag(value) OVER w AS before, lag(time) OVER w AS since
    FROM {rows} WINDOW w AS (PARTITION BY turbine ORDER BY time)) AS steps"""
#: Each with what its plan shows, if the store does it.
PANELS = {
    f"SELECT * FROM {STEPS} WHERE value <> before ORDER BY time DESC, turbine LIMIT 30": "trefoil_steps",
    f"SELECT * FROM {STEPS} WHERE value IS DISTINCT FROM before ORDER BY time DESC, turbine LIMIT 3": "trefoil_steps",
    f"SELECT * FROM {STEPS} WHERE value > before OR before IS NULL ORDER BY time, turbine LIMIT 40": "trefoil_steps",
    f"SELECT turbine, sum(time - since) FROM {STEPS} WHERE value > 2 AND before < 1 GROUP BY 1 ORDER BY 1": "trefoil_steps",
    f"SELECT site, count(*) FROM {STEPS} WHERE value > 1.5 AND before <= 1.5 GROUP BY 1 ORDER BY 1": "trefoil_step_count",
    f"SELECT count(*) FROM {STEPS} WHERE value > 1e9 AND before <= 1e9": "trefoil_step_count",
    f"SELECT count(*) FROM {STEPS} WHERE value >= 0 AND coalesce(before, 0) < 1": "trefoil_steps",
    """SELECT count(*), sum(before) FROM (SELECT coalesce(value, 7) AS own, lag(coalesce(value, 7)) OVER (ORDER BY time)
        AS before FROM {rows} AND turbine = 't005') AS steps WHERE own <> before""": "trefoil_steps",
    """SELECT turbine, average(time_weight('Linear', time, value)), delta(counter_agg(time, value)),
        num_changes(counter_agg(time, value)) FROM {rows} GROUP BY 1 ORDER BY 1""": "trefoil_delta",
    """SELECT date_bin('70 s', time), model, integral(time_weight('LOCF', time, value)) FROM {rows} AND value < 4
        GROUP BY 1, 2 ORDER BY 1, 2""": "trefoil_integral",
    "SELECT time, turbine, value FROM {rows} AND value > 4.5 ORDER BY time DESC, turbine LIMIT 5": "",
    "SELECT time, value FROM {rows} AND value > 0 ORDER BY time LIMIT 7 OFFSET 2": "",
    "SELECT time, turbine FROM {rows} ORDER BY time DESC, turbine LIMIT 20": "",
    """SELECT bucket, n, level FROM generate_series(date_bin('5 s', timestamptz '{first}'), '{last}', '5 s')
        WITH ORDINALITY AS axis(bucket, n) LEFT JOIN (SELECT date_bin('5 s', time) AS bucket, avg(value) AS level
        FROM {rows} AND value > 3 GROUP BY 1) AS levels USING (bucket) ORDER BY 1""": "",
    """SELECT time_bucket_gapfill('5 s', time), turbine, locf(avg(value), treat_null_as_missing => true),
        interpolate(max(value)) FROM {rows} AND value > 2 GROUP BY 1, 2 ORDER BY 1, 2""": "",
    """SELECT date_bin('4 s', time), model, approx_median(value), count(DISTINCT value), count(DISTINCT turbine)
        FROM {rows} GROUP BY 1, 2 ORDER BY 1, 2""": "",
    "SELECT turbine, avg(value), approx_median(value) FROM {rows} GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 2": "",
    "SELECT turbine, min(value) FILTER (WHERE model <> 'm1') FROM {rows} GROUP BY 1 ORDER BY 2, 1 LIMIT 1 OFFSET 1": "",
    "SELECT turbine, max(value) FILTER (WHERE model <> 'm1') FROM {rows} GROUP BY 1 ORDER BY 2 DESC, 1 DESC LIMIT 1": "",
    "SELECT turbine, count(*) FROM {rows} GROUP BY 1 ORDER BY 2, 1 LIMIT 1": "",
    "SELECT model, count(DISTINCT turbine), count(DISTINCT site) FROM {rows} GROUP BY 1 ORDER BY 2, 1 LIMIT 2": "",
    """SELECT b, site, sum(m), stddev(m) FROM (SELECT date_bin('2 s', time) AS b, site, turbine, avg(value) AS m
        FROM {rows} GROUP BY 1, 2, 3) AS means GROUP BY 1, 2 ORDER BY 1, 2""": "",
}


def sql(panel, table, first):
    first, last = at(first), at(SECONDS[-1] + 1)
    return panel.format(rows=f"{table} WHERE time >= '{first}' AND time < '{last}'", first=first, last=last)


def states(seconds):
    def state(second, turbine):
        spell = (second + 7 * turbine) // (40 + 9 * turbine)
        return None if spell % 11 == 3 else float(spell * spell % 5)

    return [
        readings.row(second, turbine=turbine)._replace(value=state(second, turbine))
        for second in seconds
        for turbine in range(TURBINES)
    ]


def test_the_store_is_left_the_steps_and_the_node_all_the_rest(shared_cluster):
    shared_cluster.sql(readings.create("planned"))
    readings.copy(shared_cluster, [row for row in states(SECONDS) if row.turbine == "t005"], "planned")
    node = shared_cluster.node(1)
    for panel, call in PANELS.items():
        plan = "\n".join(line for line, in node.sql(f"EXPLAIN {sql(panel, 'planned', SECONDS[0])}"))
        assert not call or call in plan.partition("Totals:")[2], plan
        for first in SECONDS[:2]:
            node.sql(query := sql(panel, "planned", first))
        how = node.value("SELECT plan FROM system.queries WHERE sql LIKE '%FROM plann' || 'ed%' ORDER BY id DESC LIMIT 1")
        assert how == "cached", query


def test_a_refresh_sees_late_rows_corrections_and_a_turbine_that_is_in_two_places(shared_cluster):
    def check(first, is_in_order=True):
        for panel, call in PANELS.items():
            query = sql(panel, "changing", first)
            # A query that runs in stages leaves nothing to the store.
            expected = shared_cluster.sql(query, distribute="on")
            for settings in [{}, {"layout": "by_region"}]:
                assert shared_cluster.node(1).sql(query, **settings) == expected, (query, settings)
            # A model's turbines are in several shards.
            if call and is_in_order and "model" not in panel:
                assert any("Totals:" in line for line, in shared_cluster.node(1).sql(f"EXPLAIN ANALYZE {query}")), query

    shared_cluster.sql(readings.create("changing"))
    readings.copy(shared_cluster, states(SECONDS[:-30]), "changing")
    check(SECONDS[0])
    dice = random.Random(1)
    for turn in range(3):
        readings.copy(shared_cluster, states(SECONDS[-30:][10 * turn :][:10]), "changing")
        for _ in range(6):
            second, turbine = dice.randrange(SECONDS[-200], SECONDS[-1]), dice.randrange(TURBINES)
            readings.copy(shared_cluster, [readings.row(second, turbine=turbine, value=dice.uniform(0, 9))], "changing")
        check(SECONDS[7 * turn])
    shared_cluster.sql(f"DELETE FROM changing WHERE turbine = 't005' AND time BETWEEN '{at(SECONDS[400])}' AND '{at(SECONDS[520])}'")
    check(SECONDS[30])
    elsewhere = [
        readings.row(SECONDS[-20 - site] + 1, turbine=5, value=site)._replace(site=f"s{site:03}") for site in range(12)
    ]
    readings.copy(shared_cluster, elsewhere, "changing")
    check(SECONDS[35], is_in_order=False)


def test_a_row_off_the_beat_is_a_step_although_the_rows_around_it_are_alike(shared_cluster):
    def check(changes):
        for panel, call in PANELS.items():
            if call and "model" not in panel:
                query = sql(panel, "offbeat", SECONDS[0])
                expected = shared_cluster.sql(query, distribute="on")
                for layout in ["by_time", "by_region", "by_sensor"]:
                    assert node.sql(query, layout=layout, tiles="off") == expected, (query, layout)
                assert any("Totals:" in line for line, in node.sql(f"EXPLAIN ANALYZE {query}")), query
        counters = "SELECT num_changes(counter_agg(time, value)) FROM offbeat GROUP BY turbine ORDER BY turbine"
        assert [count for count, in node.sql(counters)] == changes

    node, changes = shared_cluster.node(1), [1] * TURBINES
    shared_cluster.sql(readings.create("offbeat"))
    rows = [readings.row(second, turbine=it, value=2.0 + (second > SECONDS[77])) for second in SECONDS for it in range(TURBINES)]
    readings.copy(shared_cluster, rows, "offbeat")
    # Among equal rows, next to a step, and in place of a row. Each stays in memory, while the rows around it are in a file.
    for turbine, second in [(5, SECONDS[200] + 1), (3, SECONDS[78] + 1), (7, SECONDS[450])]:
        shared_cluster.sql("CHECKPOINT")
        check(changes)
        readings.copy(shared_cluster, [readings.row(second, turbine=turbine, value=0.5)], "offbeat")
        changes[turbine] += 2
        check(changes)


def test_a_chart_that_is_zoomed_keeps_its_plan(shared_cluster):
    shared_cluster.sql(readings.create("zoomed"))
    readings.copy(shared_cluster, states(SECONDS), "zoomed")
    node = shared_cluster.node(1)
    for bucket in ["date_bin(interval '{0} s', time)", "time_bucket('{0} s', time)", "floor(extract(epoch from time) / {0}) * {0}"]:
        for panel in [f"SELECT {bucket}, avg(value) FROM {{rows}} GROUP BY {key} ORDER BY 1" for key in (1, bucket)]:
            for turn, seconds in enumerate([5, 7, 600]):
                query = sql(panel.replace("{0}", str(seconds)), "zoomed", SECONDS[0])
                answer = node.sql(query)
                how = node.value("SELECT plan FROM system.queries WHERE sql LIKE '%FROM zoom' || 'ed%' ORDER BY id DESC LIMIT 1")
                assert how == "cached" or turn == 0, query
                assert answer == node.sql(query, plan_cache="off", shortcuts="off"), query
