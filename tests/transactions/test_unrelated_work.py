"""A transaction is failed or held up only by a living one that changes its rows."""

from concurrent.futures import wait

from psycopg import errors

from harness.known_issues import broken_by, expect, known_issue, known_under_load
from harness.steps.transactions import in_background


@known_issue("beyond 1,024 repeated rows, the record blames every series")
def test_an_update_commits_although_many_other_rows_were_written_again(node, db):
    db.execute("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT k, 0 FROM generate_series(0, 2000) k")
    db.execute("BEGIN; UPDATE t SET n = 1 WHERE k = 0")
    node.sql("INSERT INTO t SELECT k, 0 FROM generate_series(1, 2000) k ON CONFLICT (k) DO UPDATE SET n = excluded.n")
    with broken_by(errors.SerializationFailure):
        db.execute("COMMIT")


@known_under_load("a node keeps its locks until it has been silent for 5 s")
def test_the_locks_of_a_lost_node_stall_no_write_for_over_two_seconds(cluster):
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
    leader = cluster.catalog_leader()
    lost = next(node for node in cluster.nodes if node is not leader)
    with leader.connect() as other, lost.connect() as holder:
        holder.execute("BEGIN; UPDATE t SET n = 1")
        lost.kill()
        update = in_background(other, "UPDATE t SET n = 2")
        late = wait([update], 2).not_done
        assert update.result(30) == "UPDATE 1"
        holder.close()
    expect(not late, "the update waited for over 2 s")
