"""What a row of one partition of full size costs: to load, to write live, to keep and to rebuild.

    TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.partition SEED

Times are the CPU time of all four nodes. TREFOIL_DRIVER names another version to write the rows.
"""

import json
import os
import subprocess
import sys
import tempfile

from harness import Cluster, ports, wait_until
from harness.command import BINARY

LOAD = (
    "--turbines 625 --sites 6 --shards 1 --history 30m --clocks uneven"
    " --scenario cost --panel-rate 1 --warmup 1s --duration 2m --check-time 1s"
)


def load(cluster, seed):
    driver = os.environ.get("TREFOIL_DRIVER", BINARY)
    command = [driver, "bench", "--url", cluster.url, "--json", "--seed", seed, *LOAD.split()]
    return json.loads(subprocess.check_output(command))


def rebuild(cluster, layout):
    """The survivors' CPU-seconds from the loss of that layout's node until all is sorted again."""
    lost = next(replica.node for replica in cluster.replicas() if replica.layout == layout)

    def cpu_seconds():
        return cluster.value(f"SELECT sum(cpu_seconds) FROM system.nodes WHERE node <> {lost}")

    def is_whole():
        replicas = cluster.replicas()
        done = [it for it in replicas if it.node != lost and it.state == "ready"]
        return len(done) == len(replicas) == 3

    began = cpu_seconds()
    cluster.node(lost).kill()
    wait_until(is_whole, f"{layout} is rebuilt", 600)
    used = cpu_seconds() - began
    cluster.node(lost).start()
    wait_until(lambda: not cluster.sql("SELECT node FROM system.nodes WHERE state <> 'up'"), "all are up")
    cluster.settle()
    return used


def main(seed):
    with tempfile.TemporaryDirectory() as dir, ports.claim() as base_port:
        cluster = Cluster(dir, base_port, 4, grace="3s", memory="3GiB")
        try:
            report = load(cluster.start(), seed)
            stages = {stage["stage"]: stage["live"] for stage in report["trials"][0]["stages"]}
            for name, phase in ("in bulk", report["history"]), ("live", stages["ingest only"]):
                print(f"{name}: {phase['node_cpu_seconds'] / phase['rows'] * 1e9:.0f} ns a row")
            rows = report["table_rows"]
            print(f"{rows} rows: {sum(it.bytes for it in cluster.replicas()) / rows:.2f} bytes a row")
            for layout in "by_time", "by_region", "by_sensor":
                print(f"rebuilding {layout}: {rebuild(cluster, layout) / rows * 1e9:.1f} ns a row")
            cluster.verify()
        finally:
            cluster.close()


if __name__ == "__main__":
    main(sys.argv[1])
