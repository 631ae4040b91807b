# A restored table forgot which of its columns had been added

**Found by** reading, in an independent test of the operator's tools on 0.3.0.

**How it showed.** A column was added before a backup. After the restore some windows expired, the live rows were copied to the new
column, and the old one was dropped. The windows were not outdated, and came back with no value in either.

**Cause.** A drop counts as a replacement if a column that was added later stays. The backup did not say which those were.

**Fix.** A backup has their number, and from format 20 on a restore notes it. Backups from 0.3.0 and earlier lack it, and
still restore a table as if it had been created with all its columns.

**Test.** `test_a_restored_table_knows_the_column_that_was_added_to_replace_another` in `tests/retention/test_expired_deletions.py`.
