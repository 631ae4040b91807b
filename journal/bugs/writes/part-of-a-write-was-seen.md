# A recovery, or a pinned number, could show part of a write

An independent review of [writes in parts](../transactions/large-statement-was-torn.md) found it.

**How it showed.** After a forced recovery a table had 501 of a write's 6,000 rows, for good. And a `trefoil.snapshot` that was worked out, not taken from `trefoil_snapshot()`, counted any number of a write's parts.

**The cause.** A store may be flushed between two parts, and counted on its log to bring the rest. A replica that copies a peer just then has no such entry yet, and neither has a copy of a disk whose log is older than its store.
If a recovery carried on from that log, the store did not know that anything was missing. Nor did it know which stamps lie within a write.

**The fix.** The manifest lists the stamps of each write in parts since the horizon. A read within one is refused with `22023`. If the next entry is not the write that the store has begun, the store exports itself
as it was before that write, and installs the export. It keeps its position and its memory of retries, so the write can be sent again.

**What was not done.** A peer could lend its files only between two writes. But one that has crashed in the middle may not know that the entry is committed, and may need the borrower to commit it.

**The tests.** `test_a_recovery_from_a_store_that_has_part_of_a_write_and_a_log_that_lacks_it_has_none_of_it`, `test_no_number_that_is_pinned_as_a_snapshot_shows_part_of_a_write`, and the store's
`no_snapshot_has_some_parts_of_a_write_even_if_the_rest_is_lost`.

**The cost.** A manifest has up to 18 bytes for each recent write in parts. A replica that takes a write back reads all its files once, and keeps the write's series.

**Review.** An independent review tried a lost write that had replaced earlier rows, after a deletion and an added column, and a crash while it was being taken back. The old rows returned, and the write could be sent again.
It pinned some thousands of honest snapshots that were taken during writes in parts, with a node killed and after a recovery. None was refused or showed part of a write.
