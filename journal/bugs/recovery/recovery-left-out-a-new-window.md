# A recovery left out a window that a survivor held

**How it showed.** A window was opened and written to, and all nodes were killed. The only survivor had the rows, but had yet to save the catalog. After `recover --lost` they were missing.

**Cause.** Only a catalog says which table and window a replica belongs to, and a node saves its own up to 10 ms later for each node of the cluster.

**Fix.** A node starts no replica of a partition that its disk does not know of. It first saves the catalog in a file of its own, `hosted`, and starts from the later of the two files.
The other file keeps its pause and its meaning, which is what may be deleted. A recovery now also lists each replica that it sets aside, and keeps those of a restore from a backup that
it abandons, since the end of that restore may be among the changes that it lost.

**Tests.** `test_a_recovery_keeps_a_window_that_the_survivors_saved_catalog_lacks`. The simulation of recoveries now asks for the writes of every replica that ran, and not only of those
in a saved catalog.

**Cost.** The first write to a window waits for a file and a folder to be synced, and each of its nodes writes the whole catalog once more. A node that cannot do that hosts no new partition meanwhile.

**Review.** An independent review tried a `hosted` that could not be written, on one, two and all three nodes, and one that was garbage, empty, missing or old at a restart. No row was lost, and a window opened a
second later, once the other file had been saved. It found by reading that the test could fail by chance, since a node that has already saved the other file writes no `hosted`. The test now keeps that file from being saved.
