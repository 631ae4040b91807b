"""Waiting for a condition, instead of sleeping and hoping."""

import time

import psycopg

#: Seconds after which something that should happen is taken to have hung. Not a measure of speed.
PATIENCE = 90

#: The errors of a cluster that is electing a leader or catching up: no majority, overloaded, unknown.
PASSING = {"57P03", "53000", "40003"}


def wait_until(condition, what, timeout=PATIENCE):
    """Calls `condition` until it returns something true, and returns that."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            last = condition()
            if last:
                return last
        except psycopg.Error as error:
            if not is_passing(error):
                raise
            last = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s until {what}; last saw {last!r}")
        time.sleep(0.05)


def eventually(action):
    """Calls `action` until the cluster stops turning it away, and returns its *first* answer.

    Assert on the result. Waiting until an answer is right would forgive the wrong ones before it.
    """
    return wait_until(lambda: [action()], "the cluster answers")[0]


def is_passing(error):
    """Whether trying again can cure it. An error without a SQLSTATE may be a lost connection."""
    lost_connection = isinstance(error, psycopg.OperationalError) and error.sqlstate is None
    return lost_connection or error.sqlstate in PASSING
