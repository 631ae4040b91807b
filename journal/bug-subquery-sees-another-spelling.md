# A correlated subquery was run for another form of its outer value

**How it showed.** With the outer values `'1 month'` and `'30 days'`, or 1.0 and 1.00, both rows got the answer of one
of them.

**Cause.** A subquery is computed once for each distinct outer value, and those values are equal. But adding them to a
date, or showing them, tells them apart.

**Fix.** The bits of each outer numeric, interval or array of such are a further key of the subquery.

**Test.** `a_subquery_sees_the_outer_value_as_it_was_given` in `tests/test_optimiser.py`.

**Cost.** A subquery with aggregates or limits that is tied by such a column always reads the outer rows a second time.
A float is not mended so: a group shows -0 as 0, so the subquery still sees 0.
