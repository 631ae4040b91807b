"""Open bugs in the order of a transaction's rights and rows. docs/known-issues.md describes each."""

from contextlib import suppress

import pytest
from psycopg import errors

from test_known_issues_disks import StillBroken, known_issue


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


@known_issue("a change of rights puts all definitions after the rows")
def test_a_commit_that_fails_loses_no_value_that_it_moves_to_a_new_column(node, acme):
    node.sql("GRANT admin TO acme")
    acme.execute("BEGIN; ALTER TABLE t ADD w int; DELETE FROM t WHERE k = 2; UPDATE t SET w = v, v = NULL")
    acme.execute("GRANT SELECT ON t TO PUBLIC")
    # This fails its definitions, as a timeout would by a race.
    node.sql("REVOKE admin FROM acme")
    with pytest.raises((errors.InsufficientPrivilege, errors.StatementCompletionUnknown)):
        acme.execute("COMMIT")
    if 1 not in node.sql("SELECT * FROM t WHERE k = 1")[0][1:]:
        raise StillBroken("the update stays, and its column does not")
