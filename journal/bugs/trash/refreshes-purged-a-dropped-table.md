# Refreshes had a dropped table purged

**Found by** an independent test of aggregates, by reading.

**How it showed.** With room for 40 replicas, 50 refreshes of a small view left nothing of a table that had just been dropped.

**Cause.** Each refresh leaves a copy in the trash, which was purged oldest first.

**Fix.** Those copies go first, since only pinned snapshots can want them.

**Test.** `test_the_copies_that_refreshes_leave_make_room_before_a_dropped_table_does`.
