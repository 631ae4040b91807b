# CASE did not protect a correlated subquery

**How it showed.** `CASE WHEN n <> 0 THEN (SELECT max(x / n) FROM t) END` failed with `22012` if some row had `n = 0`.
A subquery with several rows failed with `21000` for a row that `coalesce` did not need it for. Within a subquery,
`n <> 0 AND x / n > 0` failed if `n` was the outer query's.

**Cause.** The subquery is a join, which is computed for every row before the `CASE` is. And a division by an outer
column was not counted among the calls that can fail.

**Fix.** A subquery that can fail gets a guard, the condition for a row to reach it (`plan/bind/guard.rs`). It is computed
only for the values of those rows, and only they have its rows counted.

**Test.** `case_protects_a_correlated_subquery` in `tests/queries/test_optimiser.py`.

**Cost.** If it divides by a column, or has another call that ordinary values can make fail, it reads the outer rows twice.

**Review.** An independent review compared some fifty guarded subqueries with PostgreSQL, among outer joins, groupings, windows
and `IN`, and ten kinds of outer rows with ties, a `LIMIT` or a sample. None was wrong: ties are broken by the data, so both
readings agree. But a guard in the step of a recursive CTE read the last round twice, which is refused, so a query that had
worked got `0A000`. A subquery is not guarded there any more, except for counting its rows
(`case_does_not_make_a_recursion_read_its_last_round_twice`).

**Review.** An independent review tried that change in 260 queries, with thirteen subqueries under five guards in a recursion's start, in its step and after it. None was wrong, and 70 got `0A000`. Of the 160 that it also ran on an earlier build, none is newly refused.

**A second fix.** At first `AND` and `OR` gave no guard. Nor was there one for a column of a query further out, in a recursion, beside `random()`, or for an overflow.

- The earlier tests of an `AND` or `OR` are now part of the guard. The plain parts of a `WHERE` are left out, since they are applied first anyway.
- A subquery can fail if it has any call on a column.
- A subquery that is only a join's condition has the guard put around the calls in that condition. That reads nothing twice, so it works in a recursion and over random rows.
- A column of a query further out is made to depend on the guard.
- A guard leaves out the tests that it cannot repeat: those with `random()`, those of an outer join's other side, and other subqueries once a chain of them has grown large. It then lets more rows through, which changes no answer.

`and_and_or_protect_a_correlated_subquery` and `a_guard_holds_for_outer_queries_recursions_draws_and_overflows` in `tests/queries/test_optimiser.py` show it. The cost, which was not measured, is that more subqueries read the outer rows twice.

**Review.** An independent review held about 5,000 random statements with guarded subqueries against PostgreSQL: among nulls, `NOT IN`, outer and lateral joins, groupings, windows, recursions and `DELETE`. None was wrong. But the second fix had two faults.

- A guard hid the key of a join on `IS NOT DISTINCT FROM`, or on an equality that every branch of an `OR` has. Such a query over 60,000 rows had taken 0.1 s, and now ran into a timeout of 25 s. The guard now goes around each call within those (`test_a_guard_leaves_a_join_its_key`).
- A `DELETE` may read its table only once, so `unit = 1 OR (SELECT avg(x * 2) ...) > 5` had come to be refused. Its form is now judged by a plan without guards, and the query that finds its series keeps them (`test_a_delete_removes_the_rows_that_it_names`).

Six subqueries with aggregates in one `AND` or `OR` took two to four times as long as before, on a busy machine. A few statements with many subqueries are newly refused with `0A000`.

That review also found [a failure in groups that no row needs](subquery-fails-for-other-keys.md).

**Still open.** The tests that a guard leaves out protect nothing. Nor is there a guard for a subquery with an aggregate where the outer rows cannot be read twice, as in a recursion's step
(`test_any_earlier_test_protects_a_correlated_subquery`). Both need the outer rows to be computed once and kept, which no plan does.

Another independent review held 50 guarded subqueries with `OR`, `AND` and `IS NOT DISTINCT FROM` against SQLite, and all agreed. Of 19 such `DELETE`s, five removed the right rows, 13 were refused with `0A000`, and one
failed in an aggregate's group that no row needed. It did not time the joins.
