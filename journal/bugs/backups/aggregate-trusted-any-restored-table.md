# An aggregate summed another column of a restored table

**Found by** a review of the code.

**How it showed.** A table was made anew, backed up and restored. Two columns had exchanged names, in it or in the old one. The aggregate came back, from the trash or a backup, and summed the wrong one.

**Cause.** Any restored table was taken for a copy of the aggregate's own, whose columns it follows by position.

**Fix.** Where a name has moved, the tables' identities decide. A copy of its own table is read by position. Another is treated like any that was made anew. If the catalog cannot tell, the restore gets `42P16`.

**Test.** `test_an_aggregate_reads_no_other_column_of_a_restored_table_after_an_exchange_of_names`.
