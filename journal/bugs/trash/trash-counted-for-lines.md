# Dropped tables kept line protocol from making new ones

Found by an independent test of the clients. After 1,000 drops, a new measurement got 404.

**Cause.** The limit of 1,000 counted the trash.

**Fix.** It counts the tables that have a name.

**Test.** `test_dropped_tables_leave_room_for_new_measurements`.
