# A condition with random() was moved below groups, windows and joins

**How it showed.** `SELECT ... FROM (SELECT k, count(*) ... GROUP BY 1) x WHERE random() < 0.5` gave nearly all groups,
each with about half its count.

**Cause.** DataFusion moves a condition down wherever its columns allow, and this one has none.

**Fix.** `dialect/rewrite/volatile.rs` leaves such a condition where it is, and lets the others go down past it. A join
that has one in its own condition is left alone.

**Test.** `a_random_condition_stays_where_it_is` in `tests/queries/test_optimiser.py`. Its chance of failing on right code is
below 1e-16.

**Cost.** Conditions are not moved through a join that has `random()` in its `ON`.

**Review.** An independent review tried `random()` in some ninety places. Conditions stayed where they were, except on a
key that is itself random. That and more is in [another entry](random-drawn-twice.md).

**A later review** found that `a.x + random() = b.y` became the key of a join, and was drawn for each row of one side
instead of each pair. The binder now hides such an equality from the optimiser
(`a_random_equality_is_drawn_for_each_pair_of_rows`). That join compares all pairs, as in PostgreSQL.
