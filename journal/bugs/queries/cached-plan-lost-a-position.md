# A cached plan took the position in an ORDER BY for a constant

**How it showed.** `ORDER BY values, 2 DESC`, with a column that is called `values`, did not sort by the second column. With `trefoil.plan_cache = off` it did. So it went after `t.on` and `t.where`.

**Cause.** A query's shape is found from its tokens, and those words begin a clause whose literals are replaced by blanks. That is meant to change nothing, but a bare number in a list of keys is a position, and a blank is a constant.

**Fix.** The binder refuses a blank there, so such a query is planned in full.

**Test.** `a_position_after_a_column_with_the_name_of_a_clause_is_one` in `tests/queries/test_syntax.py`.

**Cost.** Such a query has no cached plan.

**Review.** An independent review ran 1,232 queries with such columns beside PostgreSQL, with cached plans and without: positions and constants in `ORDER BY`, `GROUP BY`, grouping sets, `DISTINCT ON`, aggregates and windows, and frames, offsets and repeated expressions.
The cache changed no answer. With or without it, `ORDER BY -(-2)` was a constant, where PostgreSQL folds the signs and has a position. It now is one, as `two_signs_leave_a_position_one` shows, which fails without the change.
