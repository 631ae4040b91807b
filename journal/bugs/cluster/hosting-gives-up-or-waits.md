# The task that hosts replicas gave up after one error, and waited for one replica

**How it showed.** Nodes ran out of file descriptors for two seconds as a window opened, and its replicas stayed `failed` for good. If the
trash was purged in such a moment, the node exited. And while `verify` audited a partition whose table was then purged, no node started any
replica, so writes to new windows of every table were refused.

**The cause.** One task starts and removes all of a node's replicas. It kept the error of a start for ever, took an error in listing the
replicas for fatal, and waited in line until the last user of a removed replica had let go.

**The fix.** Starts, listings and removals that fail are tried again each second. Replicas are stopped and removed on the side, and only a
start of the same partition waits for that. The log also waits for a descriptor when it changes files.

**The tests.** In `tests/disks/test_failing_calls.py`: `test_a_replica_that_found_no_descriptor_starts_once_there_are_some`,
`test_a_node_that_cannot_list_or_remove_its_replicas_does_so_later` and `test_a_replica_that_is_slow_to_stop_holds_up_no_other`.

**The cost.** None. A purged replica's room is still freed only when its audit ends.

**Review.** An independent review ran 187 rounds on one node and on three, in which tables were made, written to, dropped and purged under load while calls failed with `EIO`, `EMFILE`, `ENOMEM`, `EDQUOT` or `ENOSPC`, or the
real limit on descriptors was lowered. It also kept two nodes from making or listing a new replica's folder for twelve seconds. With [the later fix of the log](../disks/one-failed-call-ends-a-node.md) in place, no node ended,
every replica started, and nothing was lost.
