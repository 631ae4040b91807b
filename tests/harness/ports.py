"""Blocks of ports that no other test is using, even one in another process or checkout.

A block is claimed by listening on its last port. All blocks lie below the ephemeral range, so that
no outgoing connection can take the port of a node while it is down.
"""

import contextlib
import os
import random
import socket
import time

BLOCK = 50
FIRST = int(os.environ.get("TREFOIL_TEST_PORTS", 23000))
BLOCKS = range(FIRST, FIRST + 9600, BLOCK)
LONGEST_WAIT = 600


@contextlib.contextmanager
def claim():
    """Yields the first of `BLOCK - 1` free ports. It waits while all blocks are taken."""
    for base in _candidates():
        try:
            token = socket.create_server(("127.0.0.1", base + BLOCK - 1))
        except OSError:
            continue
        with token:
            if all(is_free(port) for port in range(base, base + BLOCK - 1)):
                yield base
                return
    raise RuntimeError(f"no free block of ports in {BLOCKS}")


def _candidates():
    """Shuffled, so that a block is seldom taken again while something may still call its last user."""
    deadline = time.monotonic() + LONGEST_WAIT
    while time.monotonic() < deadline:
        yield from random.SystemRandom().sample(BLOCKS, len(BLOCKS))
        time.sleep(1)


def is_free(port):
    try:
        socket.create_server(("127.0.0.1", port)).close()
        return True
    except OSError:
        return False
