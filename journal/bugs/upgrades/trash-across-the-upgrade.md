# The upgrade did not know what the trash had missed

**Found by** an independent test of the operator's tools.

**How it showed.** A table was copied before `FINISH UPGRADE`, and emptied after it. That purged the expired rows, which the copy had never seen. And a longer retention after the upgrade undid a deletion from before it.

**Cause.** Format 15 notes neither [copies nor deletions](../trash/deletions-in-the-trash.md).

**Fix.** Every window that is in the trash at the upgrade counts as having missed a copy.

**Open.** Counting them all as having missed a deletion too would refuse every longer retention for up to a week, although few have. So those rows come back, as in 0.2.0 (`test_rows_that_were_deleted_before_the_upgrade_do_not_come_back_after_it`).

**Test.** `test_rows_that_a_copy_before_the_upgrade_has_missed_are_kept_after_it`.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): the old trash is outdated, so it brings back no deleted row.
