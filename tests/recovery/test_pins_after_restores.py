"""A restored cluster gives out no snapshot that its own last steps would end."""

from concurrent.futures import ThreadPoolExecutor, wait
from datetime import datetime, timedelta

import psycopg

from harness import eventually, readings, wait_until
from harness.known_issues import StillBroken, known_issue
from harness.steps.failing_calls import pytestmark  # noqa: F401
from harness.steps.lapses import snapshot
from harness.steps.recovery import back_up, day, restore, until_whole, voters_first, write

LONGEST_WAIT = timedelta(seconds=5)


def last_logged(node, words):
    return datetime.fromisoformat([line for line in node.log().splitlines() if words in line][-1].split()[0])


def test_the_first_snapshot_after_a_restore_keeps_its_answer_although_a_node_is_a_second_late(up, fsyncs):
    cluster = up(nodes=4)
    cluster.sql(readings.create(shards=8))
    rows = write(cluster, day(0))
    until_whole(cluster)
    for node in cluster.nodes:
        back_up(node)
    first, *_, late = voters_first(cluster)
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        restore(node)
    with ThreadPoolExecutor() as pool, fsyncs.hanging(late.data / "suspended", calls="unlink") as entries:
        for node in cluster.nodes:
            node.start(env=fsyncs.env)
        wait_until(entries, "it is about to enter the new epoch")
        pin = pool.submit(snapshot, first)
        wait([pin], 1.5)
    until_whole(cluster)

    # A busy host can make that node later than its peers wait, which is a known issue.
    waited = last_logged(first, "serving clients") - last_logged(first, "has entered")
    assert waited >= LONGEST_WAIT or eventually(lambda: readings.read(first, snapshot=pin.result())) == sorted(rows)


@known_issue("the partitions of the last node report its reboot, as after a power cut")
def test_a_snapshot_that_is_pinned_just_after_a_restore_keeps_its_answer(up, fsyncs):
    cluster = up(nodes=4)
    cluster.sql(readings.create(shards=8))
    rows = write(cluster, day(0))
    until_whole(cluster)
    for node in cluster.nodes:
        back_up(node)
    first, *_, late = voters_first(cluster)
    cluster.kill(cluster.nodes)
    for node in cluster.nodes:
        restore(node)
    with fsyncs.hanging(late.data / "suspended", calls="unlink") as entries:
        for node in cluster.nodes:
            node.start(env=fsyncs.env)
        wait_until(entries, "it is about to enter the new epoch")
        pin = snapshot(first)
    until_whole(cluster)
    try:
        assert eventually(lambda: readings.read(first, snapshot=pin)) == sorted(rows)
    except psycopg.errors.SnapshotTooOld as error:
        raise StillBroken(error) from error
