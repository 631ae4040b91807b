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
    """Every node and command that is started in this `with` block is of a8b54d98, which has format 18."""
    return patch.object(command, "BINARY", os.environ["TREFOIL_FORMAT_18_BIN"])


def of_format_17():
    """The same, for 72c7a752."""
    return patch.object(command, "BINARY", os.environ["TREFOIL_FORMAT_17_BIN"])


def of_format_15():
    """The same, for 0.2.0."""
    return patch.object(command, "BINARY", os.environ["TREFOIL_FORMAT_15_BIN"])


def restart(node, release):
    """Restarts one node once the cluster can spare it. `release` is one of the four above."""
    with release():
        command.trefoil("status", "--wait", "--url", node.url)
        node.kill(signal.SIGTERM)
        node.start()
        command.trefoil("status", "--wait", "--url", node.url)


def upgrade(cluster, release=current, how=signal.SIGTERM):
    """Upgrades by a full stop, as in docs/upgrading.md. Connections to the cluster end."""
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


def assert_catalogs_agree(cluster):
    """Each node works out its catalog by itself."""
    files = [node.data / "catalog" for node in cluster.nodes]
    wait_until(lambda: len({file.read_bytes() for file in files}) == 1, "all have saved the same catalog")


def until_current_format(cluster):
    wait_until(lambda: cluster.value("SELECT min(format) FROM system.nodes") == FORMAT, "all write the new format")
