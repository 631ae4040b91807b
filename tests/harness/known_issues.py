"""The mark of a test that fails until an issue of docs/known-issues.md is fixed."""

import pytest


class StillBroken(AssertionError):
    """Raised only by the check that shows the bug, so that a broken set-up fails the test."""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=StillBroken, reason=reason)
