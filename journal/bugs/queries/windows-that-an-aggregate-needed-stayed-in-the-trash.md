# A restored aggregate left windows that it needed in the trash

**Found by** independent tests of clients' records and of the operator's tools.

**How it showed.** An aggregate that was dropped while replicas lagged came back with 1 row of 1,000 in a final bucket. One whose stored week reached into the retention came back with that week final, so it missed live rows and refused new ones.

**Cause.** It [took back](windows-expired-behind-an-aggregate.md) only the windows of buckets that were not held. An outdated bucket became held as its window expired, and a held one that could still get rows was not asked for.

**Fix.** While the aggregate is in the trash, a bucket stays outdated [as long as its windows are whole](a-bucket-in-the-trash-was-computed-from-a-part.md). The windows of buckets that can get rows come back too.

**Test.** `test_an_aggregate_gets_the_rows_that_it_failed_to_store_before_its_drop` and `test_a_restored_aggregate_gets_back_the_windows_of_a_bucket_that_reaches_into_the_retention`.
