# A rehearsal on a removed machine ended the running cluster at its next restart

**How it showed.** A node was drained and removed, and its machine was used for one of the copies in a rehearsal. The other nodes
still had its address in their `join` lists. While they ran, nothing happened. When they were all restarted, they retired their
disks, and exited because their numbers were taken. An independent review found it.

**Cause.** A node that starts asks at the addresses of its `join` list, to learn whether it has missed a recovery. It gave way to
any later epoch there, unless its own side had a majority and had been serving, which no side has just after a restart.

**Fix.** At an address that its catalog does not have, a node stays apart from a later epoch if it is answered by a node that it
knows as removed, or if a copy of its own disk runs in that epoch.

**Tests.** `test_a_rehearsal_on_a_removed_machine_that_join_lists_still_name_does_not_end_a_restart`, once for each sign.

**Cost.** If a whole cluster is restored at new addresses and its original disks are then started too, with lists that lead there,
they stay apart and say so. They used to retire.

**Still open.** A rehearsal at the address of a member that is only down looks just like a restore in place, to a node that starts
without its majority. That node retires its disk, and deletes nothing. So does one that finds only some other node's copy on the
removed machine. `test_a_rehearsal_at_a_members_address_leaves_a_stopped_cluster_alone` shows the first.

**Review of the fix.** Another independent review read the change, and found that a group's only voter does not make this check.
