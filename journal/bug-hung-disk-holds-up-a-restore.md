# One hung disk holds up a restore

This is open. An independent review found it.

**How it shows.** While the fsyncs of segments hung on one node of three, `trefoil restore` had not ended after 100 s. It ends once they do. A node that is frozen as a whole holds up nothing.

**The cause.** [A restore](../crates/node/src/backup/restore.rs) waits for every replica's download before it counts a majority, and a download may take a week.

**What would fix it.** Once a majority has the files, the restore should wait for the rest only while they make progress. No fix has been tried.

**The test.** `test_one_node_whose_disk_hangs_holds_up_no_restore` is expected to fail.
