"""Steps of `recovery/test_clones.py` that other tests share."""

from harness.steps.recovery import recover, start_with_rows, until_whole
from harness.steps.recovery_losses import start_copy, stop_and_copy, until_listening


def stopped_with_copies(up):
    cluster, rows = start_with_rows(up, 3)
    until_whole(cluster)
    stop_and_copy(cluster, cluster.nodes)
    return cluster, rows


def restore_alone(unstarted, original, copied, purpose, machine=None, seeds=()):
    """Recovers one node's copy without the others, at a `machine`'s address or at a new one."""
    [copy] = unstarted(1).nodes
    if machine:
        copy.port, copy.peer_port = machine.port, machine.peer_port
    start_copy(copy, copied.dir / "copy", [seed.peer_port for seed in seeds], purpose)
    until_listening(copy)
    recover(copy, *(node for node in original.nodes if node is not copied))
    return copy
