# An interrupted commit deleted rows before their archive existed

**Found by** an independent test of the fixes of transactions.

**How it showed.** A transaction copied a table into a new one, deleted its rows, and granted a right or dropped some other table. A cancel, a hang-up or a kill during the commit left the rows in neither.

**Cause.** Rows are saved before the definitions if those change rights or drop something. That put the deletion before the new table too.

**Fix.** The first one held back each table with a deletion until after the definitions. Another test found that this dropped a staging table before its rows were saved elsewhere, and it showed deleted rows to a grantee. No single order serves all, so the definitions are now made in two steps if they must be: filled tables, then rows, then the rest. A table whose name is still taken has a stand-in meanwhile, so that a swap stays at one stamp.

**Test.** `test_archived_rows_go_only_once_their_archive_exists`, `test_values_that_a_commit_moves_are_always_in_some_table` and `test_a_grant_shows_no_row_that_its_transaction_has_archived`.
