# A subquery failed for keys that no row asked for

**Found by** an independent review of [guards](case-around-a-correlated-subquery.md).

**How it showed.** `(SELECT sum(1 / kw) FROM scada WHERE turbine = o.turbine)` got `22012` for a turbine that `o` lacks.

**Cause.** A subquery that is tied only by equalities was computed for all its groups, which spares a second reading of the outer rows.

**Fix.** If ordinary values can make its select list or aggregates fail, it is joined to the outer keys first. Twenty such statements over 200,000 rows took two to four times as long, though the new build was less optimised. A chain of eight CTEs took 3 s for 0.02 s, since each doubled the plan. So outer plans of over 100 nodes are still read once.

**Test.** `test_a_subquery_does_not_fail_for_rows_that_nobody_asks_for` in `tests/queries/test_answer_forms.py`.
