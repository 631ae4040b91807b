"""Known issues of rights. Each test states what should hold."""

import pytest

from harness.clients import Refused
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
