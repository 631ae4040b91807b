# A join of two sorted subqueries was taken for sorted

**How it showed.** `ORDER BY` above such a join gave another order, and `GROUP BY` gave 34,811 groups for 34,800, some
with part of their count.

**Cause.** DataFusion claims that an inner join is sorted by the keys of one side and then by those of the other. That
is false when rows tie, and our own join gives its matches in yet another order. The sort above was dropped, and the
aggregate closed its groups at the end of each batch.

**Fix.** The plan forgets all that it knows of orders and constants above every operator with several inputs, above
`unnest`, and above every limit in a subquery. It used to forget only above outer joins and unions. A guess at the
number of rows is still passed on, since joins choose their sides by it.

**Test.** `a_join_of_sorted_sides_is_not_sorted` in `tests/queries/test_optimiser.py`.

**Cost.** Rows above a join are always sorted afresh, and may be shuffled once more in a large plan.

**Review.** An independent review read `plan/relay.rs`, and tried a window, a `DISTINCT` and a grouping above inner, right and
semi joins of sorted sides, in stages too. Its three queries gave PostgreSQL's answers.
