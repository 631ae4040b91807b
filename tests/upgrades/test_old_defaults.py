"""Open bugs of what the previous release has stored. docs/known-issues.md describes each."""

from harness.known_issues import StillBroken, known_issue
from harness.steps.old_defaults import upgraded


@known_issue("the zone in which it was made is not on record")
def test_an_old_default_means_one_time_in_every_zone(up):
    cluster = upgraded(up, "CREATE TABLE t (k int PRIMARY KEY, since timestamptz DEFAULT CAST('2026-01-01' AS timestamptz))")
    for k, zone in enumerate(["UTC", "Asia/Tokyo"]):
        cluster.sql(f"SET TIME ZONE '{zone}'; INSERT INTO t (k) VALUES ({k})")
    if cluster.value("SELECT count(DISTINCT since) FROM t") != 1:
        raise StillBroken("each writer has read it in its own zone")
