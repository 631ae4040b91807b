# A Flight batch with a bad row was saved in part

**Found by** an independent test of the clients.

**How it showed.** `executemany` of 1, 2 and 70000 into a `smallint` saved two rows if the table had `DEFAULT now()`. The hint said to send all again.

**Cause.** Each such row is a write of its own, so that it has its own time.

**Fix.** The rows join one batch, which takes a new snapshot and new defaults for each. One time for all would be quicker, but would merge rows whose key has it. A first fix checked each record batch and then wrote row by row, which still saved a part before a duplicate key or a later bad message. With a subquery of its own table or of a view, a row may need those before it, so it stays a write of its own, and an error counts the saved rows.

**Tests.** `test_a_flight_batch_with_a_bad_row_and_a_computed_default_saves_nothing` and the one after it, in tests/writes/test_conversions.py. `test_a_flight_batch_that_reads_its_own_rows_saves_all_or_nothing` is expected to fail.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
