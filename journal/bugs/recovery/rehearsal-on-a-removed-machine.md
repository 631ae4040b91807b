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

**Review of the fix.** Another independent review read the change, and found that a group's only voter does not make this check.

**At a member's address.** A rehearsal at the address of a member that was only down still stopped the cluster, since the signs were not looked for there. But a
disk that missed a recovery is written off in it, while one whose copy took part has a place. So a node now asks the later epoch whether it, or a running voter
of its own side, is a member there at another address, and stays apart if so. A sole voter asks the same. The tests are
`test_a_rehearsal_at_a_members_address_leaves_a_stopped_cluster_alone` and `test_a_rehearsal_at_a_lost_members_address_leaves_a_stopped_lone_node_alone`.
The cost was that original disks which were started after a real restore on other machines stayed apart, and served if they were a majority.

**A node that the rehearsal names as lost.** Such a node retired its disk if it started without its majority. It now gives way by itself only to copies that have the addresses of most of the catalog's voters,
and so run in the cluster's place, or that only its `join` list leads to. Otherwise it [waits for an operator](lost-machines-took-a-recovery-for-a-rehearsal.md#a-restore-in-which-every-disk-is-a-copy), and it never gives
way to copies that were trusted with `--rehearsal`. The test is `test_a_rehearsal_at_a_members_address_leaves_alone_a_stopped_node_that_it_names_as_lost`. The cost is that after a real restore of
fewer than most voters, whose `join` lists name only one another, a lost node that returns must be emptied by hand. The catalog now keeps the address of each removed node, which replaces the signs above.

**Review.** An independent review tried a real recovery with a copy on a spare machine, after which the old machines came back. They [stayed apart](lost-machines-took-a-recovery-for-a-rehearsal.md), which is now mended
for a recovery that has any disk which was not restored.
