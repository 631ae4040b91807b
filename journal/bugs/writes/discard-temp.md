# ROLLBACK did not undo DISCARD TEMP

Found by an independent test of tables. After the rollback, the name meant the lasting table.

**Cause.** The list of temporary tables was cleared at once.

**Fix.** In a transaction it is a drop of each.

**Test.** `test_a_transaction_that_deletes_goes_as_with_postgres`, with `temporary tables`.
