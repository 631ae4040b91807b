"""Known issues of rights. Each test states what should hold."""

import pytest

from harness.clients import TABLE, Refused
from test_users import new_user


@pytest.fixture
def secure(up):
    return up(1, secure=True)


def outcome(user, statement):
    try:
        return user.run("postgres", statement)
    except Refused as error:
        return error.sqlstate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a user's condition can run before the view's")
def test_a_row_that_a_view_hides_fails_no_query(secure):
    user = new_user(secure, node=1)
    secure.sql(f"""CREATE TABLE t (k text PRIMARY KEY, firm text); INSERT INTO t VALUES ('1', 'acme'), ('x', 'other');
        CREATE VIEW v AS SELECT * FROM t WHERE firm = 'acme'; GRANT SELECT ON v TO {user.name}""")
    assert outcome(user, "SELECT k FROM v WHERE k::int > 0") == [("1",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reading with a stored key replaces the stored one")
def test_insert_alone_changes_no_stored_reading(secure):
    user, insert = new_user(secure, node=1), "INSERT INTO t VALUES ('2026-01-01', 'a', {})"
    secure.sql(f"{TABLE.format('t')}; {insert.format(7)}; GRANT INSERT ON t TO {user.name}")
    outcome(user, insert.format(8))
    assert secure.value("SELECT value FROM t") == 7
