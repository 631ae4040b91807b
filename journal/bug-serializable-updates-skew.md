# Two serializable updates can each miss the other's new row

**Found by** an independent test of the fixes of transactions.

**How it shows.** Each of two transactions inserts into one table and updates all of the other. Both commit, and neither new row is updated. No serial order gives that. 0.2.0 updates both, which none gives either.

**Cause.** The commit checks only the tables that a query has read. A plain `UPDATE` or `DELETE` takes no snapshot for its transaction.

**Open.** No fix was built. Counting them as reads of their whole table would fail most concurrent updates of different rows, so the check needs their conditions.

**Test.** `test_two_serializable_updates_do_not_both_miss_the_others_row` is expected to fail.
