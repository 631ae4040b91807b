# The bucket of a date was a timestamp beside a parameter

**Found by** the differential test, once it drew every spelling of a bucket.

**How it showed.** `time_bucket('1 day', day, $1)` gave a `timestamp`.

**Cause.** The origin was inferred as the timestamp in which buckets are computed.

**Fix.** It is inferred as a date.

**Test.** `BucketTrial` in `tests/queries/test_differential.py`.
