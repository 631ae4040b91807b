# A large statement was not all or nothing

**How it showed.** A query during a `COPY` of 5 MB into a wide table counted some of its rows. A refusal half way left the first of them, although all were in one partition.

**The cause.** The [fix for writes that destroyed their partitions](../memory/writes-larger-than-they-were-sent.md) cut rows that take over 80 MiB in memory into several writes.

**The fix.** The pieces are now *parts* of one log entry. The node that takes a statement encodes its rows 16 MiB at a time, and so no longer reads a `COPY` twice. The leader asks for a stamp
for each part in one request, so they are consecutive and no snapshot is issued between them. A replica applies each part as a write of its own, and may flush, merge or be copied in between. Its position
moves only with the last part, so the log keeps the entry, and after a crash the store's last stamp says where to go on. A reader of a later snapshot waits for the last stamp, as for any write.
New series are counted over all the parts before the write is admitted.

Two things keep the entry small and quick to apply. A column that is all null is neither logged nor buffered, and texts, or numbers with few distinct values, are logged as a
dictionary for each part. Without that, 64 MiB of digits came to more than an entry may hold (`test_a_copy_of_nothing_but_digits_fits_a_log_entry`).

**What was not done.** One stamp for all parts would break the rule that a flush at a stamp holds all that was replaced by then. Several entries would need rows that are durable and not yet
visible, and a way to drop them when their leader is lost.

**The tests.** `test_a_small_copy_into_one_partition_of_a_wide_table_is_all_or_nothing`, `test_no_query_sees_part_of_a_backfill_of_a_wide_table` for each way in, and
`test_a_write_is_whole_after_a_crash_that_had_flushed_some_of_it`. The store's `a_write_in_parts_is_applied_whole_and_once_whatever_happens_between_them` holds it against the model.

**The cost.** While a replica applies a write, its fresh queries wait, and after some seconds fail with `57P03`. That takes gigabytes of text or of replaced rows. The writer is kept waiting while the
leader is at work, so that its own next query does not fail. A statement of over 128 MiB when compressed, or 8 GiB of text, is refused. Only Arrow with large dictionaries is known to get there, and
an upload of over 64 MiB is cut sooner instead. A load of over 16 MiB for several partitions is encoded twice.

**Review.** An independent review found [two ways to see some of the parts](../writes/part-of-a-write-was-seen.md), which are mended. It overwrote a partition in a loop, with writes of six parts, while it killed nodes, damaged their files,
verified, took backups, and read fresh and stale snapshots. That found [an older bug in scans](../queries/scan-ended-at-hidden-text.md). It read the paths of salvage, of resent writes and of the overdraft.

A later review compared three nodes with a model, row for row, through some hundreds of writes in parts, by Flight SQL, `COPY` and `INSERT ... SELECT`, amid deletions, added columns, kills, pauses and lost files. It also read snapshots that were taken during those writes.
It found nothing. The simulation now has [writes in parts](../../../crates/node/src/simulation/parts.rs) too, in its storms and its recoveries.
