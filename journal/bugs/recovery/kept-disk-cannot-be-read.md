# A disk that was kept for its damage could not be read

**Found by** an independent test of repairs and recoveries.

**How it showed.** With a damaged `disk` or `catalog` file, the clone retired itself and waited to be admitted.

**Cause.** Trusting a disk did not look at those files.

**Fix.** `--trust-disk --clone` takes the id from the catalog, and the catalog from its earlier copy in `hosted`. A damaged log or `identity` still cannot be run, and only `trefoil inspect` reads such a disk.

**Test.** `test_a_disk_with_a_damaged_small_file_can_be_read_as_a_clone` in `tests/recovery/test_recovery_losses.py`.
