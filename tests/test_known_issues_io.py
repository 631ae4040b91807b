"""Open bugs in how a node meets errors of its disk. Each test fails at its last assertion until the bug is fixed."""

import pytest

from harness import wait_until
from test_failing_calls import fsyncs, pytestmark, revive


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without that file it does not know whose disk it has")
def test_a_node_whose_identity_can_never_be_read_is_rebuilt_without_an_operator(unstarted, fsyncs):
    cluster = unstarted().start(fsyncs.env)
    node = cluster.node(3)
    node.kill()
    with fsyncs.failing(node.data / "identity", "read"):
        revive(cluster, fsyncs)
        wait_until(lambda: not node.is_running() or "start afresh" in node.log(), "it has decided")
    assert "start afresh" in node.log()
