# A second migration asked for `--overwrite` needlessly

**Found by** an independent test of the tools.

**How it showed.** Once a row had passed the retention, any row that the source had changed counted as changed by a client of the target.

**Cause.** One receipt had the digest of a whole slice, which changes as the slice's start moves.

**Fix.** There is a receipt for each thousandth of the retention. Only the one that is just expiring is void.

**Test.** `test_rows_that_have_passed_the_retention_make_no_other_look_changed_by_a_client` in tests/files/test_migration_fidelity.py.
