# A replaced column was null in windows that came back

**Found by** an independent test of the operator's tools.

**How it showed.** A column was widened by `ADD`, `UPDATE`, `DROP` and `RENAME` while windows were in the trash. A longer retention brought their rows back with null there.

**Cause.** No `UPDATE` sees the trash, and the catalog does not note that a window has missed one.

**Why it stays.** Nothing was built. Refusing the longer retention would save no value, since the old column has gone by then. Refusing the drop would stop an ordinary change of any table with a retention, whose trash is seldom empty.

**Test.** `test_a_replaced_column_is_not_null_in_windows_that_come_back` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): such a window is outdated, and `RESTORE WINDOWS ... AS` gives it with its old column. The test passes.
