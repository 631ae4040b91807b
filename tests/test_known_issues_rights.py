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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it follows the renames of a table that is not its own")
def test_a_restored_view_reads_no_renamed_column_of_a_new_table(secure):
    make = "CREATE TABLE t AS SELECT 1 AS a, 2 AS b"
    secure.sql(f"{make}; CREATE VIEW v AS SELECT a FROM t")
    secure.sql(f"DROP TABLE t CASCADE; {make}; ALTER TABLE t RENAME a TO old; ALTER TABLE t RENAME b TO a")
    assert outcome(new_user(secure, "admin", node=1), "RESTORE TABLE v") == "42P16"
