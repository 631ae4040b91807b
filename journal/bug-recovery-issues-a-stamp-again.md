# A recovery issued stamps again

**How it showed.** With clocks that were behind, a snapshot from before a restore was answered, with other rows. And if the last
entry of a log was a deletion, the next write was stamped below it and failed the partition.

**Cause.** The new epoch began above the highest stamp that the survey had seen, and relied on the clocks for the rest. The survey
knew only the stamps of writes.

**Fix.** The survey goes through every kind of entry, in a match that has no arm for the rest. Stamps leap by one to two years at
a new epoch, by an amount that the epoch's random id decides, and the time's offset makes up for it. A pin far above the present
stamps is refused in the same way, since it is from a separate recovery. The audit log had taken a join's stamp for its time, and
now converts it.

**Tests.** `a_snapshot_from_before_a_recovery_is_refused_whatever_the_clocks_say`, and `a_survey_takes_in_every_kind_of_entry`.

**Cost.** The stamps of two separate recoveries from the same copies no longer have an order, which right clocks used to give
them. The simulation still checks that they differ. Both cannot be had: a later recovery knows nothing of an earlier one but what
the clocks say. Their ranges overlap with a chance of about one in ten thousand.
