"""Earlier releases, which `cargo xtask test` builds from the repository's history, and the upgrade from them."""

import contextlib
import os
import signal
from unittest.mock import patch

from . import command
from .waiting import wait_until

PREVIOUS_FORMAT, FORMAT = 18, 20

current = contextlib.nullcontext


def previous():
    """Every node and command that is started in this `with` block is of 72c7a752, which has format 17."""
    return patch.object(command, "BINARY", os.environ["TREFOIL_PREVIOUS_BIN"])


def of_format_15():
    """The same, for 0.2.0."""
    return patch.object(command, "BINARY", os.environ["TREFOIL_FORMAT_15_BIN"])


def restart(node, release):
    """Restarts one node once the cluster can spare it. `release` is one of the three above."""
    with release():
        command.trefoil("status", "--wait", "--url", node.url)
        node.kill(signal.SIGTERM)
        node.start()
        command.trefoil("status", "--wait", "--url", node.url)


def upgrade(cluster, release=current, how=signal.SIGTERM):
    """Takes the steps of docs/upgrading.md. Connections to the cluster end."""
    nodes = cluster.running()
    cluster.kill(nodes, how)
    with release():
        for node in nodes:
            node.start()
        # One or two nodes can never spare one, which is what `status` waits for.
        if len(nodes) < 3:
            wait_until(lambda: cluster.value("SELECT trefoil_snapshot()"), "it serves")
        else:
            command.trefoil("status", "--wait", "--url", cluster.url)


def until_current_format(cluster):
    wait_until(lambda: cluster.value("SELECT min(format) FROM system.nodes") == FORMAT, "all write the new format")
