# Columns that were rolled back count towards a table's limit

Found by an independent test of tables. It is open.

**Cause.** A transaction reserves a stored column at once, so that it can write to it.

**Considered, and not built.** Using such a column again would show values that the failed transaction saved, or take it from one that is still open: the catalog cannot tell either from an unused one.
Reserving it only at the first write would move its position under the edits that already name it.

**Test.** `test_columns_that_were_rolled_back_leave_their_room` is expected to fail.
