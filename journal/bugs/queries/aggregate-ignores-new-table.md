# A restored aggregate ignored a table with the same name and columns

**Found** by an independent test of continuous aggregates. A column of the old table had once been renamed or dropped. The aggregate showed none of the new table's rows, and gave no error.

**Cause.** It compared stored columns, with their first names and the dropped ones.

**Fix.** From format 17, it looks for the columns that it uses by their last names and types, and takes their new positions (`aggregates/columns.rs`).

**Test.** `test_a_new_table_is_followed_though_the_old_one_had_dropped_or_renamed_columns` in `tests/aggregates/test_restored_aggregates.py`.
