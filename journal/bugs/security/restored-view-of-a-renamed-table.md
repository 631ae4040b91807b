# A view from a backup showed a renamed table's hidden rows

**Found by** an independent test of the operator's tools.

**How it showed.** After a backup, a table got row security and was renamed, and another took its name. A reader saw all rows of its restored materialized view.

**Cause.** A backup recorded only those sources that the view's names no longer led to.

**Fix.** It records all. A backup of 0.2.0 records none, so in its own cluster any older table counts that has the same stored columns, unless the backup has it under another name.

A copy of that table from a backup has another id, and was missed at first. But it knows its original, so it counts too once that has been dropped.

**Test.** `test_a_restored_view_is_locked_although_another_table_has_taken_the_name_of_its_own`.
