# The spellings of `time_bucket` disagreed

**Found** by an independent test of an analyst's queries. With `timezone =>`, the repeated autumn hour fell in a bucket after its rows. East of Greenwich, the first of a month fell in the month before if it was a `date`.
A null origin made all buckets null. Zones, a `timestamp` with a zone, months with an offset and a repeated midnight were wrong too. An aggregate's bucket of the year 1 vanished once it was stored.

**Cause.** Calls with names were built from `timezone()`, and the others had rules of their own, with Arrow's names for zones. A date was cast to the connection's midnight.

**Fix.** One function takes the zone, the origin and the offset. Dates give dates. A bucket that begins before the year 1 is never stored.

**Cost.** The old meaning stays beside the new, for a plan's call of just three arguments. Replicas of 0.2.0 compute it, so zones and offsets change only with `FINISH UPGRADE`.
An aggregate whose calendar was listed before then keeps it for good, or its buckets would no longer fit those that are stored. New aggregates refuse abbreviations, whose meaning can depend on the connection.

**What the fix broke.** An independent test of aggregates found that cached plans kept the old meaning after `FINISH UPGRADE`, that dates changed type before it, that a zone could no longer come from a column, and that an interval as a zone had the wrong sign. Those are mended. So are [pins and plain views](upgrade-changed-buckets.md).

**Test.** `tests/queries/test_buckets.py`.
