# A deletion was saved by the next write to another table, or by a read

Found by independent tests of transactions and of the clients. `DELETE a; INSERT a; DELETE b; INSERT b` that failed left `a` changed. The same cause had `REPEATABLE READ` conflict with its own deletion, and an `UPDATE` fail on rows that were deleted.

**Cause.** Changes waited for one table only, and no query could see them.

**Fix.** All writes after a deletion wait. A query gets the table's changes with its settings, and the binder joins them to the scan. That costs it the shortcuts. A new key is looked up when it is written, so a duplicate fails its own statement and `DO NOTHING` can wait too. Writes in `SERIALIZABLE` now wait as well, since the snapshot after them could hold others' later changes. That let two such transactions each miss the other's write, so they now commit one at a time, and check the tables that they read. Before format 17 no table can be held and no commit checked, so nothing waits, as in 0.2.0. To save early and undo afterwards was rejected: a node that dies undoes nothing.

A plain materialized view is filled like a query. A continuous aggregate's refresh, a backup and the trash need nothing that waits.

**Still open.** Changes that are too large, or that a query cannot be shown, still save early. A refusal would end ordinary large reloads. They would need rows on replicas that only one transaction sees. Having writes wait in `REPEATABLE READ` too was tried and undone: it held whole tables for each `UPDATE`, and refused reads that had worked.

**Test.** `tests/test_waiting_writes.py`, and the expected failure `test_a_deletion_that_an_aggregate_was_read_after_is_undone_by_a_hang_up`.
