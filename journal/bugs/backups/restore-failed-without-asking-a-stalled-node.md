# A restore failed without asking a stalled node

An independent review found it, in [the fix for a hung disk](hung-disk-holds-up-a-restore.md).

**How it showed.** One node was slow, and the restore went on without it. Then another node's disk was full, and the whole restore failed with `53100`. Before that fix it would have ended with the slow node and the third.

**The cause.** [A restore](../../../crates/node/src/backup/restore.rs) asked a stalled node only in its second attempt at a partition, and an error that does not pass by itself allows no second attempt.

**The fix.** An attempt that left a node out, and got no majority, is followed by one that asks all, whatever its errors were.

**The test.** `test_a_restore_goes_back_to_a_stalled_node_when_another_has_no_room` fails without the fix.

**The cost.** Such a restore waits for the stalled node for as long as that hangs.

**Review.** Another independent review read the change, and saw that only a partition's first attempt can skip the pause and the count of failures, so the loop cannot spin. It ran the test three times, and tried no other faults.
