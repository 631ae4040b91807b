# A statement was half saved in a temporary table

**Found by** an independent check of a recorded history against the promises.

**How it showed.** An `INSERT` with a conflicting row and one of the next day saved the second, and got `40003`.

**Cause.** The coordinator sent the rows of any unseen table as separate writes. That is right for a table which is dropped if its statement fails, but a temporary table is unseen too.

**Fix.** The shortcut is deleted. The loads that fill such a table already say that they may be partial.

**Test.** `test_a_statement_that_fails_saves_nothing_in_a_temporary_table`.
