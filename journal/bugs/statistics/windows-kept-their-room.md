# Dropped and emptied windows kept their room

**Found by** an independent test of changing definitions, and one of ordinary use.

**How it showed.** A table that was trimmed by `drop_chunks` got `53000` with no rows in 40 partitions. A second call returned the same windows again.

**Cause.** It only deleted the rows, and nothing but a retention ended a window.

**Fix.** `drop_chunks` puts its windows in the trash. A window that deletions have emptied goes there when a write needs its room.

**Test.** `a_dropped_window_claims_no_room_and_is_purged_whatever_the_retention`, `test_dropped_windows_return_from_the_trash_or_give_way_to_new_rows`, `test_emptied_windows_give_up_their_room_and_nothing_else`.
