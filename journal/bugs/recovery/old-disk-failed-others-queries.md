# An old disk on one node failed queries on the others

**How it showed.** A node rebooted onto an old disk. For some milliseconds, queries through other nodes got `XX001`, with two sound replicas up.

**The cause.** A replica that could not start kept the log's error, and a scan was given it. That kind of error sends a query to no other replica.

**The fix.** To a [query](../../../crates/node/src/cluster.rs), a replica that could not start is unavailable, whatever the reason.

**The test.** The moment is too short to meet reliably, so `whatever_kept_a_replica_from_starting_sends_a_query_to_another` checks only the change of the error.

**The cost.** None.

**Review.** An independent review read the fix, and kept a replica from starting by putting a file in its folder's place. Queries through another node were answered, but so they were before the fix, since that error is of another kind.
