"""Steps of `recovery/test_recovery_losses.py` that other tests share."""

import shutil
import signal

from harness import eventually, readings
from harness.steps.recovery import day, trust, until_whole, write


def start_with_one_partition(up, nodes, **options):
    """Returns the cluster, its rows and the nodes that hold them."""
    cluster = up(nodes=nodes, **options)
    cluster.sql(readings.create(shards=1))
    rows = write(cluster, day(0))
    until_whole(cluster)
    return cluster, rows, [cluster.node(replica.node) for replica in cluster.replicas()]


def problems(node, kind):
    return [row.message for row in node.sql("SELECT * FROM system.problems") if row.kind == kind]


def until_listening(node):
    eventually(lambda: node.connect().close())


def damage_manifest(data, partition="*"):
    [manifest] = data.glob(f"replicas/{partition}/manifest")
    with open(manifest, "r+b") as file:
        file.seek(40)
        file.write(b"rot")


def stop_and_copy(cluster, nodes):
    cluster.kill(nodes, signal.SIGTERM)
    for node in nodes:
        shutil.copytree(node.data, node.dir / "copy")


def start_copy(copy, data, seeds, purpose="--clone"):
    """Trusts a disk and starts it, from a config file that has nothing of its original's."""
    copy.dir.mkdir(exist_ok=True)
    shutil.move(data, copy.data)
    (copy.dir / "config.toml").write_text(f'data_dir = "{copy.data}"\n')
    trust(copy, purpose)
    join = ["--join", ",".join(f"127.0.0.1:{port}" for port in seeds)] if seeds else []
    copy.start(
        *("--data-dir", copy.data, "--base-port", copy.port, "--pid-file", copy.dir / "pid"),
        *("--threads", 4, "--keep-free", 0, *join),
    )
