# A full disk ended a node that was starting afresh

**How it showed.** In a run of the fault test, a node had retired an old disk, and that disk was filled while it waited to be admitted again.
It exited with "No space left on device". Nothing was lost.

**The cause.** Setting the old files aside and saving the new name passed every error up.

**The fix.** Those steps can be repeated, and now are until there is room.

**The test.** `test_a_node_that_starts_afresh_on_a_full_disk_waits_for_room`, in `tests/test_failing_calls.py`.

**Still open.** A node still exits if it finds no room to note that its disk is retired, for its first join, or for a new log's first files.
