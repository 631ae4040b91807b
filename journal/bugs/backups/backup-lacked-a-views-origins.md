# A backup forgot which tables had filled a materialized view

**Found by** a review of [an earlier fix](../security/stored-view-origins.md).

**How it showed.** Its source had been replaced before the backup. After the restore the old table got row security, and the view still showed every row.

**Cause.** The record was only in the catalog.

**Fix.** A backup lists those tables, and a restore notes them again.

**Test.** `test_so_is_one_from_a_backup` in `tests/rights/test_hidden_rows.py`.
