# A definition's query had its password recorded

**Found by** an independent test of rights.

**How it showed.** `CREATE TABLE AS SELECT format('ALTER USER ... PASSWORD %L', ...)` was in the audit log whole.

**Cause.** Only the string after the keyword was hidden in a definition.

**Fix.** One that has a query is treated as a query is.

**Test.** `test_a_definitions_query_has_no_password_recorded` in `tests/rights/test_hidden_rows.py`.
