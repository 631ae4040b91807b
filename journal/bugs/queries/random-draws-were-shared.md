# Draws of random() that should be apart were one

**How it showed.** `(SELECT ... WHERE site = o.site ORDER BY random() LIMIT 1)` picked the same row for all outer rows of
a site. `sum(random()) = sum(random())` was true, and two dice in `GROUP BY 1, 2` made six groups. Windows, subqueries
and `unnest` that were written alike shared a draw too, and `SELECT random(), random() ORDER BY 2` sorted by the first.

**Cause.** A correlated subquery is computed once for each distinct outer value. And the binder computes once whatever
is written twice.

**Fix.** Outer rows that agree are numbered, and the number is one more key of the subquery (`plan/bind/decorrelate.rs`).
The rows are read twice and may come in another order, but both readings find the same numbers for each value. A CTE
that does not use the outer row is still drawn once, as in PostgreSQL.

Each call that draws now has a column of its own. The binder notes what it repeats (`Level::repeats`), since PostgreSQL
does take a key of `ORDER BY` or `GROUP BY` for the output that is written like it.

**Tests.** `a_correlated_subquery_draws_anew_for_each_outer_row` and `random_values_that_are_written_alike_are_drawn_apart`
in `tests/queries/test_optimiser.py`. `what_is_drawn_once_is_not_drawn_for_each_outer_row` and
`a_key_that_repeats_a_random_output_is_that_output` show what must stay shared.

**Cost.** Such a subquery reads and sorts the outer rows twice, and is computed for each. If the outer rows are random
themselves, or it draws in `VALUES` or a recursive CTE, it is refused with `0A000`.

**Review.** An independent review tried some twenty more forms with `LATERAL`, `ARRAY`, set operations, `ROLLUP` and `DISTINCT ON`.
None was wrong. Two are refused with `0A000`, since their outer rows are themselves chosen by `random()`.
