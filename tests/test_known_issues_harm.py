"""Ways in which a node still passes its --memory, or another limit. Each test is expected to fail until that is mended."""

import contextlib

import adbc_driver_manager
import pytest

from harness import flight
from harness.container import MEMORY, MIB, status_bytes
from test_budget import largest_write
from test_large_writes import NOTES


class OverBudget(Exception):
    pass


@pytest.mark.peak_memory
@pytest.mark.xfail(strict=True, raises=OverBudget, reason="a log entry is copied several times, whatever the budget")
def test_the_largest_writes_fit_three_of_the_smallest_nodes(up):
    """The node that receives the write holds its call, its entry and the log's batch, and the last entry if it lags.

    That comes to 455 to 587 MiB, so it fits one time and not the next. It must fit with room to spare.
    """
    cluster = up(memory=MEMORY)
    cluster.sql(f"{NOTES} WITH (shards = 1)")
    for second in range(9):
        # A busy host may have it refused, which takes the memory all the same.
        with contextlib.suppress(adbc_driver_manager.Error):
            flight.ingest(cluster.nodes[second % 3], "t", largest_write(second))
        if (peak := max(status_bytes(node, "VmHWM") for node in cluster.nodes)) > 416 * MIB:
            raise OverBudget(f"{peak // MIB} MiB")
