# A table that is made from `EXCEPT` rounds later values

Found by an independent test of the clients. `CREATE TABLE AS` took the precision or length of the left side of an `EXCEPT` or `INTERSECT`, and so stored a later 1.2345 as 1.2. 0.2.0 kept none. PostgreSQL declares one only if both sides agree, although 18 takes the left side's when it also copies rows. We follow what it declares, which rounds less.

**Cause.** These are bound as joins, whose right side gives no column. `provenance.rs` followed only the sources of values.

**Fix.** It also follows the column that each is compared with.

**Test.** `test_a_table_that_is_made_from_a_query_keeps_the_scale_of_its_columns`.
