# A deletion made buckets final

**Found by** reading.

**How it showed.** Rows that were deleted just after `RESTORE TABLE` of an aggregate stayed in it for good.

**Cause.** Its comparison with the new table was still running, and found them missing.

**Fix.** A `DELETE` first runs any comparison that its node has not made.

**Test.** `test_a_deletion_shows_although_it_comes_while_the_new_table_is_being_compared`.
