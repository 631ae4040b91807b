# Subqueries found nothing for filled buckets

**Found** by an independent test of an analyst's queries. A correlated subquery over `time_bucket_gapfill` gave 0 or null for each bucket that had been added.

**Cause.** A subquery's domain was taken from below any projection whose input had the same names, and gap filling gives new values under old names.
Also, a subquery that `HAVING` had joined was taken for an aggregate, and so was null in the gaps.

**Fix.** The domain passes only a projection that hands its columns on unchanged. Gap filling keeps only the groups' own columns, so such a subquery runs twice.

**Test.** `test_subqueries_are_answered_for_filled_buckets` in `tests/queries/test_buckets.py`.
