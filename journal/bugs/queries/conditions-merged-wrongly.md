# Conditions on one column were merged wrongly

**How it showed.** `x > NULL AND x > 10` became `x > 10`, and `x >= 3 AND 3 < x` became `x >= 3`, when the constant
appeared only during optimisation. A `DELETE` removed too much, a `HAVING` kept the subtotals of a `ROLLUP`, and one
query had two answers with cached plans on and off.

**Cause.** DataFusion's rule that moves filters down also merges the bounds on each column. It takes a null for the
least value, and ignores which side the constant is on. The dialect turned comparisons round only once, before the
optimiser, but the rule itself makes constants as it moves a condition below a projection.

**Fix.** `PushDownComparisons` in `dialect/rewrite/sides.rs` stands in for the rule. At each of its steps it first
turns comparisons round, and replaces a comparison with null by null, in the filter and in all those right below it.

**Test.** `conditions_on_one_column_all_hold`, and the `strict_bound` and `null_bound` cases of
`test_a_delete_removes_the_rows_that_it_names`, in `tests/queries/test_optimiser.py`.

**Cost.** None.

**Review.** An independent review tried bounds on floats with NaN and -0, numerics, intervals, casts and null
parameters, with cached plans on and off and in stages. All held.

**Review.** An independent review compared 9,000 more queries with PostgreSQL, whose conditions repeated their parts within `CASE`, `IN`, `IS` and outer joins, and about 650 `DELETE`s with subqueries, `USING`, casts, nulls and infinite times in four zones. All that were answered agreed.
