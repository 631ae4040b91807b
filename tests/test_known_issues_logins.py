"""Bugs of logins that are still open. Each test is expected to fail, at its last assertion."""

import signal

import pytest

from harness import eventually, trefoil, wait_until


class Recovered(AssertionError):
    pass


class Listed(AssertionError):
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


@pytest.mark.xfail(strict=True, raises=Listed, reason="nothing near these strings says that they are passwords")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT 'ALTER USER ada PASSWORD ' || 'hunter2' FROM (SELECT 'old' AS p) marked WHERE p <> 'hunter2'",
        f"WITH marked AS (SELECT 'hunter2' AS p{' ' * 5000}) SELECT 'PASS' || 'WORD ' || p FROM marked",
    ],
    ids=["repeated in a condition", "keyword in pieces beyond what is kept"],
)
def test_a_password_is_not_listed_wherever_a_query_that_builds_a_statement_has_it(up, query):
    node = up(1).node(1)
    eventually(lambda: node.sql(query))
    listed = lambda: [row.sql for row in node.sql("SELECT sql FROM system.queries") if "marked" in row.sql]
    if "hunter2" in str(wait_until(listed, "the query is listed")):
        raise Listed
