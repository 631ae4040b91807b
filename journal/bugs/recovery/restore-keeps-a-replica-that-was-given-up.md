# A second restore retired a disk, and left partitions without a majority

**Found by** the node simulation.

**How it showed.** Just after a restore, one node logged `a forced recovery has given up entry 73` and retired its disk. Three partitions that had only two voters then waited for an operator.

**Cause.** Its copy was from before an earlier recovery, which had given up that entry. The plan compared it only with the source, whose log began later. Another replica took the lead, and still had the entries that showed the difference.

**Fix.** A replica that is behind the source's log must agree with every further log. Otherwise it is set aside, and begins empty.

**Test.** `a_replica_is_not_kept_if_any_further_log_shows_that_its_entries_were_given_up` in `crates/node/src/recovery/plan.rs`.
