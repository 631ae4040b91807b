# now() moves within a message or a pipeline

**Found by** an independent test of the clients.

**How it shows.** Without `BEGIN`, `UPDATE ... SET seen = now(); DELETE ... WHERE seen < now()` deletes the marked rows too, as in 0.2.0.

**Cause.** Only a transaction after `BEGIN` keeps its time.

**Open.** A fix gave messages and pipelines one time, and was undone, since a second test showed that it lost readings in plainer use. A driver's batch is a pipeline. Of 100 rows that one dated in a staging table, another connection's copy kept 1. A batch with `ON CONFLICT` kept 1 of 5, and a time that was fetched and sent back 1 of 3.

To give the kept time only to `UPDATE` and `DELETE` was weighed, and not built. Their `now()` would lie before that of an earlier `INSERT`, so `WHERE time <= now()` would miss its rows.

**Test.** `test_a_sweep_keeps_the_rows_that_its_transaction_has_marked` is expected to fail without `BEGIN`. `test_each_row_of_a_batch_has_its_own_time_without_begin` guards against that attempt.

What this fix left open was ended by [real transactions](../../real-transactions.md), which also removed the fix.
