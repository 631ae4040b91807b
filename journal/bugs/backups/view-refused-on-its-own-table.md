# A view from a backup was refused on its own table

**Found by** an independent test of the operator's tools.

**How it showed.** After `RENAME v TO v_old` and `ADD v`, a view of `v` that was restored alone got `42P16`, although its table had not changed since the backup.

**Cause.** Such a view takes any table for a stranger, and knows its columns by the names that they had when it was made.

**Fix.** If the view that was backed up is still there or in the trash, and reads just the same of that table, the names are not compared.

**Open.** Otherwise nothing tells the table from one that was made anew with exchanged names, since a backup does not record a plain view's tables.

**Test.** `test_a_view_is_restored_onto_its_own_table_whose_column_was_replaced_before_the_backup`, whose last case is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): a view from a backup finds its own table by the identity that the backup records. The test passes.
