# A restored aggregate computed an outdated bucket from a part of its rows

**Found by** an independent test of [an earlier fix](windows-that-an-aggregate-needed-stayed-in-the-trash.md), before its release.

**How it showed.** A week came back with 10 of 1,010 rows after its first window was purged, and a day with 501 of 1,000 after a `DELETE` by time.

**Cause.** The bucket stayed outdated, to be computed from the windows that came back. A purged window looked like a time that never had one, and the deletion looked only at buckets that were final already.

**Fix.** It stays outdated only while windows cover it whole, and no deletion by time has taken a part. Otherwise its stored rows become final.

**Open.** So a bucket with a time that never had a window keeps its last stored rows too. Telling the two apart needs a new stored state.

**Test.** `tests/aggregates/test_deleted_groups.py`. `test_a_week_with_empty_days_gets_the_rows_that_it_failed_to_store_before_its_drop` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): no window expires behind an aggregate in the trash. The test of the week with empty days passes.
