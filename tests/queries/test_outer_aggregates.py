"""An aggregate over a chart's groups is finished by the replicas, wherever those groups' rows lie."""

from harness import readings
from harness.readings import at

#: Twenty minutes around midnight, where a window ends.
MIDNIGHT = 12 * 3600
SECONDS = range(MIDNIGHT - 600, MIDNIGHT + 600, 3)
#: The buckets' width, the inner tags, the inner measure, and the outer select list with its keys.
PANELS = [
    ("10 s", "turbine", "avg(value)", "bucket, sum(m)", "bucket"),
    ("7 s", "turbine, sensor", "last(value, time)", "bucket, sensor, avg(m), count(*) FILTER (WHERE m > 500)", "bucket, sensor"),
    ("7 s", "site", "max(value) - min(value)", "site, max(m), stddev(m)", "site"),
    ("13 s", "model", "count(DISTINCT turbine)", "model, sum(m), min(m)", "model"),
    ("13 s", "model", "stddev(value)", "bucket, max(m)", "bucket"),
    ("47 s", "turbine, sensor", "avg(value)", "bucket, sensor, sum(m)", "bucket, sensor"),
    ("1 min", "site", "max(value)", "site, avg(m)", "site"),
    ("11 min", "turbine", "sum(value / 3)", "bucket, sum(m)", "bucket"),
    ("11 min", "turbine", "min(value)", "count(*), avg(m)", "()"),
]


def sql(table, panel, first):
    width, tags, measure, outer, keys = panel
    inner = f"""SELECT date_bin('{width}', time) AS bucket, {tags}, {measure} AS m FROM {table}
        WHERE time >= '{at(first)}' GROUP BY 1, {tags}"""
    return f"SELECT {outer} FROM ({inner}) AS parts" + f" GROUP BY {keys}" * (keys != "()") + " ORDER BY 1, 2"


def check(cluster, table, first):
    for panel in PANELS:
        query = sql(table, panel, first)
        # A query that runs in stages leaves nothing to the store.
        expected = cluster.sql(query, distribute="on")
        for settings in [{}, {}, {"layout": "by_region"}, {"shortcuts": "off"}]:
            assert cluster.node(1).sql(query, **settings) == expected, (query, settings)


def test_the_replicas_are_given_the_outer_aggregate(shared_cluster):
    shared_cluster.sql(readings.create("planned"))
    for panel in PANELS:
        plan = "\n".join(line for line, in shared_cluster.sql(f"EXPLAIN {sql('planned', panel, 0)}"))
        assert "Of those: by=" in plan and "AggregateExec" not in plan, plan


def test_a_refresh_sees_new_rows_corrections_and_a_turbine_that_has_moved(shared_cluster):
    shared_cluster.sql(readings.create("moving"))
    readings.copy(shared_cluster, readings.grid(SECONDS[:-20], turbines=24, sensors=2), "moving")
    check(shared_cluster, "moving", SECONDS[0])
    readings.copy(shared_cluster, readings.grid(SECONDS[-20:], turbines=24, sensors=2), "moving")
    readings.copy(shared_cluster, [readings.row(SECONDS[50], turbine=3, value=1e4)], "moving")
    check(shared_cluster, "moving", SECONDS[5])
    # One is in a bucket that the node has finished, and the other in the last.
    for second, sensor in [(SECONDS[200], 0), (SECONDS[-1], 1)]:
        readings.copy(shared_cluster, [readings.row(second, turbine=5, sensor=sensor, value=-1.0)], "moving")
    check(shared_cluster, "moving", SECONDS[0])
    # Of so many sites, some are in another shard than its own.
    elsewhere = [readings.row(SECONDS[300] + 1, turbine=3, value=site)._replace(site=f"s{site:03}") for site in range(12)]
    readings.copy(shared_cluster, elsewhere, "moving")
    check(shared_cluster, "moving", SECONDS[10])
    readings.copy(shared_cluster, [row._replace(value=7.0) for row in elsewhere], "moving")
    check(shared_cluster, "moving", SECONDS[15])


def test_a_million_inner_groups_are_not_read_again(shared_cluster):
    shared_cluster.sql("CREATE TABLE many (time timestamptz, k integer, v float8, PRIMARY KEY (time, k))")
    shared_cluster.sql(f"""INSERT INTO many SELECT timestamptz '{at(0)}' + s * interval '1 s', k, s % 7
        FROM generate_series(0, 999) s, generate_series(1, 1000) k""")
    query = """SELECT b, sum(m) FROM (SELECT date_bin('1 s', time) b, k, avg(v) m FROM many GROUP BY 1, 2) q
        GROUP BY 1 ORDER BY 1"""
    node, blocks = shared_cluster.node(1), []
    for _ in range(2):
        assert [total for _, total in node.sql(query)] == [1000.0 * (second % 7) for second in range(1000)]
        blocks.append(node.value("SELECT blocks FROM system.queries WHERE sql LIKE 'SELECT b, %' ORDER BY id DESC LIMIT 1"))
    assert blocks[1] < blocks[0] / 4, blocks
