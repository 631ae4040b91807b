# A failed pipeline dropped a table

**What happened.** A driver sent `DROP TABLE` and then a statement that failed, before one `Sync`. PostgreSQL undoes both. Trefoil had already dropped the table.

**Why.** Only `BEGIN`, and a simple message with several statements, put a drop off. In the extended protocol, each `Execute` ended its own transaction.

**The fix.** All that precedes a `Sync` is one implicit transaction, at whose end definitions take effect. A `TRUNCATE` waits too, unless a later statement uses its table.
An error then says that the rows stay deleted.

**The test** is `test_a_pipeline_that_fails_empties_no_table`.
