# A second reading that was dated through TABLE was refused

**Found by** an independent test of the fixes to `now()`.

**How it showed.** `WITH x AS (SELECT now()) INSERT ... VALUES ((TABLE x), ...), ...` got `23505` the second time in a transaction.

**Cause.** Only `SELECT` counted as a subquery that may read the clock.

**Fix.** `TABLE` does too.

**Test.** `test_each_reading_that_a_cte_dates_is_kept`.
