# Failed fsyncs at a start aborted the process

**How it showed.** In the sweep of every call of a start (`START_SWEEP=all`), fsyncs of the log failed from its first batch on. The node died of `SIGABRT`, where it should exit with 1 and say why. Nothing was lost.

**The cause.** raft-engine panics when an fsync fails. At a start that drops the engine, which syncs its files once more as it closes them, and panicked a second time.

**The fix.** [The log's file system](../../../crates/log/src/files.rs) skips an fsync on a thread that is already panicking. Nobody relies on that one, and the next start syncs the file and reads it from the disk.

**The test.** `test_a_node_whose_log_fails_to_sync_as_it_starts_exits_and_says_why`, in `tests/disks/test_failing_log.py`. The fix costs nothing.

**Review.** An independent review started a lone node 56 times while one or all of the fsyncs of its log's files or folder failed, from each of the first seven on, with a power cut that tore unsynced blocks before and after.
The node exited with 1 or served, never aborted, and had every row afterwards. By reading, nothing but the closing of the engine syncs on a thread that is panicking.
