"""A disk whose reads stall holds up no query, since the other two nodes have every row."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors

from harness import PATIENCE, Cluster, Node, readings
from harness.fsync import Fsyncs
from harness.known_issues import StillBroken, expect, known_under_load
from harness.readings import grid
from harness.steps.failing_calls import pytestmark  # noqa: F401
from harness.steps.transactions import in_background

QUERIES, ROUNDS, PROMISED_SECONDS = 16, 5, 2


# Not strict, since a round passes if its scans happen to go to the other nodes.
@pytest.mark.xfail(strict=False, raises=StillBroken, reason="it plans on the threads that its own reads hold")
def test_queries_through_a_node_whose_reads_stall_are_answered_by_the_others(unstarted, fsyncs: Fsyncs) -> None:
    cluster: Cluster = unstarted(threads=2).start(fsyncs.env)
    cluster.sql(readings.create(shards=8))
    readings.copy(cluster, rows := grid(200))
    cluster.sql("CHECKPOINT")
    cluster.settle()
    node = cluster.node(1)

    def is_answered(least: int) -> bool:
        query = "SELECT count(*) FROM readings WHERE value * value > %s"
        try:
            count = node.value(query, [least + 0.005], shortcuts="off")
        except (errors.InsufficientResources, errors.CannotConnectNow):
            return False
        assert count == sum(row.value * row.value > least + 0.005 for row in rows)
        return True

    for _ in range(ROUNDS):
        with ThreadPoolExecutor(QUERIES) as threads, fsyncs.hanging(f"{node.data}/*.segment", calls="read"):
            answers = [threads.submit(is_answered, least) for least in range(QUERIES)]
            late = wait(answers, timeout=PROMISED_SECONDS).not_done
        refused = [answer for answer in answers if not answer.result()]
        if late or refused:
            raise StillBroken(f"{len(late)} queries were late, and {len(refused)} refused")


def leader_and_another(cluster: Cluster) -> tuple[Node, Node]:
    """Leaves the table's one partition in files, so that it has to be read."""
    cluster.sql("CHECKPOINT")
    cluster.settle()
    [leader] = [cluster.node(it.node) for it in cluster.replicas("t") if it.rows and it.leader]
    return leader, next(node for node in cluster.nodes if node is not leader)


@known_under_load("another replica is asked only if the first one's pings are late")
def test_a_transaction_through_a_sound_node_goes_on_while_its_leaders_reads_hang(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    cluster.sql("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT k, k FROM generate_series(1, 30000) k")
    leader, other = leader_and_another(cluster)
    with other.connect() as db:
        with fsyncs.hanging(f"{leader.data}/replicas/*", calls="read"):
            commit = in_background(db, "BEGIN; INSERT INTO t VALUES (0, 0), (5, 0) ON CONFLICT DO NOTHING; COMMIT")
            late = wait([commit], 2 * PROMISED_SECONDS).not_done
        commit.result(PATIENCE)
    expect(not late, "it waited for the leader's disk")


@known_under_load("a leader hands over if a flush hangs, and not if it applies nothing")
def test_a_leader_that_cannot_apply_since_its_reads_hang_hands_over(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    cluster.sql("CREATE TABLE t (time timestamptz, k int, v float8, PRIMARY KEY (time, k)) WITH (shards = 1)")
    batch = "INSERT INTO t SELECT to_timestamp({} + n / 500), n % 500, random() FROM generate_series(0, 49999) n"
    cluster.sql(batch.format(0))
    leader, other = leader_and_another(cluster)
    with other.connect() as db:
        with fsyncs.hanging(f"{leader.data}/replicas/*", calls="read"):
            db.execute("INSERT INTO t VALUES (to_timestamp(1), 1, 2)")
            writes = (in_background(db, batch.format(100 * number)) for number in range(1, 13))
            late = next((write for write in writes if wait([write], 2 * PROMISED_SECONDS).not_done), None)
        if late:
            late.result(PATIENCE)
    expect(not late, "a batch waited for the leader's disk")
