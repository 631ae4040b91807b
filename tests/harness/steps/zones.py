"""Steps of `cluster/test_zones.py` that other tests share."""

import os
from pathlib import Path

import pytest

from harness import command

MIB = 1 << 20


@pytest.fixture
def small_disks(monkeypatch, tmp_path):
    """Gives each node that is added a file system of its own."""
    wrapper = tmp_path / "on-a-small-disk"
    wrapper.write_text(f"""#!/bin/sh
for word; do [ "$before" = --data-dir ] && data=$word; before=$word; done
[ "$1" = node ] && [ -n "$data" ] || exec "{command.BINARY}" "$@"
mkdir -p "$data"
exec unshare --map-root-user --mount sh -c \\
  'mount -t tmpfs -o size=200m,mode=700 tmpfs "$0" && exec "$@"' "$data" "{command.BINARY}" "$@"
""")
    wrapper.chmod(0o755)
    monkeypatch.setattr(command, "BINARY", wrapper)


def data_of(node):
    return Path(f"/proc/{node.pid}/root{node.data}")


def leave_free(node, free):
    """Fills a node's small disk with a file that is not its own."""
    filler = data_of(node) / "filler"
    disk = os.statvfs(filler.parent)
    assert disk.f_blocks * disk.f_frsize == 200 * MIB
    filler.write_bytes(bytes(disk.f_bavail * disk.f_frsize - free))
