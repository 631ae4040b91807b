# One failed call of the log ended a node

**How it showed.** One `EIO` on writing, creating or deleting a file of the log, or on writing its mark, made the node exit. So did a quota that was used up, a few failed reads in a purge or
of the catalog's entries, and a lack of descriptors in the instant in which the log changed files. Nothing was lost.

**The cause.** The log waited only for room and for descriptors. And raft-engine opens its folder past our file system when it changes files, and panics if it cannot.

**The fix.** [The log's file system](../../../crates/log/src/files.rs) repeats any call but an fsync for 30 s. That is sound for a write, since the whole batch is written again, everything before it is
durable, and nobody has been told of it. A failed fsync still stops the node at once. The catalog's voter repeats its reads, and a failed save of a state that it has copied.

The file system now syncs the folder itself just before the engine does, through a descriptor that it keeps. So nothing rests on the engine's attempt, and its panic is caught. The writer then changes files
again. A purge may have forgotten its list of removed groups by then, so there the process starts over, with the same id.

**The tests.** In `tests/disks/test_failing_log.py`: `test_a_node_outlives_a_failed_call_of_its_log`, `test_a_purge_outlives_reads_that_fail` and
`test_a_node_starts_over_by_itself_if_a_purge_cannot_open_the_logs_folder`. `test_a_failed_fsync_of_the_log_is_not_tried_again` guards what must not change.

**The cost.** One more fsync of the folder for each file of the log, which is each 32 MiB by default. A node whose disk has failed for good stops 30 s later, and counts as slow until then.

**Not done.** Holding a spare descriptor does not help, since any thread can take it as it is given back. Patching raft-engine would have meant keeping a copy of it for one line.

**Review.** An independent review cut a single node's power 14 times, with torn blocks, while rules made calls of its log fail again and again: half-done writes of batches, of purges and of the mark, truncations, and openings of the folder,
with `EIO`, `ENOSPC` and `EDQUOT`. No saved row was lost, and the log was never taken for damaged.
