# RESTORE TABLE brought back only some rows after a recovery

**Found by** reading, and then shown by an independent test of repairs and recoveries.

**How it showed.** One replica lagged, one was on an unmounted volume, and only the third's node was named. The table came back with 100 rows of 200.

**Cause.** For the trash, [a replaced disk counted as named](../../repairing-the-trash.md).

**Fix.** That exception is gone, so the recovery is refused as it is for a live table, and says what to name. The price is one more command for an operator who does not want the trash.

**Test.** `test_a_replaced_disk_that_only_the_trash_needs_is_given_up_only_by_name` in `tests/recovery/test_recovery_losses.py`.
