# VALUES after WITH rounds a number, and pg_views keeps old names

An independent test of the tables saw both.

**Cause.** After `WITH`, the rows of an `INSERT` are a query, in which each column has one type. And a view keeps its text as it was written, beside what its names mean now.

**Open.** No fix was tried. To give each cell its own copy of the `WITH` would draw its random values anew. The text of a view needs the places of its names from the binder.

**Test.** `test_values_after_with_round_no_bigint_beside_a_float` and `test_the_definition_of_a_view_follows_a_rename` are expected to fail.
