"""Starts a cluster, plays the steps on it in turn, and prints each one's figures."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from harness import Cluster

from .costs import guard_the_host
from .steps import STEPS, Trial

parser = argparse.ArgumentParser(prog="cargo xtask scale", description=__doc__)
parser.add_argument("--nodes", type=int, default=10)
parser.add_argument("--shards", type=int, default=64)
parser.add_argument("--days", type=int, help="by default 90 for 1,000 nodes, and fewer in proportion")
parser.add_argument("--batches", type=float, default=400, help="sites' batches in a second")
parser.add_argument("--panels", type=float, default=1200, help="panels in a second")
parser.add_argument("--seconds", type=float, default=15, help="how long each measurement lasts")
parser.add_argument("--favour-voters", action="store_true", help="on a host that is short of cores")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--base-port", type=int, default=20000)
parser.add_argument("--dir", type=Path, help="keep the cluster here; one that is there is resumed")
parser.add_argument("--save", type=Path, help="add the figures to this JSON file")
usual = [name for name in STEPS if name != "grow"]
parser.add_argument("steps", nargs="*", help=f"any of {', '.join(STEPS)}; by default all but grow. The rest need fill")
options = parser.parse_args()
options.days = options.days or max(2, round(90 * options.nodes / 1000))
if unknown := set(options.steps) - set(STEPS):
    parser.error(f"there is no step {unknown.pop()}")

signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
folder = options.dir or Path(tempfile.mkdtemp(prefix="trefoil-scale-"))
cluster = Cluster(folder, options.base_port, options.nodes, seal_after="3s", grace="15s")
del cluster.options["threads"]
guard_the_host(cluster)
trial = Trial(cluster, options)
try:
    for name in ["start", *(options.steps or usual[1:])]:
        trial.play(name)
except BaseException:
    print(f"The nodes' logs are in {folder}", file=sys.stderr)
    raise
finally:
    for process in cluster.processes:
        process.kill()
    for process in cluster.processes:
        process.wait()
    if options.save:
        saved = json.loads(options.save.read_text()) if options.save.exists() else {}
        saved.setdefault(str(options.nodes), {}).update(trial.figures)
        options.save.write_text(json.dumps(saved, indent=1) + os.linesep)
    for node in cluster.nodes:
        node.forget_mark()
if not options.dir:
    shutil.rmtree(folder)
