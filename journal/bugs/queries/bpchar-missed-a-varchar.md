# A `bpchar` parameter missed a `varchar` that ends in spaces

**Found by** an independent test of the clients.

**How it showed.** `code = $1` found no row for `'E1  '`.

**Cause.** The parameter lost its padding as it was read, and the planner took both sides for `text`.

**Fix.** Such a parameter has its own Arrow type, and the binder notes which columns are `varchar(n)`. Those are trimmed where they are compared with it. An independent test showed that the first choice of type was also that of a `varchar` parameter, which then found too many rows. `coalesce`, `CASE`, unions and the like pass on the kind of their first typed value, as in PostgreSQL. A `varchar` without a length was at first declared as a `text`. It now keeps its name, and still takes a `text`'s quick way in. A set operation whose left side is a `bpchar` trims its right side.

**Test.** `test_a_bpchar_parameter_finds_a_varchar_that_ends_in_spaces` in tests/writes/test_values.py, beside PostgreSQL.
