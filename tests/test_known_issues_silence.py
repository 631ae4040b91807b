"""Open bugs that follow a node's silence. See docs/known-issues.md."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from psycopg import errors

from harness import eventually, wait_until
from harness.relays import Relays
from test_known_issues_disks import StillBroken, known_issue
from test_mending import fill, until_whole, voters_and_others

SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"
HOLDERS = "SELECT node FROM system.replicas WHERE table_name = 't'"
ROUNDS = 15


def takes_the_dead_node(cluster):
    voters, [dead] = voters_and_others(cluster)
    leader = cluster.catalog_leader()
    away, third = (node for node in voters if node is not leader)
    with contextlib.ExitStack() as for_good:
        with leader.paused(), third.paused():
            # Like a machine without power, it closes no connection, and so takes longer to be missed.
            for_good.enter_context(dead.paused())
            time.sleep(3)
            away.kill()
        fill(leader, shards=8)
        return dead.number in {it.node for it in eventually(lambda: leader.sql(HOLDERS))}


@known_issue("a silence counts from when the catalog's leader notices it")
def test_a_new_window_takes_the_node_that_has_left_last_although_the_leader_stood_still(up):
    # About one round in six happens to take the right one.
    for _ in range(ROUNDS):
        if takes_the_dead_node(cluster := up(nodes=4)):
            raise StillBroken("it has taken the dead one")
        cluster.close()


def both_leave(cluster, relays):
    """Each of two goes off call, and sees whether the other is on it. Says whether both saw so, and have committed."""
    frozen, other, _ = cluster.nodes
    for table in "days", "nights":
        eventually(lambda: other.sql(f"CREATE TABLE IF NOT EXISTS {table} AS SELECT 'on call' AS note"))
    until_whole(other)

    def leave(connection, own, others, note):
        connection.execute(f"{SERIALIZABLE}; UPDATE {own} SET note = '{note}'")
        return connection.execute(f"TABLE {others}").fetchall() == [("on call",)]

    def leave_at_once():
        with contextlib.closing(other.connect()) as connection, contextlib.suppress(errors.SerializationFailure):
            saw_other_on_call = leave(connection, "nights", "days", "gone")
            connection.execute("COMMIT")
            return saw_other_on_call

    with contextlib.closing(frozen.connect()) as slow, ThreadPoolExecutor(1) as thread:
        assert leave(slow, "days", "nights", "stuck")
        relays.held_from = b"stuck"
        commit = thread.submit(slow.execute, "COMMIT")
        try:
            wait_until(lambda: relays.has_held.is_set() or commit.done(), "it has passed its checks, and sends its row")
            with frozen.paused():
                has_left = eventually(leave_at_once)
        finally:
            relays.goes_on.set()
        return has_left and commit.exception() is None


@known_issue("a turn lapses, and partitions know nothing of turns")
def test_a_serializable_commit_whose_node_freezes_after_its_checks_allows_no_write_skew(unstarted):
    # On a busy host, the pause may outlast the frozen write's deadline.
    for _ in range(ROUNDS):
        with Relays(cluster := unstarted()) as relays:
            if both_leave(cluster, relays):
                raise StillBroken("both have left")
        cluster.close()
