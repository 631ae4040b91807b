# now() moved within a transaction

Found by PostgreSQL's regression queries, which look for a row by the time at which their transaction wrote it.

**Cause.** It was the time of each statement's snapshot.

**Fix.** A transaction keeps the time of its first. To take a stamp at `BEGIN` would cost a round trip, and fail without a majority. Outside `BEGIN` it still moves, also within a message: a driver's batch of rows that are dated by `now()` would otherwise replace one another.

**Test.** `test_now_stands_still_in_a_transaction_and_the_statements_time_does_not`.
