# `restore --as` opened the rows of a guarded table that had been renamed

**Found by** an independent test of the operator's tools, on 0.3.0.

**How it showed.** A table got row security after a backup, and was renamed. Its copy from the backup had none, so every reader saw all rows.

**Cause.** The table was sought by its old name, and only as the restore began.

**Fix.** `Catalog::guards` finds it by its identity, also in the trash and through a new key, and is asked as the restore ends.
Where the very table is gone, any with its columns counts, since a needless lock is easily lifted.

**Test.** `test_a_copy_has_the_row_security_of_its_table_under_any_later_name` in `tests/backups/test_restored_rights.py`, and
`a_copy_under_another_name_has_the_row_security_that_its_table_gets_during_the_restore`.
