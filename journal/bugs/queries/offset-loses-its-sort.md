# An OFFSET in a subquery skipped rows in no order

**How it showed.** `DELETE FROM power WHERE turbine IN (SELECT turbine FROM health ORDER BY faults DESC OFFSET 2)`
removed the wrong series. Joins and aggregates over such a subquery were wrong too.

**Cause.** DataFusion's limit does not say what order it needs, and a sort is kept only while the operator above it has
an ordered input. When the sort's key was not selected, a projection between the two dropped the key. The limit's input
then had no known order, and the sort was removed as needless. A sort with a `LIMIT` escaped because it carries the
count itself.

**Fix.** Before sorts are planned, `plan/relay.rs` moves every limit below its projections, to sit right on its sort.
Above every limit that is not the outermost, the plan also forgets its order, so that no other sort or limit is moved
through it. Giving the sort a huge count was considered and rejected: such a sort cannot spill.

**Test.** `an_offset_skips_rows_in_its_own_order` and `test_a_delete_removes_the_rows_that_it_names[offset]` in
`tests/queries/test_optimiser.py`.

**Cost.** The rows of a sorted subquery with a limit are sorted again if the query around it needs their order.

**Review.** An independent review tried some twenty limits and offsets on 1.2 million rows, at the top and in
subqueries, over joins, groups, windows and unions, with cached plans on and off and in stages. Rows and their order
were PostgreSQL's.
