# Buckets that waited to be stored again were lost

**Found** by two independent tests of [the first fix of final buckets](final-buckets.md).

- An aggregate that was restored without its table lacked each bucket that had just had a late row. After a power cut it lacked all.
- A late row beyond the aggregate's retention cost its bucket, though that window never expired.
- Its own windows that had expired on 0.2.0 came back empty after the upgrade.
- A bucket that was never stored refused rows for good.

**Cause.** The holdings did not tell an open bucket that has stored rows from one that has none.

**Fix.** The first is now *outdated*. It is read if there is no raw table, becomes final if no window is left to compute it from, and is stored again for as long as its own window lasts.
The upgrade makes the buckets in the aggregate's trash final if their raw rows have gone. A final bucket is forgotten once neither raw nor stored rows are left.

A first version made an outdated bucket final when any of its windows expired. The model showed that it then hid rows that were still kept.

**Tests.** `tests/aggregates/test_final_buckets.py` and `tests/aggregates/test_restored_aggregates.py`.
