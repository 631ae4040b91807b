"""What no server can prevent after a forced recovery. docs/guarantees.md states it as a limit."""

import pytest

from harness import eventually, readings
from test_replacements import start_old_machines_out_of_reach


class ServedApart(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=ServedApart, reason="no message reaches the old machines")
def test_old_machines_that_no_node_of_their_replacement_reaches_do_not_serve_their_old_rows(up, unstarted):
    original, _, rows = start_old_machines_out_of_reach(up, unstarted)
    if eventually(lambda: readings.read(original)) != sorted(rows):
        raise ServedApart("an old machine has answered without the later rows")
