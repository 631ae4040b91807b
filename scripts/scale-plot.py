#!/usr/bin/env python3
"""Draws what nodes cost against how many there are. It needs `pip install matplotlib`.

    scripts/scale-plot.py figures.json scale.svg

The figures are from `cargo xtask scale --save figures.json`, run once for each size.
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

from plots import STYLE

#: A title, the step and the cost that it shows, and whose.
PANELS = [
    ("Idle: % of a core", "idle", "cpu_percent", ["mean", "max", "leader"]),
    ("Idle: private MiB", "idle", "private_mib", ["mean", "max", "leader"]),
    ("Idle: open files and sockets", "idle", "files", ["mean", "max", "leader"]),
    ("Idle: threads", "idle", "threads", ["mean", "max", "leader"]),
]
LABELS = {"mean": "mean node", "max": "busiest other node", "leader": "catalog's leader"}

runs = sorted((int(nodes), steps) for nodes, steps in json.loads(Path(sys.argv[1]).read_text()).items())
with plt.rc_context(STYLE):
    figure, grid = plt.subplots(2, 2, figsize=(8, 6))
    for axes, (title, step, cost, whose) in zip(grid.flat, PANELS):
        played = {nodes: steps[step][cost] for nodes, steps in runs if step in steps}
        for who in whose:
            axes.plot(list(played), [it[who] for it in played.values()], "o-", label=LABELS[who])
        axes.set(title=title, xscale="log", xlabel="nodes", ylim=(0, None))
        axes.set_xticks(list(played), labels=[f"{nodes:,}" for nodes in played])
        axes.minorticks_off()
    grid[0, 0].legend()
    figure.savefig(sys.argv[2], metadata={"Date": None})
