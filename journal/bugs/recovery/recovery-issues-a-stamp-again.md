# A recovery issued stamps again

**How it showed.** With clocks that were behind, a snapshot from before a restore was answered, with other rows. And if the last
entry of a log was a deletion, the next write was stamped below it and failed the partition.

**Cause.** The new epoch began above the highest stamp that the survey had seen, and relied on the clocks for the rest. The survey
knew only the stamps of writes.

**Fix.** The survey goes through every kind of entry, in a match that has no arm for the rest. If the clocks are behind the highest
stamp that a disk remembers, they bound nothing, and stamps leap by one to two years. The epoch's random id decides the amount, and
the time's offset makes up for it. A pin far above the present stamps is refused in the same way, since it is from a separate
recovery. The audit log had taken a join's stamp for its time, and now converts it.

**Tests.** `a_snapshot_from_before_a_recovery_is_refused_with_clocks_behind_the_copies`, and `a_survey_takes_in_every_kind_of_entry`.

**Review.** An independent review read the survey's match and the leap, and found nothing wrong with them. It then mended what they had left open.

**Clocks that are only a little slow.** Clocks that are slow by less than the age of the latest copy look right, and stamps were issued again. Leaping at every
epoch closed that, but broke the promise that stamps do not outrun elapsed time: the fault test failed with `StampsOutranTime`. So the stamps to read at now
name their epoch. The first epoch has the even ones. A later one has every twentieth, with an odd remainder that its random id picks from those that the four
epochs before it did not have. A pin with another remainder is refused. The leader holds queries back if they would make the stamps outrun time.

The tests are `a_snapshot_from_before_a_recovery_is_refused_with_slow_clocks_that_are_past_the_copies`,
`test_slow_clocks_that_lead_a_restore_over_forgotten_stamps_bring_back_no_snapshot` and `stamps_do_not_outrun_time_however_many_queries_there_are`.

The first form of this fix broke an `INSERT` with expressions after a recovery, since that pins a stamp which it got along with the writes' ones. That stamp now names its epoch
too, as `test_every_statement_of_a_restored_cluster_has_a_snapshot_that_can_be_pinned` shows.

**Review of that fix.** Another independent review tried, on a restored cluster with proxies for its stamps: `INSERT ... SELECT` and subqueries, `DELETE`, `TRUNCATE`, joins, cursors, prepared statements, stale reads and pins of
their stamps on another node, `COPY TO`, `verify`, backups and their restore, the trash, and new users. All of it worked.

**Two restores of one copy.** Their disks know nothing of each other, so they picked the same remainder one time in ten, or at worst in six. But their machines may know. Each node now notes its epoch's
remainder beside its list of peers, off the data disk, before it serves. A recovery takes the remainder that has been out of use for longest on its machines, so ten in a row share none, whichever copies they are from.
The tests are `test_restores_of_one_copy_on_the_same_machine_never_read_at_the_same_stamps` and `ten_recoveries_on_the_same_machines_share_no_stamps_whichever_copies_they_are_from`.

[Ids that leap](../../ending-snapshots.md) have since replaced all of this, and ended what follows.

**Left open then.** Two restores on different machines have nothing in common but the copy, and the eleventh recovery must take a remainder again. If the clocks are slow then, it may answer a snapshot of the other. No fix is
complete while stamps may not outrun time. A restore cannot tell slow clocks from right ones, so both must count microseconds from about the same stamp. They can only share those out by
chance, and each halving of the chance halves the queries that a cluster can take.
`a_snapshot_from_a_recovery_of_the_same_copies_on_other_machines_is_refused_with_slow_clocks` and `a_snapshot_from_over_nine_recoveries_ago_is_refused_with_slow_clocks` are expected to fail.

**Cost.** A cluster that has entered a new epoch takes at most 50,000 fresh snapshots a second, and any other 500,000. It used to be a million, beyond which stamps outran time. [A later fix](disk-goes-back-with-its-mark.md#a-snapshot-from-the-lost-time) has halved both.
