"""The cures that are advised for a table that lacks rows work."""

import pytest
from psycopg import errors

from harness import eventually
from harness.known_issues import broken_by, known_under_load
from harness.steps.incomplete_copies import holders_and_others
from harness.steps.recovery import back_up, restore_all, until_whole


@known_under_load("TRUNCATE first stores the aggregate's buckets, and so reads the table")
def test_truncate_mends_a_table_whose_aggregate_has_a_policy(up):
    cluster = up(nodes=4)
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v int) WITH (shards = 1); CREATE TABLE other (n int) WITH (shards = 1)")
    cluster.sql("INSERT INTO t VALUES ('2026-01-01Z', 1); INSERT INTO other VALUES (1)")
    until_whole(cluster)
    early, (late,) = holders_and_others(cluster, "t")
    for node in early:
        back_up(node)
        until_whole(cluster)
    late.sql("CREATE MATERIALIZED VIEW m WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', time), sum(v) FROM t GROUP BY 1 WITH NO DATA")
    late.sql("SELECT add_continuous_aggregate_policy('m', start_offset => INTERVAL '1 day', end_offset => NULL, schedule_interval => INTERVAL '1 hour')")
    late.sql("UPDATE t SET v = 2; UPDATE other SET n = 2")
    cluster.settle()
    back_up(late)
    restore_all(cluster)
    until_whole(cluster)
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        eventually(lambda: late.sql("TABLE t"))
    with broken_by(errors.ObjectNotInPrerequisiteState, "forced recovery"):
        late.sql("TRUNCATE t")
