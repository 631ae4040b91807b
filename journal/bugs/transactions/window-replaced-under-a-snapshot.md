# A transaction read one partition and wrote to another

**Found by** an independent test of the core.

**How it showed.** A `REPEATABLE READ` transaction updated rows of a window that had since expired and been outdated by a `DELETE`. The deleted rows came back, with nulls in a `NOT NULL` column. An `INSERT` into a window that had been restored since the snapshot was missing from its own queries.

**Cause.** Rows are read from the snapshot's partitions, and split by the present ones. A guard asks only the partition that is written to whether the rows have changed, and a new one has no history.

**Fix.** A write that rests on a snapshot gets `40001` unless that snapshot has its partition. A window that was merely opened later counts as one that it has, since it was empty then.

**Test.** `test_a_held_snapshot_writes_to_no_window_that_was_restored_or_replaced_since`.
