# A recovery deleted a spare that was the last copy

**Found by** an independent test of repairs and recoveries.

**How it showed.** A partition began empty, and the files that had all its rows were deleted.

**Cause.** A spare has no log, so the survey left it out.

**Fix.** A spare that reaches beyond where its partition begins anew is set aside. The partition does not carry on from it, and `trefoil inspect` reads it.

**Test.** `test_a_recovery_keeps_a_spare_that_is_the_last_copy` in `tests/recovery/test_last_copies.py`.
