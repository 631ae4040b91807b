# A duplicate key saved the rows of other shards

Found by an independent test of tables. It gave `40003`, and saved 8 rows of 10.

**Cause.** Each partition judged alone.

**Fix.** A statement over several partitions first asks each whether it has one of the keys, which sends its rows twice. Two statements that race for a key can still end in `40003`.

**Test.** `test_a_duplicate_key_saves_no_row_in_any_shard`.
