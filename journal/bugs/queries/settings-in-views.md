# pg_settings was empty in a view

**Found by** an independent test of tables.

**How it showed.** It had no rows in a view or an `INSERT`.

**Cause.** The settings went only with a query whose own text mentioned them.

**Fix.** They go with every statement, and are shared until one changes.

**Test.** `test_a_view_and_an_insert_see_the_settings` in `tests/definitions/test_stored_sql.py`.
