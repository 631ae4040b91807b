# A leader that waited for its turn refused a load

An independent review found it.

**How it showed.** The flushes of one node of three hung, and a `COPY` of 400 MB into six shards ended part of the way through, with `40003` and "cannot keep up with its writes". One slow replica is to hold nobody up.

**The cause.** A leader admits little more than it has applied, [unless its buffer stays full](../disks/leader-that-cannot-flush-stops-writes.md). But here another partition's replica had the full buffer, and with it the node's one turn at large writes.
The leader waited for that turn with an empty buffer, so it never counted as stuck.

**The fix.** Once its node has given no turn for 5 s, a leader that waits for one admits writes while a peer has room and has applied more. They are still [paced by the majority](large-overwrites-outran-followers.md).

**The test.** `test_a_leader_that_waits_for_the_turn_of_a_stuck_replica_holds_up_no_writes`, in `tests/disks/test_failing_log.py`.

**The cost.** None. Large writes to such a partition still stall for 5 s, as they do for a leader whose own flush hangs.

**Review.** Another independent review read the fix, and ran `trefoil import` of 256 MB into three shards while one node's flushes hung. It found nothing there, but [a restore waited](../backups/hung-disk-holds-up-a-restore.md).
