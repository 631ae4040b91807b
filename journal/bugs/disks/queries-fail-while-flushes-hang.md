# Fresh queries failed while all of a partition's flushes hung

**How it showed.** With the fsyncs of segments hanging on every node, writes were still saved, and queries that had to see them failed with `57P03` until a flush ended.

**The cause.** A replica applies nothing while its buffer is full. The leader went on taking writes, which waited in the log.

**The fix.** A write now waits while the buffers of all replicas that answer are full, and is refused with `53000` after 10 s. That alone is not enough, since some writes are under way as the buffers fill. So once a query has
waited a second, the replica applies what that query needs although its buffer is full. All of a node's buffers share [one bounded overdraft](../../../crates/node/src/replica/memtables.rs) for this. It serves a full disk too.

**The tests.** `test_queries_go_on_while_no_flush_of_a_partition_ends` in `tests/disks/test_failing_log.py`, and a unit test of the overdraft.

**The cost.** Writes are refused sooner in such a state. A bulk load no longer runs a few MiB ahead of buffers that are all full. The buffers may exceed their share by half, or 256 MiB at most, and by the entries being applied at that
moment. If the writes that were under way are larger than that, the query still fails, since memory comes first.

**Review.** An independent review tried writes of several parts on a node of 512 MiB whose flushes hung. Up to 58 MB were answered in full, and at 65 MB the query failed. So did one of a second partition that waited for its turn at large writes.
A write is saved before its flush is known to hang, and its rows can be neither held nor written out, so only more memory or a scan of the log would answer. That is a known issue, with a test in `tests/disks/test_disk_errors.py`.
The review also found that [a turn could last for good](../cluster/stuck-replica-keeps-its-turn.md).

**The second partition** no longer waits 30 s for each that is ahead of it. A turn stands for the memory that a large write takes beyond a full buffer. So a replica that has waited a second for its flush charges that to the overdraft, if it fits,
and gives up its turn, when a query waits for a replica that needs one. The test is `test_replicas_that_cannot_flush_give_their_turns_to_one_that_a_query_waits_for`.

**Why the rest stays.** A write may take 8 GiB, and while no flush ends its rows have nowhere to go, so no limit on memory can hold them all. To refuse it in time, a leader would have to know that a flush will hang before one has begun.
To answer from the log, a scan would need a second way to find replaced rows. Neither was built.

A later review had queries wait for 24 partitions of a node of 512 MiB whose flushes hung, each behind a write of 14 MB. Three were answered, where one had been, and the node took 157 MiB.
