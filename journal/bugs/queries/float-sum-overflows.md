# A sum of floats that overflows is infinite

**Found by** a review of the documents.

**How it shows.** `sum` of 1e308 and 1e308 is `Infinity`. PostgreSQL fails with `22003`.

**Cause.** The exact sum is rounded once, as IEEE 754 rounds.

**What was tried.** Sums and statistics were made to fail, in the engine, in the store and in the cast to `real`. That was undone, since it did more harm.
The differential test's refresh of a continuous aggregate then failed for a bucket that overflows, and a window expires only once its buckets are stored.
Two readings of 3.4e38, which some sensors send for "no value", would have failed every chart of the aggregate and held up its table's retention.
Queries also failed for sums that their answers did not need.
A check outside continuous aggregates was weighed, and not built. To tell an overflow from an infinite input it needs a mean beside every sum, or a new request to the replicas.

**Fix.** The exact sum knows whether an infinity was added, so it needs no mean beside it. The engine gives `22003`. The store only declines such a grouping, and the query then reads rows. A continuous aggregate binds `sum` to `sum_or_infinity`, so nothing holds up its refresh.

**Test.** `test_a_query_fails_where_postgres_does` and `test_a_sum_that_overflows_fails_a_query_but_no_refresh`.
