# Nodes that had missed a recovery let its survivor give up its disk

**How it showed.** Two nodes of three were named as lost, and the survivor saved more rows. It was restarted with a log that gave `EIO`, and the other two came back meanwhile. After 15 s the survivor retired its disk
and joined them as an empty node. The cluster then served without the rows that were saved since the recovery, although the error might have passed. The old files were kept.

**The cause.** A node with [a bad sector](bad-sector-needs-an-operator.md) asks by address whether its cluster can do without it. The two were a sound majority of their own epoch, and knew nothing of the other.

**The fix.** The question names the disk's epoch, from its catalog or else from the plan of its last recovery. A peer refuses unless it is in that epoch, and its catalog has that very member. A disk that waits for a recovery never asks.

**The test.** `test_nodes_that_missed_a_recovery_do_not_vouch_for_its_survivor` in `tests/disks/test_failing_log.py`.

**The cost.** A node with a lasting bad sector waits for an operator if it missed a recovery, or if it joined after one and the sector is in its catalog. Its log says why.

**Review.** An independent review read the fix, and found nothing wrong.
