# A scan left out rows after it had passed 4 MiB of replaced or deleted text

An independent review found it. It was in 860ddf4 too.

**How it showed.** After 400 rows with notes of 30 kB had been replaced or deleted, a query that read the notes gave some of the table's rows or none, without an error. `count(*)` was right. No fault was needed.

**The cause.** A scan reads a block and then takes out the rows that its snapshot must not see. Their text stays behind, and counted towards the size of the batch. Once that was 4 MiB, the batch was full.
If it had no row, it was taken for the end of the morsel, and the rest was never read.

**The fix.** A batch without rows is emptied, and is never full. Aggregates in the store do not take an empty batch for the end.

**The test.** `test_a_scan_goes_on_after_megabytes_of_text_that_it_must_not_see`.

**The cost.** Nothing.

**Review.** An independent review tried to lose rows on other paths. It replaced and deleted megabytes of text, flushed and not, and compared with a model on three layouts, with shortcuts on and off: scans, filters, `LIMIT` in both orders,
aggregates, `DISTINCT ON`, an earlier snapshot, and a restored backup. `verify` passed, and an export had the right number of rows. It read the loops of merges and rollups, which do not end at an empty batch. It found nothing.
