# Values went to a column or a table that had been replaced

Found by an independent test of the clients. Acknowledged values read as null, or went to the trash.

**Cause.** A write did not say which definition it saw, and a commit ignored others' writes.

**Fix.** A write carries its snapshot and columns, which its leader checks. A commit that replaces something gets `40001` if others have written, so it fails under steady writers. Both need format 17.

**Test.** `test_a_replacement_commits_only_if_nobody_else_has_written` and `test_a_copy_is_refused_if_its_column_was_replaced`.
