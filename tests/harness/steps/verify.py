"""Steps of `disks/test_verify.py` that other tests share."""

import json
import shutil
from pathlib import Path

from harness import readings, trefoil
from harness.readings import grid

ROWS = grid(200)
FORGED = [ROWS[0]._replace(value=ROWS[0].value + 0.1), *ROWS[1:]]


def load(cluster, rows):
    """Makes `readings` hold these rows in one segment, and returns its `by_sensor` replica."""
    cluster.sql(readings.create(shards=1))
    readings.copy(cluster, rows)
    cluster.sql("CHECKPOINT")
    [replica] = [r for r in cluster.replicas() if r.rows and r.layout == "by_sensor"]
    return replica


def segment_of(cluster, replica):
    [segment] = cluster.inspect(replica)
    return Path(segment["path"])


def forge(cluster, into):
    """Has the cluster itself write a replica with one wrong value, and keeps a copy of its files."""
    replica = load(cluster, FORGED)
    shutil.copytree(cluster.folder_of(replica), into)
    segment = into / segment_of(cluster, replica).relative_to(cluster.folder_of(replica))
    cluster.sql("DROP TABLE readings")
    return segment


def forge_the_next_partition(cluster, into):
    """The same, and takes the whole cluster back, so that its next partition has the id that the files name."""

    def with_all_stopped(act):
        cluster.kill(cluster.nodes)
        for node in cluster.nodes:
            act(node, node.dir / "before")
            node.forget_mark()
        for node in cluster.nodes:
            node.start()
        trefoil("status", "--wait", "--url", cluster.url)

    with_all_stopped(lambda node, before: shutil.copytree(node.data, before))
    forge(cluster, into)
    with_all_stopped(lambda node, before: (shutil.rmtree(node.data), before.rename(node.data)))


def swap_in_forgery(cluster, tmp_path):
    """Leaves a stopped node with a replica that is well formed and wrong. Returns it, and the true rows."""

    # The forged files must name an entry that the real log has. If the elections went differently, they name
    # another term, and the node refuses them at its start, before it comes to their rows.
    def forged_at_the_same_entry():
        shutil.rmtree(tmp_path / "forged", ignore_errors=True)
        forge_the_next_partition(cluster, tmp_path / "forged")
        replica = load(cluster, ROWS)
        [forged] = json.loads(trefoil("inspect", tmp_path / "forged", "--json").stdout)
        [real] = cluster.inspect(replica)
        if forged["flushed"] == real["flushed"]:
            return replica
        cluster.sql("DROP TABLE readings")

    replica = next(filter(None, (forged_at_the_same_entry() for _ in range(10))))
    # The replica has these to replay on top of the forged files.
    for second in range(200, 205):
        readings.copy(cluster, grid(range(second, second + 1)))
    cluster.settle()
    cluster.node(replica.node).kill()
    shutil.rmtree(cluster.folder_of(replica))
    shutil.copytree(tmp_path / "forged", cluster.folder_of(replica))
    return replica, grid(205)


def faults(cluster):
    findings = cluster.verify(check=False)
    return {(f["partition"], f["node"]): f["outcome"] for f in findings if f["outcome"] != "ok"}
