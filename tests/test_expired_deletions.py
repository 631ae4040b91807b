"""Rows that a deletion covers do not come back from the trash."""

import pytest

from harness import wait_until
from test_identities import rows

OF_A_PART = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a window in the trash takes no writes")


@pytest.fixture
def db(up):
    with up(1, keep_free="0").connect() as connection:
        yield connection


@pytest.mark.parametrize(
    ("statements", "left"),
    [
        ("TRUNCATE t", 0),
        ("BEGIN; TRUNCATE t; COMMIT", 0),
        ("BEGIN; TRUNCATE t; ROLLBACK", 3),
        ("BEGIN; DELETE FROM t WHERE time < now() - interval '15 days'; COMMIT", 2),
        ("DELETE FROM t WHERE tag = 'other'", 3),
        pytest.param("DELETE FROM t WHERE tag = 'a'", 0, marks=OF_A_PART),
    ],
)
def test_a_longer_retention_brings_back_no_deleted_row(db, statements, left):
    db.execute("CREATE TABLE t (time timestamptz, tag text, PRIMARY KEY (time, tag)) WITH (time_window = '1 day', shards = 1)")
    db.execute("INSERT INTO t SELECT now() - days * interval '1 day', 'a' FROM generate_series(0, 20, 10) days")
    db.execute("ALTER TABLE t SET (retention = '3 days')")
    wait_until(lambda: rows(db, "SELECT count(*) FROM t") == [(1,)], "two windows have expired")
    db.execute(statements)
    db.execute("ALTER TABLE t SET (retention = '1 year')")
    assert rows(db, "SELECT count(*) FROM t") == [(left,)]
