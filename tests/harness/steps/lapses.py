"""Steps of `disks/test_lapses.py` that other tests share."""

import itertools
import shutil
from collections.abc import Iterator
from contextlib import contextmanager

from harness import eventually, readings, wait_until
from harness.cluster import Cluster, Node
from harness.readings import grid
from harness.relays import Relays
from harness.steps.old_disks import back_up, snapshot_volume


def snapshot(through: Cluster | Node) -> int:
    return eventually(lambda: through.value("SELECT trefoil_snapshot()"))


@contextmanager
def write_lost_by_a_partition(cluster: Cluster, with_mark: bool) -> Iterator[tuple[Node, int, str]]:
    """Gives a node, a snapshot of ten seconds of rows, and their table, which has lost five.

    The catalog forgets nothing. Of the write's two holders, one goes back to an old copy. The
    other is emptied, or else stays down if the first goes back with its mark.
    """
    with Relays(cluster) as relays:
        started = zip(cluster.nodes, cluster.processes, strict=True)
        arguments = {node: process.args[2:] for node, process in started}
        query = "SELECT node FROM system.nodes WHERE NOT catalog_voter"
        [[number]] = wait_until(lambda: len(it := cluster.sql(query)) == 1 and it, "three vote")
        forgetful, tables = cluster.node(number), (f"t{count}" for count in itertools.count())

        def make_a_table():
            cluster.sql(readings.create(table := next(tables), shards=1))
            eventually(lambda: readings.copy(cluster, grid(5), table))
            holders = {cluster.node(it.node) for it in cluster.replicas(table)}
            return forgetful in holders and (table, holders)

        table, holders = wait_until(make_a_table, "a partition is on the node that has no vote")
        cluster.settle()
        (holder, ignorant), [outsider] = holders - {forgetful}, set(cluster.nodes) - holders
        ignorant.kill()
        relays.delays[forgetful.number, outsider.number] = 3600
        restore = back_up(forgetful, with_mark) if with_mark else snapshot_volume(forgetful)
        eventually(lambda: readings.copy(holder, grid(range(5, 10)), table))
        pin = snapshot(holder)
        assert eventually(lambda: readings.read(holder, table, snapshot=pin)) == sorted(grid(10))

        cluster.kill([forgetful, holder])
        relays.delays.clear()
        restore()
        if not with_mark:
            forgetful.forget_mark()
            shutil.rmtree(holder.data)
            holder.start(*arguments[holder])
        for node in (forgetful, ignorant):
            node.start(*arguments[node])
        yield ignorant, pin, table
