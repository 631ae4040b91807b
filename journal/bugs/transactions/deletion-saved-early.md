# A deletion was saved by the next write to another table, or by a read

Found by independent tests of transactions and of the clients. `DELETE a; INSERT a; DELETE b; INSERT b` that failed left `a` changed. The same cause had `REPEATABLE READ` conflict with its own deletion, and an `UPDATE` fail on rows that were deleted.

**Cause.** Changes waited for one table only, and no query could see them.

**Fix.** All writes after a deletion wait. A query gets the table's changes with its settings, and the binder joins them to the scan. That costs it the shortcuts. A new key is looked up when it is written, so a duplicate fails its own statement and `DO NOTHING` can wait too. Writes in `SERIALIZABLE` now wait as well, since the snapshot after them could hold others' later changes. That let two such transactions each miss the other's write, so they now commit one at a time, and check the tables that they read. Before format 17 no table can be held and no commit checked, so nothing waits, as in 0.2.0. To save early and undo afterwards was rejected: a node that dies undoes nothing.

A plain materialized view is filled like a query. A continuous aggregate's refresh, a backup and the trash need nothing that waits.

Later, the other small cases were shown too. A continuous aggregate computes the buckets that the changes touch. A policy filters them before the query gets them. A rule that fills nulls is a column more, and a deletion's long lists of tags are joined. Thousands of statements are joined into a few parts, but only a hundred times, since that is quadratic.

**Still open.** Changes that are too large still save early, and so does a deletion of buckets. A refusal would end ordinary large reloads. They would need rows on replicas that only one transaction sees. Having writes wait in `REPEATABLE READ` too was tried and undone: it held whole tables for each `UPDATE`, and refused reads that had worked.

**Test.** `tests/transactions/test_waiting_writes.py`, `tests/transactions/test_shown_changes.py`, and the expected failure `test_a_large_reload_that_was_read_back_is_undone_by_a_hang_up`.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
