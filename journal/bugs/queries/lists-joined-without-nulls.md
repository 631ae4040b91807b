# Two IN lists were joined as if their operand could not be null

**How it showed.** `x NOT IN (1, 2, 3, 4) OR 1 = 0 OR x NOT IN (5, 6, 7, 8)` was true where `x` is null. In a subquery
of a `DELETE`, that chose rows which should have stayed.

**Cause.** DataFusion's simplifier joins two lists over one operand as sets, and makes a constant of an empty result.
The dialect guarded lists that stood side by side in the query's text. But the simplifier brings others together, as it
folds constants and makes lists of equalities.

**Fix.** `SimplifyWithNulls` in `dialect/rewrite/lists.rs` hides every comparison and list of a nullable operand behind
a function while the simplifier runs, if an expression has two or more. It replaces the earlier guard.

**Test.** `a_null_is_in_no_list_and_outside_none` and `test_a_delete_removes_the_rows_that_it_names[null_in_lists]` in
`tests/queries/test_optimiser.py`.

**Cost.** A chain of `x = 1 OR x = 2` on a column that can be null is no longer made one list. Tags and times cannot be
null, and prune as before.

**Review.** An independent review tried some forty lists and comparisons over outer joins, subtotals, patterns,
parameters and subqueries. With cached plans, two lists over a subquery that gives null were still joined, as only
columns were taken to be nullable. That is mended, and `a_null_from_a_subquery_is_in_no_list_and_outside_none` shows it.
