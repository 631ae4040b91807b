# A correlated subquery was run for another form of its outer value

**How it showed.** With the outer values `'1 month'` and `'30 days'`, or 1.0 and 1.00, both rows got the answer of one
of them.

**Cause.** A subquery is computed once for each distinct outer value, and those values are equal. But adding them to a
date, or showing them, tells them apart.

**Fix.** The bits of each outer numeric, interval or array of such are a further key of the subquery.

**Test.** `a_subquery_sees_the_outer_value_as_it_was_given` in `tests/queries/test_optimiser.py`.

**Cost.** A subquery with aggregates or limits that is tied by such a column always reads the outer rows a second time.
That holds for a float too. In a recursion's own term, such a subquery is refused with `0A000`.

**Review.** An independent review mended what was left: an outer -0 was seen as 0, since a group shows it so. A float's
bits are now a key too, and give the value its sign back. `a_subquery_sees_the_sign_of_an_outer_zero` shows it.

**Review of the fix.** Another independent review tried 16 variants with floats, and all were right.
