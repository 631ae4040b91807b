"""The previous release, 0.2.0, which `cargo xtask test` builds from the repository's history."""

import contextlib
import os
import signal
from unittest.mock import patch

from . import command
from .waiting import wait_until

PREVIOUS_FORMAT, FORMAT = 15, 17

current = contextlib.nullcontext


def previous():
    """Every node and command that is started in this `with` block is the previous release's."""
    return patch.object(command, "BINARY", os.environ["TREFOIL_PREVIOUS_BIN"])


def restart(node, release):
    """Takes the steps of docs/upgrading.md for one node. `release` is `current` or `previous`."""
    command.trefoil("status", "--wait", "--url", node.url)
    node.kill(signal.SIGTERM)
    with release():
        node.start()
        command.trefoil("status", "--wait", "--url", node.url)


def finish_upgrade(cluster):
    cluster.sql("FINISH UPGRADE")
    until_current_format(cluster)


def until_current_format(cluster):
    wait_until(lambda: cluster.value("SELECT min(format) FROM system.nodes") == FORMAT, "all write the new format")
