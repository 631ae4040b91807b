# EXCEPT and INTERSECT changed intervals and numerics, and a recursive UNION kept equal ones

**How it showed.** `interval '1 month' EXCEPT ...` gave `30 days`, and 1.50 became 1.5. A recursive `UNION` kept both
1.0 and 1.00.

**Cause.** Such values are equal in several forms. The first two compared canonical forms and then showed those. The
third compared bits.

**Fix.** `dialect/rewrite/multisets.rs` keeps the canonical forms in columns of their own. `plan/rounds.rs` drops the
rows of a recursion that equal an earlier one. Where equal values meet, their bits decide which is shown.

**Test.** `set_operations_show_values_as_they_were_given` and `a_recursive_union_drops_equal_rows` in
`tests/queries/test_optimiser.py`.

**Cost.** A recursive `UNION` with floats, numerics or intervals gathers each round before it passes it on.

**Review.** An independent review tried recursive unions of floats, numerics, arrays and nulls, also within another
recursion's term and read twice. All held.
