"""Stamps that come through proxies are as fresh as the leader's own, also when a proxy fails."""

from harness import Load, eventually, readings
from harness.metrics import scrape, total
from harness.readings import grid
from harness.steps.faults import assert_whole


def proxies_of(cluster):
    """The nodes that have gathered requests for stamps, the busiest first."""
    proxies = [node for node in cluster.nodes if 'role="proxy"' in scrape(node)]
    return sorted(proxies, key=lambda node: -total([node], "stamp_requests_total", role="proxy"))


def test_every_node_sees_each_write_at_once_through_proxies_that_freeze_and_die(up):
    cluster = up(nodes=5, stamp_group=2)
    cluster.sql(readings.create())
    saved, stamps = [], []
    for second, writer in enumerate(cluster.nodes):
        readings.copy(writer, rows := grid([second]))
        saved += rows
        for reader in cluster.nodes:
            assert readings.read(reader) == sorted(saved)
            stamps.append(reader.value("SELECT trefoil_snapshot()"))
    assert stamps == sorted(set(stamps))
    assert readings.read(cluster, snapshot=stamps[0]) == sorted(grid([0]))

    cluster.sql("DROP TABLE readings")
    cluster.sql(readings.create())
    [frozen, dead, *_] = proxies_of(cluster)
    with Load(cluster.nodes) as load:
        with frozen.paused():
            load.advance(through=[node for node in cluster.nodes if node is not frozen])
        dead.kill()
        others = [node for node in cluster.nodes if node is not dead]
        load.advance(through=others)
        for node in others:
            eventually(lambda: load.check(node))
        dead.start()
    assert_whole(cluster, load)
