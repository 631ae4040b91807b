# A computed LIMIT of 0 panicked

**Found by** an independent test of cached plans.

**How it showed.** `ORDER BY score LIMIT (SELECT count(*) / 100 ...)` got `XX000` on a small table.

**Cause.** A cached plan is not optimised again, so the limit reached DataFusion's sort, which asserts that it keeps a row.

**Fix.** Such a query gets a plan of its own.

**Test.** `test_a_computed_limit_may_be_zero` in tests/queries/test_answer_forms.py.
