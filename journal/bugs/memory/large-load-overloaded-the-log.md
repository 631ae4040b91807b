# One large load could overload a small node's log

**How it showed.** A single `COPY` of 57 MB into eight shards, on idle nodes of 512 MiB, often ended in `40003`, with "the log is overloaded". Some of its partitions had their rows.

**The cause.** A statement's writes are all sent at once. Together they are more than a small node's log lets wait for the disk, so it refused the last of them, and nobody tried again.

**The fix.** A write of 256 KiB or more that the log refuses is sent again under the same id, for up to 20 s.

**The test.** `test_the_writes_of_one_large_copy_do_not_overload_the_log_for_one_another`.

**The cost.** Such a write is refused 20 s later if the log stays overloaded, as when its disk hangs.

**Review.** An independent review tried four loads of 59 MB in a row that overwrote one another, on three nodes of 512 MiB, and killed a peer during each. No row was lost, doubled or left at an older version.
It found that such loads [take the nodes past their budget](writes-were-copied-outside-the-budget.md), as they did before this fix.
