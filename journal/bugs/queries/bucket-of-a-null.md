# date_bin failed on a null time if its origin was infinite

**How it showed.** The differential test's seed 271412690, replayed in an independent review, got `22008` for
`date_bin('90 minutes', NULL, '-infinity')`. PostgreSQL gives null.

**Cause.** The origin was checked before any time was looked at.

**Fix.** It is checked only for a finite time.

**Test.** `a_bucket_needs_its_origin_only_for_a_finite_time` in `tests/queries/test_optimiser.py`.

**Cost.** None.
