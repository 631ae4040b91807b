"""The marks of a test that fails until an issue of docs/known-issues.md is fixed."""

import contextlib
from collections.abc import Iterator

import pytest


class StillBroken(AssertionError):
    """Raised only by the check that shows the bug, so that a broken set-up fails the test."""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=StillBroken, reason=reason)


def known_under_load(reason: str) -> pytest.MarkDecorator:
    """For what rests on time, memory or estimates, so that a busy host can hide it or spoil its set-up.

    `--runxfail` shows how it fails.
    """
    return pytest.mark.xfail(strict=False, reason=reason)


def expect(is_right: object, got: object) -> None:
    """The check that shows the bug."""
    if not is_right:
        raise StillBroken(got)


@contextlib.contextmanager
def broken_by(kind: type[Exception], words: str = "") -> Iterator[None]:
    """The block shows the bug by raising this error."""
    try:
        yield
    except kind as error:
        if words in str(error):
            raise StillBroken(error) from error
        raise
