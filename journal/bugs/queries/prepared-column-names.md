# A prepared query gave values under the wrong names

**Found by** an independent test of the clients.

**How it showed.** After one column was dropped and another added, a prepared `SELECT *` gave the power as the wind.

**Cause.** Only the types were compared with what the client had been told.

**Fix.** The names are compared too. The error is `0A000`, as in PostgreSQL.

**Test.** `test_a_prepared_query_fails_once_its_columns_have_other_names` in `tests/definitions/test_identities.py`.
