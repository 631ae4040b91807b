# One aggregate could stop all expiry

**Found** by an independent test of continuous aggregates, and in a review of the manual.

- One row on which the query failed kept every later window of its table, so the disks filled. Each pass began at the oldest bucket and ended at the first error, and windows expired only in order.
- Two rows, 89 days apart under buckets of a millisecond, held up every aggregate of their node. A job ran a query for each 4,096 buckets, empty or not.
- The test of that showed a refresh that never ended, since new buckets ended during each job.

**Fix.** The next pass begins after the job that failed, and later windows wait only an hour for one that is needed.
A long time has its raw rows counted, and is halved until each part has few rows or few buckets. A pass ends with the buckets that were due as it began.

**Cost.** Rows that are past the retention can have gaps between them.

**Tests.** `tests/aggregates/test_aggregate_upkeep.py`.
