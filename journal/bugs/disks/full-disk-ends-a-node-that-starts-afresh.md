# A full disk ended a node that was joining or starting afresh

**How it showed.** In a run of the fault test, a node had retired an old disk, and that disk was filled while it waited to be admitted again.
It exited with "No space left on device". So did a node that found no room to note that its disk was retired, for its first join, or for a new log. Nothing was lost.

**The cause.** Every step of a start passed its errors up, and the process ended on any.

**The fix.** A node survives being killed at any step, so a process that fails for want of room now waits a second and starts over, whatever the step was. The one thing
that it must not forget is that its disk is stale, since it might serve for a while before it met the proof again. It hands that to the next process, which saves
the note before it does anything else. A pid file that is already right is not written again.

**The tests.** `test_a_node_that_starts_afresh_on_a_full_disk_waits_for_room` in `tests/disks/test_failing_calls.py`. `test_a_node_that_must_retire_a_full_disk_waits_for_room` and
`test_nodes_that_find_their_disks_full_as_they_first_start_wait_for_room` in `tests/disks/test_failing_log.py`.

**The cost.** A node that waits logs a few lines each second. One that has no room for the data directory itself, or for its first pid file, still refuses to start.

**Review.** An independent review found that the first fix, which repeated only the steps of setting a disk aside, left the same mistake in every other step, and took a quota that was
used up for a broken disk. The rule above replaced it.
