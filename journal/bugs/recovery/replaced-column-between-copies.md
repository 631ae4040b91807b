# A restore from copies empties a replaced column

Found by an independent test of clients' records. A column was widened by `ADD`, `UPDATE`, `DROP` and `RENAME` between the copies of two disks. After the restore it was null in every row, with no warning.

**Cause.** The latest catalog had the swap, and the partition lacked the `UPDATE`. The leader noted last writes only when a table took a name.

**Fix.** It does so too when a column is replaced, and a recovery that lacks those writes refuses the table with `55000`. A column counts as replaced if its name has gone to another, or it was dropped and one that was added after it stays. Only format 17 logs such a note, so 0.2.0 sees nothing new. Before that, a restore compares its oldest and latest catalogs, and waits for an operator.

At first `recover --lost`, which has no earlier catalog, went by the columns' stored names. That missed a copy under a new name, so the note itself now says that a column was replaced.

**Cost.** The catalog cannot tell whether the later column was filled from the dropped one. So a table can be refused needlessly, but only if the recovery may have lost writes from before such a drop. Counting every drop would also cover values that were moved to an older column, but would refuse many more tables. Those are lost like any last writes.

**Test.** `test_a_column_that_was_replaced_between_the_copies_is_not_read_as_null`, and those after it.
