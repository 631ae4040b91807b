# Values went to a column or a table that had been replaced

Found by an independent test of the clients. Acknowledged values read as null, or went to the trash.

**Cause.** A write did not say which definition it saw, and a commit ignored others' writes.

**Fix.** A write carries its snapshot and columns, which its leader checks. A commit that replaces something gets `40001` if others have written. Both need format 17.

That check alone failed every swap of a table with steady writers. So a transaction also asks each node to hold back that table's writes. A lock in the catalog
would have needed leases, and a way out of deadlocks. The hold is only advice, kept in memory, and the check decides. It costs those writers a wait of up to 30 s.

**Test.** `test_a_replacement_commits_only_if_nobody_else_has_written`, `test_a_replacement_among_steady_writers_commits_and_loses_none_of_their_rows` and `test_a_copy_is_refused_if_its_column_was_replaced`.
