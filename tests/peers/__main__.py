"""Trefoil beside ClickHouse and DuckDB, on the same rows, queries and cores."""

import argparse
import json
import os
import secrets
import sys
import tempfile
from pathlib import Path

from . import summary, tuned
from .comparison import measure


def main():
    parser = argparse.ArgumentParser("cargo xtask peers", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=secrets.randbelow(2**32), help="[a new one]")
    add("--panels", choices=["fixed", "varied", "mixed", "joined"], default="fixed", help="what dashboards ask [fixed]")
    add("--turbines", type=int, default=1000, help="turbines in the fleet [1000]")
    add("--sites", type=int, help="sites that they stand on [72]")
    add("--shards", type=int, help="shards of Trefoil's table [12]")
    add("--history", default="1h", help="how much of the past to load [1h]")
    add("--panel-rate", type=float, default=300, help="panels a second, so a tenth of all panels [300]")
    add("--studies", type=int, default=300, help="analysts' queries [300]")
    add("--duration", type=int, default=120, help="seconds to measure while the fleet writes [120]")
    add("--cores", type=int, help="keep everything to so many cores [all]")
    add("--together", action="store_true", help="measure the two peers at once, to save time")
    add("--json", type=Path, metavar="FILE", help="save every figure")
    options = parser.parse_args()
    if options.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])

    with tempfile.TemporaryDirectory(prefix="trefoil-peers-") as dir:
        figures = measure(options, Path(dir))
    if options.json:
        options.json.write_text(json.dumps(figures, indent=2) + "\n")
    print(*figures["wrong"][:5], summary.details(figures), tuned.ratios(figures), summary.bars(figures), sep="\n\n")
    return 1 if figures["wrong"] else 0


if __name__ == "__main__":
    sys.exit(main())
