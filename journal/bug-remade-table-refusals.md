# An aggregate refuses some rows of a table that was made anew

**Found by** an independent test of aggregates.

**How it showed.** `23502` for a null in what had been a tag, and `22008` for equal buckets between many that differ.

**Cause.** Such a key is stored as a tag. And each range of final buckets adds a scan to every query, so they are joined beyond eight in a window.

**Fix.** None. The first needs the aggregate to be stored anew, and refusing such tables would stop those without nulls. The second needs one scan to leave out many ranges.

**Test.** Two expected failures in `tests/test_remade_tables.py`.
