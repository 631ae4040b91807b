# One line for a table that cannot be written cost all the others

**Found by** an independent test of the clients.

**How it showed.** A line for a materialized view got 400 for its whole request, and one for a table without a grant got 403, which Telegraf sends again for ever. An ordinary table refused every line.

**Cause.** Only a missing table was a line's own error. A point's time had no place in a table whose time is hidden.

**Fix.** Those are the line's errors. A request gets 403 only if no table takes its lines. In an ordinary table the time goes to a column `time`, if there is one.

**Test.** `test_a_line_for_a_table_that_cannot_be_written_costs_no_other` in tests/writes/test_conversions.py, and `test_a_line_changes_a_row_of_an_ordinary_table`.
