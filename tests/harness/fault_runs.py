"""The options and the last words of the scripts that check clients under faults."""

import argparse
from collections.abc import Mapping
from pathlib import Path


def parser(doc: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=doc.splitlines()[0])
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the record and the nodes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--nodes", type=int, default=3)
    return parser


def report(counts: Mapping[str, int], has_failed: bool) -> int:
    """Returns the exit status."""
    for what, count in sorted(counts.items()):
        print(f"{count:8} {what}")
    print("FAILED" if has_failed else "passed")
    return int(has_failed)
