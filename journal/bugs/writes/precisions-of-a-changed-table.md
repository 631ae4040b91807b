# CREATE TABLE AS lost precisions if changes waited for its source

Found by an independent test of the clients: after a `DELETE` in the same transaction, a copy of a `numeric(8, 2)` stored 1.006.

**Cause.** Such a table is read as a union with rows in memory, whose columns have no declared types.

**Fix.** That union stands for its table wherever a column's origin is asked for.

**Test.** `test_a_table_that_is_made_from_a_query_keeps_the_scale_of_its_columns`.
