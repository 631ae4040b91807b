# The place of pg_temp in search_path was ignored

**Found by** an independent test of the clients.

**How it showed.** With `public, pg_temp`, an `INSERT` went to the temporary table, and ended with the connection.

**Cause.** That schema was always searched first.

**Fix.** It is one of the listed schemas, as in PostgreSQL.

**Test.** `test_temporary_tables_have_their_place_in_the_search_path` in `tests/definitions/test_identities.py`.
