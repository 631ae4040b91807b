# Readings that a transaction dated by now() replaced one another

Found by an independent test of the clients. Three inserts of one series in a driver's default transaction left one row.

**Cause.** `now()` [stands still](moving-now.md) there, and a reading replaces the one with its key.

**Fix.** The transaction remembers the keys that it has dated by its clock. A statement that would repeat one runs again with its own time, as in 0.2.0, and the transaction's time follows, or its queries of the past would miss that row. An error, as PostgreSQL gives, would break every logger that 0.2.0 served. To move `now()` in all inserts would give two series different times. A time that the client has fetched and sends back twice cannot be worked out again, and gets `23505`.

**Test.** `tests/transactions/test_transaction_time.py`.
