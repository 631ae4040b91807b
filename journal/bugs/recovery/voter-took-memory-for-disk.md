# After a rolling drain, a restart of all nodes killed the catalog

**How it showed.** Each of four nodes was drained and undrained in turn, and then all were restarted. Every statement failed with "the
catalog has no majority", and each voter said that it had no whole copy.

**The cause.** A voter that gives up its seat deletes its log, and keeps its state in memory. When it got a seat again, it began a new
log after that state's position, which the log takes for durable. The state was next saved a thousand entries later. After a restart
before then, the file was older than the log's beginning, and the voter needed a copy from another. If all were like that, none had one.

**The fix.** A [voter](../../../crates/node/src/catalog/voter.rs) knows how far its file goes, and saves its state before it starts a log
if the file is behind. If it cannot, it says so, tries again every second, and does not vote meanwhile. The only other caller that
gives the log a position is a replica, which reads it from the manifest that it has just opened.

**The tests.** `test_the_catalog_outlives_a_restart_of_all_after_each_voter_has_left_and_come_back`. Every storm of the simulation,
with its drains, now ends in a crash and restart of all nodes.

**The cost.** One fsync when a node gets its seat again.

**Review.** An independent review drained four nodes in turn twice over, also while saving the state failed for want of room, and then cut the
power of all in the middle of a further drain, keeping only what had been synced. The catalog came back each time.
