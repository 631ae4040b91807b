"""What the previous release may have computed wrongly is computed again, or named."""

from harness import releases

PAIRS = "array_agg(turbine) AS turbines, array_agg(kw) AS powers"
DAILY = "CREATE MATERIALIZED VIEW {} WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', time) AS day, {} FROM r GROUP BY 1"


def doubted(cluster):
    messages = cluster.sql("SELECT message FROM system.problems WHERE kind = 'doubted_figures'")
    return sorted(message.split('"')[1] for (message,) in messages)


def test_live_buckets_are_computed_again_and_other_figures_are_named(up):
    with releases.previous():
        cluster = up(1, keep_free="0")
    cluster.sql("CREATE TABLE r (time timestamptz, turbine text, kw int, PRIMARY KEY (time, turbine)) WITH (time_window = '1 day')")
    cluster.sql("""INSERT INTO r SELECT day, turbine, kw FROM (VALUES ('a', 2), ('b', 1)) v (turbine, kw),
        unnest(ARRAY[timestamptz '2026-03-01Z', '2026-03-05Z']) day""")
    for name, calls in [("paired", PAIRS), ("sound", "min(kw) AS least")]:
        cluster.sql(DAILY.format(name, calls))
        cluster.sql(f"CALL refresh_continuous_aggregate('{name}', NULL, NULL)")
    cluster.sql(f"CREATE VIEW lists AS SELECT {PAIRS} FROM r; CREATE MATERIALIZED VIEW stored AS TABLE lists")
    cluster.sql("SELECT drop_chunks('r', older_than => timestamptz '2026-03-03Z')")
    powers = "SELECT powers FROM paired ORDER BY day"
    assert cluster.sql(powers) == [([1, 2],), ([1, 2],)]

    releases.upgrade(cluster)
    cluster.sql("FINISH UPGRADE")
    for _ in range(2):
        assert cluster.sql(powers) == [([1, 2],), ([2, 1],)]
        cluster.sql("CALL refresh_continuous_aggregate('paired', NULL, NULL)")
    assert doubted(cluster) == ["paired", "stored"]
    cluster.sql("REFRESH MATERIALIZED VIEW stored")
    assert doubted(cluster) == ["paired"]
