# Archiving purged expired rows before FINISH UPGRADE

Found by an independent test of the operator's tools. `CREATE TABLE AS` and a `DELETE` by time purged expired windows that the copy had not seen.

**Cause.** Format 15 notes no copy, and the deletion purged before it looked at the format.

**Fix.** On format 15 a deletion leaves the trash alone, as 0.2.0 does.

**Test.** `test_rows_that_a_copy_has_missed_are_kept_before_the_upgrade_is_finished`.
