# An aggregate from a backup went by old names of columns

**Found by** an independent test of aggregates.

**How it showed.** After `RENAME kw TO gross` and `ADD kw`, it summed the new `kw` of a table that was made anew. Once it had followed such a table, its restore got `42P16`.

**Cause.** Only the old table's entry in the catalog had the latest names.

**Fix.** The aggregate's own declaration notes them, from format 17 on.

**Test.** `test_an_aggregate_from_a_backup_finds_its_columns_by_their_last_names`.
