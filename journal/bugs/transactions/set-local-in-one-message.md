# SET LOCAL did nothing for the rest of its message

**How it showed.** `SET LOCAL TIME ZONE 'America/New_York'; DELETE ... WHERE time < '2026-10-02'`, sent as one message or one pipeline, deleted by the connection's zone. `SET TRANSACTION READ ONLY; DELETE ...` deleted.
A `SET` stayed in force when a later statement of its message failed.

**Cause.** PostgreSQL makes an implicit transaction of those statements. Here each stood alone, and `SET LOCAL` outside `BEGIN` was accepted and ignored.

**Fix.** The first change of a setting outside a transaction opens an implicit one. It ends when the node says that it is ready, or at an error, and `BEGIN` takes it over. It groups no writes.

**Test.** `test_the_statements_of_one_message_share_their_settings` in `tests/queries/test_syntax.py`.

**Cost.** None.

**Review.** An independent review held about 30 sequences of `SET`, `BEGIN`, errors and savepoints against PostgreSQL. The zone always agreed. `READ WRITE` does not lift a `READ ONLY`, so a write then fails with `25006`. `default_transaction_read_only` takes effect at once, and in PostgreSQL with the next transaction.

**Review.** A later independent review made `BEGIN READ WRITE` override the default. It found that `SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL ...` turned the default off, so that a read-only connection could write, and fixed that (`test_a_connection_that_is_read_only_writes_only_when_told_that_it_may`).
`transaction_read_only` gets `0A000` and not `42704`.

**A second fix.** A transaction now takes its mode from the default as it begins, and knows whether it has run a query. Until then `READ WRITE` lifts `READ ONLY`. Later it changes nothing and the write fails with `25006`, where PostgreSQL fails at the `SET`
(`test_a_transaction_is_read_only_when_it_is_in_postgresql`, `test_a_transaction_that_is_under_way_stays_read_only`).

**Review.** An independent review held 1,500 random sequences of modes, defaults, savepoints and writes against PostgreSQL, as messages and as pipelines. By reading, it found that a query outside `BEGIN` was not always noted, so that `SELECT 1; SET TRANSACTION READ WRITE` let a read-only connection write. The session now notes it (`test_a_message_that_has_run_a_query_stays_read_only`).
`DISCARD ALL` is taken within a transaction, where PostgreSQL refuses it, and `READ ONLY` outlives the `RELEASE` of its savepoint. The first was left, and the second [mended](read-only-outlived-its-savepoint.md).

**Review.** Another independent review tried that last change with 1,500 random sequences, each up to its first difference from PostgreSQL that is a `25001`, a rollback after a write or `AND CHAIN`. It also set read-only and read-write in turn on one connection
of JDBC, psycopg, psycopg2 and a pool of asyncpg. No write was refused or allowed otherwise than in PostgreSQL.
