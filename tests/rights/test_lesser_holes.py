"""What a stranger, or a user with few rights, should not be able to do."""

import contextlib

import psycopg

from harness.clients import User
from harness.known_issues import broken_by, expect, known_issue, known_under_load
from harness.steps.users import new_user


@known_issue("the catalog is filtered only for a user without any grant")
def test_a_grant_on_one_table_shows_no_others_name(up):
    cluster = up(1, secure=True)
    user = new_user(cluster, node=1)
    cluster.sql(f"CREATE TABLE open (n int); CREATE TABLE layoffs (n int); GRANT SELECT ON open TO {user.name}")
    with user.postgres() as db:
        expect(("layoffs",) not in (names := db.execute("SELECT tablename FROM pg_tables").fetchall()), names)


@known_under_load("failures are counted by address, and all clients of a proxy have one")
def test_wrong_passwords_from_the_same_address_lock_nobody_out(up):
    user = new_user(up(1, secure=True), node=1)
    for _ in range(15):
        with contextlib.suppress(psycopg.OperationalError):
            User(user.node, user.name, "a guess").postgres()
    with broken_by(psycopg.OperationalError, "failed logins"):
        user.postgres().close()
