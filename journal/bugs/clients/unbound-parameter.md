# A parameter without a value got XX000

**Found by** a review of the known issues.

**How it showed.** `WHERE k = $1` in a simple query failed as an internal error.

**Cause.** With no values, nothing looked for parameters before the scan met one.

**Fix.** Binding does, and gives `42P02`.

**Test.** `test_a_query_fails_where_postgres_does` in tests/queries/test_answer_forms.py.
