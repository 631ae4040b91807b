"""Steps of `disks/test_resumed_machines.py` that other tests share."""

import os
import subprocess

from harness.command import BINARY, environment


def start_with_a_clock_that_has_lost(seconds, node, cluster):
    namespace = ["unshare", "--map-root-user", "--time", f"--monotonic={-seconds}"]
    command = [*namespace, BINARY, "node", "--config", node.dir / "config.toml"]
    with open(node.dir / "log", "a") as log, open(os.devnull) as nothing:
        streams = {"stdin": nothing, "stdout": log, "stderr": log}
        cluster.processes.append(subprocess.Popen(command, env=environment(None), **streams))
