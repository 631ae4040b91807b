# An aggregate refuses some rows of a table that was made anew

**Found by** an independent test of aggregates.

**How it showed.** `23502` for a null in what had been a tag, and `22008` for equal buckets between many that differ.

**Cause.** Such a key is stored as a tag. And each range of final buckets added a scan to every query, so they were joined beyond eight in a window.

**Fix.** For the second, ranges beyond 16 share their scans, which search them for each row's time. They are joined only beyond 80 in the aggregate.
A limit of 4,096 was tried and undone: an independent test found that with 1,000 ranges each plan took a second or two, and a refresh minutes. So the bug stays beyond 80.
The test then showed that a leader joined a write's times into 64 ranges, across final buckets, and refused it for those. It no longer joins across them.

The first is open. Every value of a tag is taken, so a null needs the aggregate to be stored anew. Refusing such tables would stop those without nulls.

**Test.** `test_equal_buckets_between_many_that_differ_take_rows`, and an expected failure in the same file.
