# An interrupted commit deleted rows before their archive existed

**Found by** an independent test of the fixes of transactions.

**How it showed.** A transaction copied a table into a new one, deleted its rows, and granted a right or dropped some other table. A cancel, a hang-up or a kill during the commit left the rows in neither.

**Cause.** Rows are saved before the definitions if those change rights or drop something. That put the deletion before the new table too.

**Fix.** If the transaction has made a table, the tables that it deletes from come after the definitions. The price is that a grantee can then see the deleted rows during the commit. A table that itself loses a column still goes first, since that cannot be undone either. Ending both needs the definitions to be made in two steps.

**Test.** `test_archived_rows_go_only_once_their_archive_exists`.
