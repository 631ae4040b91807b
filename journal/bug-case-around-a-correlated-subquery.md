# CASE did not protect a correlated subquery

**How it showed.** `CASE WHEN n <> 0 THEN (SELECT max(x / n) FROM t) END` failed with `22012` if some row had `n = 0`.
A subquery with several rows failed with `21000` for a row that `coalesce` did not need it for. Within a subquery,
`n <> 0 AND x / n > 0` failed if `n` was the outer query's.

**Cause.** The subquery is a join, which is computed for every row before the `CASE` is. And a division by an outer
column was not counted among the calls that can fail.

**Fix.** A subquery that can fail gets a guard, the condition for a row to reach it (`plan/bind/guard.rs`). It is computed
only for the values of those rows, and only they have its rows counted.

**Test.** `case_protects_a_correlated_subquery` in `tests/test_optimiser.py`.

**Cost.** If it divides by a column, or has another call that ordinary values can make fail, it reads the outer rows twice.

**Still open.** `AND` and `OR` give no guard, since most conditions would then read the outer rows twice
(`test_any_earlier_test_protects_a_correlated_subquery`). Nor does a `CASE` for a column of a query further out, or in an
outer join's `ON` that tests the other side. There is none if the `CASE` or the outer rows call `random()`, since those cannot be computed twice, nor
for an error that only extreme values give, such as an overflow.

**Review.** An independent review compared some fifty guarded subqueries with PostgreSQL, among outer joins, groupings, windows
and `IN`, and ten kinds of outer rows with ties, a `LIMIT` or a sample. None was wrong: ties are broken by the data, so both
readings agree. But a guard in the step of a recursive CTE read the last round twice, which is refused, so a query that had
worked got `0A000`. A subquery is not guarded there any more, except for counting its rows
(`case_does_not_make_a_recursion_read_its_last_round_twice`).

**Review.** An independent review tried that change in 260 queries, with thirteen subqueries under five guards in a recursion's start, in its step and after it. None was wrong, and 70 got `0A000`. Of the 160 that it also ran on an earlier build, none is newly refused.
