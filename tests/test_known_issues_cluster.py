"""Bugs that are still open, in restarts. Each test fails until its bug is fixed."""

import psycopg
import pytest

from test_long_answers import ROWS, fetch_through_restarts


class Interrupted(Exception):
    """A query failed because another node was restarted."""


@pytest.mark.xfail(strict=True, raises=Interrupted, reason="another run would give other rows")
def test_a_rolling_restart_fails_no_long_answer_whose_rows_are_chosen_at_random(up):
    try:
        rows = fetch_through_restarts(up(nodes=4), "SELECT k, v FROM t WHERE random() < 2", "off")
    except psycopg.errors.CannotConnectNow as error:
        if "part of the way" not in str(error):
            raise
        raise Interrupted from error
    assert len(rows) == ROWS
