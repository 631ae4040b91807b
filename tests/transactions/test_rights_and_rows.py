"""Open bugs in the order of a transaction's rights and rows. docs/known-issues.md describes each."""

from contextlib import suppress

import pytest
from psycopg import errors

from harness.known_issues import StillBroken, known_issue


@pytest.fixture
def acme(node):
    node.sql("CREATE USER acme PASSWORD 'a-long-secret'")
    node.sql("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)")
    with node.connect(user="acme", password="a-long-secret") as connection:
        yield connection


@known_issue("rights wait for the commit, and rows do not")
@pytest.mark.parametrize("closing", ["REVOKE SELECT ON t FROM acme", "ALTER TABLE t ENABLE ROW LEVEL SECURITY"])
def test_rows_that_follow_a_loss_of_rights_are_never_seen(db, acme, closing):
    db.execute("GRANT SELECT ON t TO acme")
    db.execute(f"BEGIN; {closing}; INSERT INTO t VALUES (3, 7)")
    seen = []
    with suppress(errors.InsufficientPrivilege):
        seen = acme.execute("SELECT v FROM t WHERE k = 3").fetchall()
    db.execute("COMMIT")
    if seen:
        raise StillBroken("the row was saved while the user could still read it")
