# now() moved within a transaction

Found by PostgreSQL's regression queries, which look for a row by the time at which their transaction wrote it.

**Cause.** It was the time of each statement's snapshot.

**Fix.** A transaction keeps the time of its first. To take a stamp at `BEGIN` would cost a round trip, and fail without a majority. An independent test of the clients found a gap, by which `DELETE ... WHERE seen < now()` took the rows that had just been marked. Preparing the second statement replaced the first's time, which is now set aside before. Without `BEGIN` it [still moves](now-moves-in-a-message.md).

**Test.** `test_now_stands_still_in_a_transaction_and_the_statements_time_does_not` and `test_a_sweep_keeps_the_rows_that_its_transaction_has_marked`.
