# A null parameter as the offset of lag counted as 1

**Found by** an independent test of analysts' queries.

**How it showed.** `lag(kw, $1)` with a null gave the row before. `nth_value(kw, $1)` got `42000`.

**Cause.** The binder looked for a null only in literals, and DataFusion takes one for 1. The rewrite of `nth_value` wanted its number already when the query was described.

**Fix.** The result is null unless the number is known not to be. A plan that is only described needs no number.

**Test.** `test_the_number_of_a_window_function_may_be_a_parameter_and_null` in tests/queries/test_answer_forms.py.
