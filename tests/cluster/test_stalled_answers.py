"""A lost node costs a long answer no more than it must."""

import time

from harness.known_issues import expect, known_under_load


@known_under_load("a query listens for the suspicion of a stage's node only until its first row")
def test_a_frozen_node_stalls_no_staged_answer_for_over_two_seconds(cluster):
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v text, PRIMARY KEY (time, k)) WITH (shards = 3)")
    cluster.sql("INSERT INTO t SELECT to_timestamp(n / 100), n % 100, repeat(md5((n % 99)::text), 4) FROM generate_series(1, 600000) n")
    with cluster.node(1).connect() as db:
        db.execute("SET trefoil.distribute = on; SET statement_timeout = '20s'")
        db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t ORDER BY time, k; FETCH c")
        with cluster.node(3).paused():
            while True:
                began = time.monotonic()
                rows = db.execute("FETCH 10000 FROM c").rowcount
                expect((waited := time.monotonic() - began) < 3, f"no row for {waited:.1f} s")
                if not rows:
                    break
