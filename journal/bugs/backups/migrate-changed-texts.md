# `migrate` changed values that arrive as texts

**Found by** an independent test of the tools.

**How it showed.** An `inet` gained `/32`, and under a database's own settings a `point` lost digits. An infinite `numeric` never passed the comparison.

**Cause.** The cast of an `inet` is not how it is printed. Only the connection that read definitions had plain styles. PostgreSQL sends an infinity with a scale of 32.

**Fix.** Each is now read, or sent, as PostgreSQL does by default.

**Test.** `test_values_of_other_types_arrive_whole_and_as_postgres_prints_them`.
