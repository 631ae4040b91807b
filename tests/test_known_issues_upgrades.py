"""Open bugs of what the previous release has stored. docs/known-issues.md describes each."""

from psycopg import errors

from harness import releases
from test_final_buckets import upgrade
from test_known_issues_disks import StillBroken, known_issue


def upgraded(up, *statements):
    with releases.previous():
        cluster = up()
    for statement in statements:
        cluster.sql(statement)
    upgrade(cluster)
    return cluster


@known_issue("the zone in which it was made is not on record")
def test_an_old_default_means_one_time_in_every_zone(up):
    cluster = upgraded(up, "CREATE TABLE t (k int PRIMARY KEY, since timestamptz DEFAULT CAST('2026-01-01' AS timestamptz))")
    for k, zone in enumerate(["UTC", "Asia/Tokyo"]):
        cluster.sql(f"SET TIME ZONE '{zone}'; INSERT INTO t (k) VALUES ({k})")
    if cluster.value("SELECT count(DISTINCT since) FROM t") != 1:
        raise StillBroken("each writer has read it in its own zone")


@known_issue("such a column looks like one that an open transaction has added")
def test_a_row_can_be_changed_whose_long_text_the_previous_release_added_and_dropped(up):
    cluster = upgraded(
        up,
        "CREATE TABLE t (time timestamptz PRIMARY KEY, v int)",
        "ALTER TABLE t ADD doc text",
        "INSERT INTO t VALUES ('2026-01-01', 1, repeat('x', 9000000))",
        "ALTER TABLE t DROP doc",
    )
    try:
        cluster.sql("UPDATE t SET v = 2")
    except errors.ProgramLimitExceeded as error:
        raise StillBroken(error) from error
