"""Known issues of rights. Each test states what should hold."""

import contextlib

import psycopg
import pytest

from harness import eventually
from harness.clients import Refused
from harness.relays import Relays
from test_known_issues_disks import StillBroken, known_issue
from test_users import new_user


@pytest.fixture
def secure(up):
    return up(1, secure=True)


def outcome(user, statement):
    try:
        return user.run("postgres", statement)
    except Refused as error:
        return error.sqlstate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it follows the renames of a table that is not its own")
def test_a_restored_view_reads_no_renamed_column_of_a_new_table(secure):
    make = "CREATE TABLE t AS SELECT 1 AS a, 2 AS b"
    secure.sql(f"{make}; CREATE VIEW v AS SELECT a FROM t")
    secure.sql(f"DROP TABLE t CASCADE; {make}; ALTER TABLE t RENAME a TO old; ALTER TABLE t RENAME b TO a")
    assert outcome(new_user(secure, "admin", node=1), "RESTORE TABLE v") == "42P16"


@known_issue("it cannot tell being cut off from an outage, in which those tables must work")
def test_a_node_that_is_cut_off_shows_a_dropped_user_no_system_table(unstarted):
    cluster = unstarted()
    with Relays(cluster) as relays:
        cluster.sql("CREATE USER ann PASSWORD 'a' IN ROLE reader")
        with psycopg.connect(cluster.node(3).url, user="ann", password="a", autocommit=True) as ann:
            relays.cut.add(3)
            eventually(lambda: cluster.node(1).sql("DROP USER IF EXISTS ann"))
            with contextlib.suppress(psycopg.errors.CannotConnectNow):
                ann.execute("TABLE system.users")
                raise StillBroken("it has answered")
