# The guard stayed tripped

An independent test of the [accounts of memory](../../accounts-of-memory.md) found it. Those had brought it, and no release had it.

**How it showed.** A node with 2.4 million long keys was restarted with 512 MiB. It held 695 MB, and refused every query of every table until that table was purged.

**The cause.** The last large dictionary of a dormant replica is kept whatever its size, outside the caches that the governor shrinks. Only another one could push it out, and the guard let no query in.

**The fix.** While the guard has tripped, the governor drops those dictionaries. A query of such a table reads its series again, and trips the guard for that long.

**The test.** `test_idle_series_that_are_larger_than_the_budget_keep_nobody_out`.
