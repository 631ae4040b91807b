"""Bugs of logins that are still open. Each test is expected to fail, at its last assertion."""

import signal

import pytest

from harness import eventually, trefoil


class Recovered(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=Recovered, reason="a node that reaches no other cannot know of a new password")
def test_the_first_users_replaced_password_recovers_no_node_that_has_missed_the_change(up):
    cluster = up(secure=True)
    first, second, away = cluster.nodes
    cluster.sql("CREATE USER boss PASSWORD 'secret' IN ROLE admin")
    trefoil("status", "--wait", "--url", cluster.url)
    with_stolen_password = away.url
    away.kill(signal.SIGTERM)
    with eventually(lambda: first.connect(user="boss", password="secret")) as boss:
        eventually(lambda: boss.execute("ALTER USER trefoil PASSWORD 'replaced'"))
    cluster.kill([first, second])
    away.start()
    eventually(lambda: away.sql("SELECT 1"))
    if trefoil("recover", "--lost", "1,2", "--url", with_stolen_password, check=False).returncode == 0:
        raise Recovered
