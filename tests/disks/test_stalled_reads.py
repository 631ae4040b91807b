"""A disk whose reads stall holds up no query, since the other two nodes have every row."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors

from harness import Cluster, readings
from harness.fsync import Fsyncs
from harness.known_issues import StillBroken
from harness.readings import grid
from harness.steps.failing_calls import pytestmark  # noqa: F401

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
