# A mean of integers rounds as a double after CREATE TABLE AS

**Found by** an independent test of the clients.

**How it shows.** `round` of the stored mean of 2 and 3 is 2. PostgreSQL gives 3.

**Cause.** Such a mean is a double that the binder marks as a `numeric`, and the table's column is a plain double.

**Fix.** The binder reports such outputs, and the table gets a `numeric`. They are cast within the query, since a double that is stored in a `numeric` keeps 15 digits, and a time's seconds have 16. An `INSERT` into a `numeric` lost that digit too, and now has the same cast. A double column with the mark would be quicker, but would round what is inserted later.

**Test.** `test_a_mean_of_integers_rounds_alike_after_create_table_as`.
