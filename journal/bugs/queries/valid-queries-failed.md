# Five forms of valid query failed with an error other than 0A000

**How it showed.** A subquery's `GROUP BY` alias was taken for an outer column (42803). A subquery in a branch of
`CASE` that no row takes failed the query. `sum(1 / n) FILTER (WHERE n <> 0)` divided by zero when there were groups. A
join with the keys `y.a` and `y.a::bigint` failed with "Projections require unique expression names". `ROLLUP ((n >
2)::int)` and `RANGE '1'::float8 PRECEDING` were syntax errors.

**Cause.** In that order: outer names were tried before the outputs; scalar subqueries are run first; DataFusion
computes an aggregate's arguments before its filter; it names a join's keys without their casts; and the parser takes a
leading bracket for a list, and a leading quote for an interval.

**Fix.** A key's name is looked up among the outputs before the outer queries. A subquery that fails on its values
becomes a call that raises the error, if the plan has a subquery within a `CASE`. Computed arguments go behind a `CASE`
of the filter. Keys whose names clash get others. The two forms are put in brackets before they are parsed.

**Test.** `a_key_of_a_subquery_is_its_own_output_before_an_outer_column`, `case_protects_a_subquery`,
`a_filter_protects_the_argument_of_its_aggregate`, `a_column_can_be_two_keys_of_a_join` and
`keys_and_offsets_may_begin_with_brackets_and_quotes` in `tests/queries/test_optimiser.py`.

**Cost.** An aggregate's filter is computed twice if its argument is computed. A cached plan whose subquery fails is
planned again in full.

**Review.** An independent review tried `FILTER` with more kinds of aggregate and with windows, which held. `CASE` and
`coalesce` still do not protect a *correlated* subquery, from `21000` as well as from `22012`. Nulling the outer values
of the rows that skip the branch was weighed and not built, since a subquery can fail on a null too.
