# A grant showed rows that its transaction had deleted

Found by an independent test of rights.

**Cause.** A commit made its definitions before its deletions, so a query in between, or an older snapshot, had both the right and the rows.

**Fix.** Rows go first if the transaction changes the rights of a view, or of a table that it did not make.

**Test.** `test_a_pin_shows_no_row_that_was_deleted_in_the_transaction_that_gave_it`.
