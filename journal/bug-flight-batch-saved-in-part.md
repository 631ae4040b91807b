# A Flight batch with a bad row was saved in part

**Found by** an independent test of the clients.

**How it showed.** `executemany` of 1, 2 and 70000 into a `smallint` saved two rows if the table had `DEFAULT now()`. The hint said to send all again.

**Cause.** Each such row is a write of its own, so that it has its own time.

**Fix.** A record batch's rows are first checked and forgotten, which evaluates each twice. One time for all would be quicker, but would merge rows whose key has it. A statement with a subquery is not checked so, since a row may need those before it. After that, a duplicate key or a later record batch, the error counts the saved rows and says to send only the others.

**Test.** `test_a_flight_batch_with_a_bad_row_and_a_computed_default_saves_nothing` in tests/test_conversions.py.
