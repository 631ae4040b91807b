# Valid statements failed as if they were mistakes

Found by an independent test of tables. `TRUNCATE a, b`, `PREPARE ... AS UPDATE`, two tables of one name from two schemas, `DEFAULT` after `WITH` and `current_setting` in a view got errors of class 42.

**Cause.** Nothing recognised them.

**Fix.** `PREPARE` takes an `UPDATE`. The others get `0A000`, as does a column called `trefoil_row`. A read-only transaction, which got `25006`, may change a temporary table's rows.

**Test.** `test_a_statement_that_postgresql_takes_fails_only_as_unsupported` and `test_an_update_can_be_prepared`.
