# Nodes that were named as lost deleted the last copies

**Found by** an independent test of repairs and recoveries.

**How it showed.** Two nodes that were only cut off from the operator's were named, and deleted their disks. A named node that returned during the command left its partition without a majority. And no named disk was kept unless some partition was forced.

**Cause.** Only the operator's node judged who answers, and only before the survey. A disk was kept if it had missed `Change::Recover`, but the write-off is a later change, and may come alone.

**Fix.** After the survey, up to 16 nodes are asked whether they reach a named one, and the command is refused if any does. A disk that the catalog has written off is always kept.

**Test.** `test_a_named_node_that_returns_during_a_recovery_leaves_no_partition_stuck` and `test_a_disk_that_was_named_is_kept_although_no_partition_was_forced` in `tests/recovery/test_last_copies.py`.
