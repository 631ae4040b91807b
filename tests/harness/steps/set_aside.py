"""Steps of `recovery/test_set_aside.py` that other tests share."""

from harness import eventually, readings, wait_until
from harness.readings import grid


def write_until_the_logs_have_dropped_it(cluster, second):
    eventually(lambda: readings.copy(cluster, grid(range(second, second + 20))))

    def running():
        return [it for it in cluster.replicas() if cluster.node(it.node).is_running()]

    written = max(it.applied_index for it in running())

    def is_dropped():
        eventually(lambda: readings.copy(cluster, grid(range(second, second + 20))))
        eventually(lambda: cluster.sql("CHECKPOINT"))
        return all(it.first_index > written + 1 for it in running())

    wait_until(is_dropped, "the logs have dropped those entries")
