# A disk that was full for a moment ruined the log

**How it showed.** Another program filled each node's disk for eight seconds. Room came back, writes went on and `verify`
passed. At the next clean restart every node called its log corrupt and retired its disk.

**The cause.** When a write finds no room, raft-engine begins a new file. If that file's header finds no room either, the empty
file stays, and writing goes on in the earlier one. That one then ends in preallocated zeros and is not the last, which a start
takes for damage. [fault-tests.md](../../fault-tests.md) believed that this state could not arise.

Reading showed a second fault. A purge takes its list of removed groups before it writes that list down. If the write found no
room, the list was lost, and the old records of those groups could come back at a later start.

**The fix.** raft-engine now runs on [a file system of ours](../../../crates/log/src/files.rs), and is not patched. It knows a full disk
only by the text of its own file system's error, so it no longer changes files for that reason. It changes them only when one has
reached its size, and then never writes to the old one again. A batch that finds no room is taken back and tried again. A purge
waits for room instead of failing, so it forgets nothing.

**The tests.** `test_a_log_that_found_no_room_for_a_moment_is_whole_at_the_next_start` and
`test_the_log_outlives_a_full_disk_as_it_changes_files_and_purges_them`, in `tests/disks/test_failing_calls.py`. The return of a removed
group's records was never reproduced, and has no test of its own.

**The cost.** A purge that is waiting for room frees none until it has finished. That was so before, too.

**Not done.** Removing headerless files at a start would have mended the symptom, and left the lost list.

**Review.** An independent review kept a purge without room through a clean stop and a kill, under load. The node went on saving and stopped at once,
and it purged when there was room. `ENOSPC` was also among the faults in [the review of purges](power-cut-in-a-purge.md). It found nothing.
