# A deletion passed over the buckets that it could not keep

**Found by** an independent test of changing definitions.

**How it showed.** One hour that divided by zero made `drop_chunks` lose five days of statistics. The manual's thinning took rows out of the present month. Buckets were also lost if the aggregate or its windows were in the trash, or if a row opened a window while `drop_chunks` ran.

**Cause.** Whatever could not be stored was left out of the keeping, and the statement went on.

**Fix.** The statement fails, and says why. Only rows that each fail the aggregate's query can be deleted without keeping. `drop_chunks` names its windows, and the catalog checks their buckets at the commit.

**Test.** `test_a_failing_bucket_loses_only_the_rows_that_fail_it`, `test_no_old_row_is_deleted_from_a_bucket_that_has_not_ended`, `test_drop_chunks_waits_for_an_aggregate_in_the_trash_and_spares_its_expired_windows`.
