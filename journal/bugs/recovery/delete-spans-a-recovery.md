# A DELETE that spanned a recovery ruined its partition

**How it showed.** A `DELETE` counted a partition's rows, the partition was recovered without some of them, and the deletion was
then logged. The replica no longer matched its digest, and could never be rebuilt.

**Cause.** Replicas subtract the count unseen, and nothing compared its stamp with the recovery's.

**Fix.** A leader that has a stamp for a deletion refuses it if it was counted before the last recovery. A restore from a backup
rests on earlier writes in the same way, so a recovery drops its unfinished tables.

A query or a backup that had its snapshot before the recovery could also read a partition after it, without rows of that snapshot.
Replicas now refuse both, as `replicas_refuse_a_query_that_had_its_snapshot_before_a_forced_recovery` shows for queries.

**Tests.** The simulation of recoveries sends such a deletion after each one.
`a_restore_from_a_backup_that_spans_a_recovery_shows_no_table`.

**Cost.** Both statements fail and must be run again, also where their own partitions lost nothing.

**Review.** An independent review read the fix, and looked for a count that is made between the catalog's note of a recovery and the forcing of a group. It found none that could be wrong: a survivor that
lacks the last write answers only after a fence, which it gets once it has been forced.

**A deletion that was overtaken.** One partition could confirm its part, a recovery undo that, and a slow partition confirm later. The statement then succeeded. It now ends with the same check as a write, and gets `40003`.
It takes the last recovery from before it sends anything, so a confirmation that was long on its way counts as overtaken too. The test is `a_deletion_does_not_succeed_after_a_recovery_that_may_have_undone_part_of_it`.
