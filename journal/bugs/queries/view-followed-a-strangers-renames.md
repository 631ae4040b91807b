# A restored view followed another table's renamed columns

**Found by** an independent test of definitions.

**How it showed.** A view of `a` was restored onto a new table whose `a` had become `old`, and read that.

**Cause.** Renames were followed for any table, since one from a backup may be a copy of the view's own.

**Fix.** They are followed only where that may be so, and no other column has the name. Otherwise the restore gets `42P16`.

**Test.** `test_a_restored_view_reads_no_renamed_column_of_a_new_table` in `tests/definitions/test_identities.py`.
