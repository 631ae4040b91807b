# An old disk on one node failed queries on the others

**How it showed.** A node rebooted onto an old disk. For some milliseconds, queries through other nodes got `XX001`, with two sound replicas up.

**The cause.** A replica that could not start kept the log's error, and a scan was given it. That kind of error sends a query to no other replica.

**The fix.** To a [query](../crates/node/src/cluster.rs), a replica that could not start is unavailable, whatever the reason.

**The test.** There is none: the moment is too short to meet reliably.

**The cost.** None.
