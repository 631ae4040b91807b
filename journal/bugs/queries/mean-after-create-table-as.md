# A mean of integers rounds as a double after CREATE TABLE AS

**Found by** an independent test of the clients.

**How it shows.** `round` of the stored mean of 2 and 3 is 2. PostgreSQL gives 3.

**Cause.** Such a mean is a double that the binder marks as a `numeric`, and the table's column is a plain double.

**Open.** No fix was tried. [That for materialized views](stored-mean-rounded-otherwise.md) takes the mark from their query, which a table does not keep.

**Test.** `test_a_mean_of_integers_rounds_alike_after_create_table_as` is expected to fail.
