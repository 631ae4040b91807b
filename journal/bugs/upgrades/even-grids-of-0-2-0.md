# An hourly aggregate of 0.2.0 mixed two kinds of days

**Found** by an independent test of the upgrade. A second key `time_bucket('1 day', time, '+02:00')` began at 22:00 in stored buckets, and at 02:00 in computed ones.

**Cause.** Only an uneven list of buckets could say that it was made by the old `time_bucket`.

**Fix.** A new even grid is listed twice, which needs no new field. One that is listed once is old.

**Test.** `test_an_hourly_aggregate_keeps_its_days_through_the_upgrade` in `tests/aggregates/test_final_buckets.py`.
