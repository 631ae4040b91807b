"""Replicas with no room for their segments wait, hold writers back, and carry on when there is room.

A link to /dev/full stands in for the full disk, so the log still has room. The fault test's
`fill-disk` fills a real one.
"""

import contextlib
import itertools
import os

import psycopg
import pytest

from harness import eventually, wait_until
from harness.readings import at

pytestmark = pytest.mark.skipif(not os.path.exists("/dev/full"), reason="needs /dev/full")

TEXT = "x" * (1 << 20)
#: More than a replica's buffer takes.
PLENTY = 48


@pytest.fixture
def cluster(up):
    return up(buffer="16MiB")


@pytest.fixture
def replicas(cluster):
    """Those of a table with one partition, the leader first."""
    cluster.sql(
        "CREATE TABLE notes (time timestamptz, tag text, note text, PRIMARY KEY (time, tag)) "
        "WITH (shards = 1, time_window = '1 day')"
    )
    write(cluster, 0)
    cluster.sql("CHECKPOINT")
    return sorted(cluster.replicas("notes"), key=lambda replica: not replica.leader)


def write(cluster, second):
    cluster.sql("INSERT INTO notes VALUES (%s, 'a', %s)", (at(second), TEXT))


def fill(cluster, replicas):
    links = [cluster.folder_of(replica) / "manifest.next" for replica in replicas]
    for link in links:
        link.symlink_to("/dev/full")
    return links


def test_one_full_follower_holds_nobody_up_and_catches_up_later(cluster, replicas):
    [link] = fill(cluster, replicas[2:])
    for second in range(1, PLENTY):
        write(cluster, second)
    assert cluster.value("SELECT count(*) FROM notes") == PLENTY
    [full] = [r for r in cluster.replicas("notes") if r.node == replicas[2].node]
    assert full.rows < PLENTY, "its buffer is bounded"
    states = lambda: {r.node: r.state for r in cluster.replicas("notes")}
    wait_until(lambda: states()[full.node] == "catching_up", "it is not called ready, since it cannot answer")

    link.unlink()
    cluster.settle()
    cluster.verify()


def test_writes_are_refused_while_a_majority_has_no_room_and_resume_when_it_has(cluster, replicas):
    links = fill(cluster, replicas[1:])
    saved = 1

    def is_refused():
        nonlocal saved
        try:
            write(cluster, saved)
            saved += 1
        except psycopg.errors.DiskFull:
            return True

    wait_until(is_refused, "a write is refused with 53100")
    assert eventually(lambda: cluster.value("SELECT count(*) FROM notes")) == saved

    for link in links:
        link.unlink()
    wait_until(lambda: not is_refused(), "writes are taken again")
    cluster.settle()
    assert cluster.value("SELECT count(*) FROM notes") == saved
    cluster.verify()


def test_a_transaction_is_refused_too_and_saves_nothing(cluster, replicas):
    links = fill(cluster, replicas[1:])
    with cluster.node(1).connect() as connection:
        connection.execute("SET trefoil.transaction_buffer = '1kB'")
        connection.execute("BEGIN")
        seconds = itertools.count(1)

        def is_refused():
            try:
                connection.execute("INSERT INTO notes VALUES (%s, 'a', %s)", (at(next(seconds)), os.urandom(1 << 19).hex()))
            except psycopg.errors.DiskFull:
                return True

        wait_until(is_refused, "its rows are refused with 53100")
        connection.execute("ROLLBACK")
    assert eventually(lambda: cluster.value("SELECT count(*) FROM notes")) == 1

    for link in links:
        link.unlink()

    def is_taken():
        with contextlib.suppress(psycopg.errors.DiskFull):
            write(cluster, 1)
            return True

    wait_until(is_taken, "writes are taken again")
    cluster.settle()
    assert cluster.value("SELECT count(*) FROM notes") == 2
    cluster.verify()
