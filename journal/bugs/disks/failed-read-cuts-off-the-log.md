# One failed read or `stat` at a start destroyed the log

**How it showed.** One read of the last log file failed with `EIO` as a node started, and the node truncated the file there. After
a power cut, a lone node then served 300 of its 4,000 saved rows. One failed `stat` of `log/`, or of a file in it, retired a sound disk.

**The cause.** An error was taken for evidence. raft-engine takes any error in its last file for a torn tail, and skips a file that
it cannot `stat`. Our own code used `exists`, `is_dir` and `ok()`, which all turn an error into a no.

**The fix.** [The log's file system](../../../crates/log/src/files.rs) lists the files itself. Until the engine has opened every one of
them, or once a read has failed three times, it refuses every change, and the start fails with the real error. The marks, the
format's file, the log's folder, the files of a disk that is being set aside, a replica's note of damage and the certificate
authority's files now count as missing only on `NotFound`. A failed read for a follower no longer stops the group.

Three kinds of real damage were missed or misnamed on the same path, and now retire the disk like any other:

- Damage in the last file of a purge was cut off as a tear, with the votes of quiet groups. Each batch now records how far purges had written.
- A missing file made the engine skip all earlier ones. Deletions are now synced one by one, so a gap can only be damage.
- A damaged last batch of an earlier file, or a panic of the parser, ended the node at every start.

**The tests.** `test_a_log_that_cannot_be_read_is_left_as_it_is` and
`test_a_node_serves_all_its_rows_whichever_call_of_its_start_has_failed`, in `tests/disks/test_failing_calls.py`. The second fails calls of a
start in turn: two for each file and kind of call, or all with `START_SWEEP=all`. The unit tests of `wal.rs` have the first two kinds of damage.

**The cost.** A node whose log has a sector that can never be read then exited at every start, [which has been mended since](../recovery/bad-sector-needs-an-operator.md). Each batch is about twenty bytes longer.

**Review.** An independent review read this fix, and looked for the same mistake elsewhere. It found that
[an earlier disk that cannot be read was deleted](../recovery/unread-disk-was-deleted.md).
