"""Writes that are known to meet a limit needlessly. See docs/known-issues.md."""

import psycopg

from test_known_issues_disks import StillBroken, known_issue


@known_issue("a dropped column looks like one that an open transaction has added, so writes must keep its values")
def test_a_row_can_be_written_again_once_its_long_text_is_dropped(up):
    cluster = up(1)
    cluster.sql("CREATE TABLE t (time timestamptz PRIMARY KEY, v int, doc text)")
    cluster.sql("INSERT INTO t VALUES ('2026-01-01', 1, repeat('x', 9000000))")
    cluster.sql("ALTER TABLE t DROP COLUMN doc")
    try:
        cluster.sql("INSERT INTO t VALUES ('2026-01-01', 2)")
    except psycopg.errors.ProgramLimitExceeded as error:
        cluster.sql("DELETE FROM t WHERE time = '2026-01-01'")
        cluster.sql("INSERT INTO t VALUES ('2026-01-01', 2)")
        raise StillBroken(error) from None
    assert cluster.value("SELECT v FROM t") == 2
