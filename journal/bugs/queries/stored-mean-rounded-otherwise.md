# A mean of integers rounded otherwise once it was stored

**Found by** an independent test of the clients.

**How it showed.** `round` of a continuous aggregate's mean of 2 and 3 was 3 until its bucket was stored, and 2 from then on.

**Cause.** Such a mean is a double that the binder marks as a `numeric`. A stored column had no mark.

**Fix.** The binder takes the marks from the view's query. A mark in the catalog would have missed the views of 0.2.0. A view whose tables are gone has plain doubles, as has the `double precision` column that `CREATE TABLE AS` makes.

**Test.** `tests/aggregates/test_stored_means.py`.
