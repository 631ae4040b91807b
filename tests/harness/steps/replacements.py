"""Steps of `recovery/test_replacements.py` that other tests share."""

from harness.steps.clones import restore_alone, stopped_with_copies
from harness.steps.founding import id_of
from harness.steps.recovery import day, write


def start_old_machines_out_of_reach(up, unstarted):
    """Returns them, and the id and the rows of a replacement that is down."""
    original, rows = stopped_with_copies(up)
    restored = restore_alone(unstarted, original, original.node(1), "--replace")
    rows += write(restored, day(1))
    replacement = id_of(restored)
    restored.kill()
    for node in original.nodes:
        node.start()
    return original, replacement, rows
