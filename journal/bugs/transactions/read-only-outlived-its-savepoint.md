# READ ONLY outlived the release of its savepoint

**Found by** [a review](set-local-in-one-message.md) beside PostgreSQL.

**How it showed.** After `SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s`, a write got `25006`.

**Cause.** Only `ROLLBACK TO` went back to the savepoint's mode.

**Fix.** `RELEASE` does too.

**Test.** `test_a_transaction_is_read_only_when_it_is_in_postgresql`.
