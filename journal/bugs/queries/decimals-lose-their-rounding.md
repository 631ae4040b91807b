# Decimals stopped rounding as a `numeric`

**How it showed.** After `UNION`, `unnest`, `generate_series`, a recursive CTE, `percentile_disc`, `mode` or `ARRAY(...)`, and within a subquery that took it from the outer query, `2.5::int` was 2.

**Cause.** A decimal is held as a double, and the binder remembers which columns are decimals. These made new columns, and did not say so. Arrays of decimals were not remembered at all.

**Fix.** Set operations and recursions carry SQL's types instead of Arrow's, and note them on their columns. So do the others, and arrays.

**Tests.** `test_the_answer_is_postgres_own` in `tests/writes/test_values.py`.

**Cost.** Nothing.

**Review.** An independent review passed a decimal through about a hundred functions, aggregates, windows, arrays and kinds of subquery, and compared its rounding with PostgreSQL's. All held but a column that `USING` or `NATURAL JOIN` makes
of a decimal and a double, which rounded as its left side would. It now has the type that the two have in common, and the same test shows it.

**Review.** An independent review tried that fix in 516 joins of all four kinds, by `USING` and `NATURAL`, over decimals, floats and integers. All agreed with PostgreSQL.

**Review.** An independent review found three more places. `x * 0.5` and `(x * 0.5)::float8` in one query were the same expression to the binder, and both rounded alike. `lag(n, 1, 2.5)` rounded as a double.
So did `0.5 * $1`, if the parameter had no type, since it was described as a double. The cast now stays in the bound plan, and `lag` notes its common type. Such a parameter is a `numeric`, as in PostgreSQL, if the query rounds any decimal or looks a `bigint` up among some,
which makes that arithmetic slower. `a_decimal_that_is_cast_to_a_double_rounds_as_one` and `test_an_untyped_parameter_beside_a_decimal_rounds_as_a_numeric` in `tests/queries/test_syntax.py` show them.

**Review.** A later independent review tried parameters beside decimals in aggregates, buckets and `DELETE`s. In `SELECT $1 / 2, (0.5 * $1)::int` the parameter became a `numeric` although its first use makes it an integer, so 5 / 2 was 2.5. The first use now decides (`test_an_untyped_parameter_beside_a_decimal_rounds_as_a_numeric` in `tests/queries/test_syntax.py`).
