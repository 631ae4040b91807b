# A snapshot that is pinned just after a restore can be refused

**Found by** the fault test, in [one run of three on six nodes](untraced-after-0.2.0.md). It is still open.

**How it shows.** The restored cluster gives out a snapshot, and soon refuses it with `72000`.

**Cause.** The catalog goes on before the last node has entered the new epoch. That node's partitions then report its reboot, which ends all snapshots, as after a power cut.

**Why it stays.** To count refounded groups as free of doubt would also trust a copy of a disk that was made just before it adopted the plan. That was not built.

**Test.** `test_a_snapshot_that_is_pinned_just_after_a_restore_keeps_its_answer` is expected to fail. One node's disk hangs as it enters the epoch, until the snapshot is pinned.
