"""Finds the files of the packages in ../debian-packages.txt."""

import os
from pathlib import Path

_REPOSITORY = Path(__file__).resolve().parents[2]
UNPACKED = _REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "debian"


def find(pattern):
    """The file that matches a pattern such as `usr/lib*/**/libx.so`: the unpacked one, or else the system's.

    A missing file fails the test. It is never a reason to skip one.
    """
    for root in (UNPACKED, Path("/")):
        if found := next(root.glob(pattern), None):
            return found
    raise FileNotFoundError(f"there is no {pattern}: run `cargo xtask install`, or see tests/debian-packages.txt")
