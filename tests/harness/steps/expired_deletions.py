"""Steps of `retention/test_expired_deletions.py` that other tests share."""

from harness import wait_until
from harness.steps.identities import rows

ALL = {(days, tag) for days in (0, 10, 20) for tag in "ab"} | {(20, "old")}


def fill(db):
    db.execute("CREATE TABLE t (time timestamptz, tag text, days int, PRIMARY KEY (time, tag)) WITH (time_window = '1 day', shards = 2)")
    for days, tag in ALL:
        db.execute(f"INSERT INTO t VALUES (now() - interval '{days} days', '{tag}', {days})")


def expire(db):
    db.execute("ALTER TABLE t SET (retention = '3 days')")
    wait_until(lambda: rows(db, "SELECT count(*) FROM t") == [(2,)], "two windows have expired")


def left(db):
    db.execute("ALTER TABLE t SET (retention = '1 year')")
    return set(rows(db, "SELECT days, tag FROM t"))


def trashed(db):
    db.execute("RESTORE WINDOWS OF t AS old")
    return set(rows(db, "SELECT days, tag FROM old"))


EXPIRED = {row for row in ALL if row[0]}
