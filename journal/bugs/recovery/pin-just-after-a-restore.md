# A snapshot that is pinned just after a restore can be refused

**Found by** the fault test, in [one run of three on six nodes](../../untraced-after-0.2.0.md). It is narrowed, and still open.

**How it shows.** The restored cluster gives out a snapshot, and soon refuses it with `72000`.

**Cause.** The catalog goes on before the last node has entered the new epoch. That node's partitions then report its reboot, which ends all snapshots, as after a power cut.

**Fix, in part.** A node that has entered an epoch serves no client until its own members are out of doubt, or for 5 s. The reboots of all who share a partition with it have been noted by then.
CI's own restore on four nodes came close to this bug: in 15 of 64 runs a statement was overtaken after the cluster had first answered. None of those runs failed.

**Why the rest stays.** To wait for good would keep an operator from asking what is missing. To count refounded groups as free of doubt would also trust a copy of a disk that was made just before it adopted the plan. That was not built.

**Tests.** `test_the_first_snapshot_after_a_restore_keeps_its_answer_although_a_node_is_a_second_late` shows the fix. `test_a_snapshot_that_is_pinned_just_after_a_restore_keeps_its_answer` is expected to fail. One node's disk hangs as it enters the epoch, until the snapshot is pinned.
