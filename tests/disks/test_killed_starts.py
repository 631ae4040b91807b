"""Killing a node is no reboot, wherever it strikes."""

from harness import eventually, readings, wait_until
from harness.steps.failing_calls import pytestmark  # noqa: F401
from harness.steps.lapses import snapshot
from harness.steps.recovery import day, until_whole, write

SYNCS_BEFORE_THE_FIRST_BATCH = 2


def test_a_node_that_is_killed_in_the_first_batch_of_each_start_keeps_its_mark(up, fsyncs):
    cluster = up()
    cluster.sql(readings.create())
    rows = write(cluster, day(0))
    until_whole(cluster)
    pin = snapshot(cluster)
    victim, rebooted, _ = cluster.nodes
    cluster.kill(cluster.nodes)
    rebooted.forget_mark()
    for attempt in range(3):
        # A call hangs on while its rule reads the same.
        with fsyncs.hanging("*.raftlog", skip=SYNCS_BEFORE_THE_FIRST_BATCH, times=attempt + 1) as batches:
            process = victim.start(env=fsyncs.env)
            wait_until(batches, "its first batch is being synced")
            process.kill()
            process.wait()
    for node in cluster.nodes:
        node.start()
    assert eventually(lambda: readings.read(cluster, snapshot=pin)) == sorted(rows)
