# Readings that were dated in a staging table replaced one another

Found by an independent test of the clients. Three inserts of a transaction, copied on by one statement, left one reading. In 0.2.0 each had its own time.

**Cause.** `now()` stands still in a transaction, and the last row of a key wins within a statement.

**Fix.** A connection remembers the times that its transactions put into such columns by the clock. A copy that has a key twice at one of those gets `23505`, as in PostgreSQL. To give each staged row its own time would break `WHERE at = now()`, and to refuse every repeated key would refuse ordinary loads.

**Second fix.** Another connection knew nothing of those times. Now [no query without an order](../../duplicate-keys.md) may give a key two values, wherever its times came from.

**Test.** `test_readings_that_a_staging_table_has_dated_alike_are_refused` and its two neighbours.
