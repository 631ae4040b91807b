# A moved data directory waited for an operator beside an emptied disk

**Found by** an independent test of [the fix for old copies](bug-copied-disk-beside-an-emptied-one.md).

**How it showed.** One node was stopped and moved to a new volume, while another's disk was emptied. The catalog had no majority until `trefoil recover --lost`.

**Cause.** A moved directory has new inodes, as an old copy has.

**Fix.** A node that stops notes its last batch beside the directory, and deletes the note at its next start. Files that reach that batch are current. The note names its own inode, so a copy of it counts for nothing.

**What is left.** A move after a crash, or to another path or machine, has no note. To trust every copy that was made after a clean stop would cover most, but that is how copies for a restore are made too, and those would lose rows again.

**Tests.** `test_a_copy_of_a_stopped_node_waits_for_an_emptied_disk_only_if_the_node_has_run_since` in `tests/test_old_disks.py`. `test_a_directory_that_was_moved_after_a_crash_needs_no_operator_beside_an_emptied_disk` is expected to fail.
