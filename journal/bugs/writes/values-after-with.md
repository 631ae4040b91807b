# VALUES after WITH rounded a number

**Found by** an independent test of the tables.

**How it showed.** `WITH ... INSERT ... VALUES` rounded a `bigint` if another row had a float in its column. So did `VALUES` in brackets. A time beside a date lost its hours.

**Cause.** Those rows were a query, in which each column has one type.

**Fix.** They are read as those of a plain `INSERT`, and the `WITH` goes before the query that evaluates their expressions. Casting each cell to its column's type would have refused texts that a write accepts. One row after `WITH` stays a query, since it has no neighbour.

**Test.** `tests/writes/test_inserted_values.py`, beside PostgreSQL.
