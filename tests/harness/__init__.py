"""Real Trefoil processes, for tests. See ../README.md."""

import pytest

pytest.register_assert_rewrite("harness.cluster", "harness.command", "harness.load", "harness.steps")

from . import readings
from .cluster import Cluster, Node
from .command import trefoil
from .folders import listing
from .load import Load
from .postgres import Postgres
from .waiting import PATIENCE, eventually, wait_until

__all__ = [
    *("PATIENCE", "Cluster", "Load", "Node", "Postgres"),
    *("eventually", "listing", "readings", "trefoil", "wait_until"),
]
