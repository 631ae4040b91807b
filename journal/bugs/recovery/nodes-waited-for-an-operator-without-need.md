# Nodes waited for an operator without need

An independent review found it, in the [fix that lets a node dispute a restore](lost-machines-took-a-recovery-for-a-rehearsal.md#a-restore-in-which-every-disk-is-a-copy).

**How it showed.** In three ways.

1. One of three nodes was restored in its place, and the others were named as lost. When they came back, they refused every request until they were emptied by hand. They used to start afresh.
2. A removed node's copy was rehearsed on its own machine while the cluster was stopped. The cluster then never served again, with all its members up, or with the copy gone.
3. A member had moved, and its copy was rehearsed at its old address, which the join lists still named. The first real node to start did not wait at all, but retired its disk.

**Cause.** The verdict left out evidence that was at hand.

**Fix.** The guide has always said that a rehearsal's join list names only its copies. So a restored node now shows its list, and a node that missed the restore gives way if that names a node of its own side. Its own list
counts only if it leads to no member any more. A restore at an address that is no member's is overlooked once all voters are up, and one on a removed machine also once it has gone.
The simulation of recoveries again has no operator who empties a node that waits.

**Tests.** `test_lost_machines_that_return_after_a_restore_of_one_node_in_its_place_start_afresh`, `test_an_undeclared_rehearsal_of_a_removed_node_on_its_machine_needs_no_operator` and
`test_an_undeclared_rehearsal_where_a_member_used_to_be_leaves_a_stopped_cluster_alone`.

**Cost.** One message between nodes has changed. A real restore that has only such an address looks the same, so old machines may serve beside it, as they do when they reach no restored node.

**Review.** A second independent review rehearsed without the flag, with one copy and with all, at new addresses and at a member's, with a list of only the copies and with the real one, beside a running cluster and a stopped one.
It ran each case also on a build from before nodes could dispute a restore. No running cluster was harmed, and no node gave way that had not done so before. A stopped cluster now waits if a copy is at a member's address. It used to
serve if all nodes were copied, and to give way if one was. With the real list at a member's address it still gives way, which
`test_an_undeclared_rehearsal_whose_join_list_names_real_nodes_leaves_alone_one_that_it_names_as_lost` shows as an expected failure. The rules for removed machines and for addresses that a member has left were only read.
