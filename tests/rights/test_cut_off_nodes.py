"""Known issues of rights. Each test states what should hold."""

import contextlib

import psycopg

from harness import eventually
from harness.known_issues import StillBroken, known_issue
from harness.relays import Relays


@known_issue("it cannot tell being cut off from an outage, in which those tables must work")
def test_a_node_that_is_cut_off_shows_a_dropped_user_no_system_table(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE USER ann PASSWORD 'a' IN ROLE reader")
        with psycopg.connect(cluster.node(3).url, user="ann", password="a", autocommit=True) as ann:
            relays.cut.add(3)
            eventually(lambda: cluster.node(1).sql("DROP USER IF EXISTS ann"))
            with contextlib.suppress(psycopg.errors.CannotConnectNow):
                ann.execute("TABLE system.nodes")
                raise StillBroken("it has answered")
