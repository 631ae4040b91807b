# Replicas that could have mended themselves stayed out of service

**How it showed.** Reads of segments failed on all nodes for one second, and the partition never answered again. One failed fsync on each
node at a start did the same. So did three replicas that each lacked a different file at a start.

**The cause.** Any failure to open a store, and any `EIO`, counts as damage. With no sound peer the replica tried to salvage itself, found
nothing wrong, and gave up for that very reason. A store with a missing file could not be opened at all, so an empty stand-in took its
place, which could neither be salvaged nor lend its files.

**The fix.** A salvage that finds nothing damaged goes on to its audit, writes a new manifest, and puts the store back in service. A store
with missing files is opened as it is, and nothing in it is removed. A stand-in tries again to read the manifest before each salvage. An
error that says nothing about the files, such as a failed fsync, leads to another try at opening, which writes the manifest anew and does not
repeat the fsync. A replica that its peers have outvoted is still only ever replaced. A damaged peer now says so at once, where a
borrower used to wait 15 s for it.

**The tests.** In `tests/disks/test_failing_calls.py`: `test_replicas_come_back_by_themselves_after_a_moment_of_failed_reads_on_all`,
`test_replicas_that_none_of_their_nodes_could_open_are_opened_again` and `test_replicas_that_lack_different_files_mend_one_another_after_a_restart`.

The first of these used to pass on three nodes without the fix. It ended the error in the middle of the first salvage, which had by then found the segments damaged, and so
mended them from its peers. It now keeps the error until each replica has given up once, and fails without the fix.

**The cost.** A replica whose store cannot be opened for such an error does not vote for up to ten seconds. If the fault is in an entry of the
log and no peer is sound, the store passes its audit, meets the entry again and leaves service again, every 16 s at length.

**Review.** An independent review ran 127 rounds of `EIO` and `EMFILE` on all replicas at once, on one node and on three, during corrections,
deletions and restarts, and held each layout against a model. Replicas came back 63 times, and no answer was wrong. It found that
[the note of damage could be lost or invented](../disks/note-of-damage-lost-or-invented.md). It only read how this meets a recovery.
