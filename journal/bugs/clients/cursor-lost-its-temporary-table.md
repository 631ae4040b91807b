# A cursor WITH HOLD failed once its temporary table was dropped

Found by an independent test of transactions.

**Cause.** A cursor is a running query, and a temporary table's rows go at once, with no time in the trash.

**Fix.** A cursor keeps the rows of the temporary tables that its connection had, until it is closed.

**Test.** `test_a_cursor_with_hold_outlives_its_temporary_table`.
