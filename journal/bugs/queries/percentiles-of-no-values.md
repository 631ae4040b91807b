# The percentiles of no values were an array of nulls

**Found by** an independent test of analysts' queries.

**How it showed.** `percentile_cont(ARRAY[0.5, 0.9])` gave `{NULL,NULL}` for a turbine without readings.

**Cause.** It is an array of separate calls.

**Fix.** The array is null if they are.

**Test.** `test_arrays_and_their_elements_are_as_in_postgres` in tests/queries/test_answer_forms.py.
