# A sweep takes its marked rows once its transaction's time has moved

**Found by** an independent test of the clients.

**How it shows.** A transaction logs a reading by `now()`, marks rows with it, logs another of that series, and deletes what is older than `now()`. The marked rows go too. PostgreSQL refuses the second reading.

**Cause.** That reading [gets its own time](readings-dated-alike.md), and the transaction's follows.

**Open.** No further fix was tried. A refusal would break the loggers that 0.2.0 served, and a time that stays behind hides the reading from the transaction's queries of the past.

**Test.** `test_a_sweep_after_two_readings_keeps_the_marked_rows` is expected to fail.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
