# A moved data directory waited for an operator beside an emptied disk

**Found by** an independent test of [the fix for old copies](copied-disk-beside-an-emptied-one.md). It is still open.

**How it showed.** One node was stopped and moved to a new volume, while another's disk was emptied. The catalog had no majority until `trefoil recover --lost`.

**Cause.** A moved directory has new inodes, as an old copy has.

**What was tried.** A node that stopped noted its last batch beside the directory, and deleted the note at its next start. Files that reached that batch counted as current. That ended the wait. But an independent test ran the node at another path, or with 0.2.0, which left the note in place. An old copy then passed, and 1,000 saved rows were lost. So it was taken out.

To trust every copy that was made after a clean stop has the same flaw. Whether the node has run since is known only to the disk that was emptied.

**Test.** `test_a_directory_that_was_just_moved_needs_no_operator_beside_an_emptied_disk` is expected to fail.
