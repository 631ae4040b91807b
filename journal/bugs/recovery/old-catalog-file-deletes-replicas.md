# An old `catalog` file deleted current replicas, and their votes

**How it showed.** A node could not save its copy of the catalog, and was drained and filled again. At its next start it deleted the
replicas that had come back. After one more start it took part as a founder with an empty log, and queries gave 998 of 1,000 saved rows.

**The cause.** A replica starts with the placement in the saved catalog. When the present placement arrived and differed, the node took
that for a move away and back, and removed the replica with its log, without waiting for any file to be saved.

**The fix.** A changed placement now deletes nothing. The member keeps its log and its files, as it always did if its node was down during
both moves. If the layout has changed, the store is opened again and sorts itself. A replica is removed in one place only, and only once
the saved catalog lacks it *and* is at least as new as the version in which it left. Before, a saved catalog from before the replica
existed would do, and a restart could then have met its founding again.

**The test.** `test_a_node_with_an_old_catalog_file_keeps_the_replicas_that_came_back_to_it`, in `tests/disks/test_failing_calls.py`.

**The cost.** None that was measured. A node that cannot save the file frees no replica's room, as before.

**Not done.** Starting replicas only for a saved placement would have put an fsync and a pause before each new window, and stopped all
repair onto a node that cannot save the file. Starting destroys nothing, so it need not wait.

**Review.** An independent review drained and filled such a node twice under load, so that replicas came back in other layouts, restarted it
without its mark, and then stopped a peer. Nothing was lost. It read the removal for a way back without votes, and found none: nothing is
removed before this process has heard from the catalog's leader and saved what it said.
