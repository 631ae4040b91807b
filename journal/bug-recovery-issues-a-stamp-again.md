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

**Still open.** Clocks that are slow by less than the age of the latest copy look right, and stamps are then issued again.
`a_snapshot_from_before_a_recovery_is_refused_with_slow_clocks_that_are_past_the_copies` is expected to fail.

**An attempt that failed.** Leaping at every epoch closed that too. But it broke the promise that stamps do not outrun elapsed time,
and the fault test failed with `StampsOutranTime`. A complete fix must put the epoch into what a client pins.
