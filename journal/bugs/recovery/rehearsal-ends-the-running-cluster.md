# A rehearsal of a restore ended the running cluster

**How it showed.** Copies of a cluster's disks were trusted and started beside it, with a `join` list that named only one another.
If one original was down or had been removed, the running nodes gave up their disks, and answered with the rows of the copies.

**Cause.** A copy kept away from the addresses in its catalog only if its own original answered. Otherwise it resumed as a member
of the running cluster, which took its address. The other copies then took it into their epoch, and the running nodes gave way to
a later epoch at an address that they knew.

**Fix.** Whether a restored node calls on its catalog's addresses no longer depends on who answers. It does so if it is at its own
address and its list names only nodes of that catalog, or once its list has led to a running node. Until then it deals only with
its list and with other suspended nodes, and suspended nodes pass on no address from their catalogs. A recovery in which every
node has moved forgets the addresses of the absent ones. As a second defence, [a serving majority never gives
way](../cluster/cut-off-node-takes-the-cluster.md).

A copy that has to start afresh, because it is damaged or late, used to apply at its catalog's addresses too. It now keeps to its
list by the same rule, as `test_a_damaged_copy_in_a_rehearsal_does_not_join_the_running_cluster` shows.

**Tests.** `test_a_rehearsal_leaves_the_running_cluster_alone_also_where_an_original_is_absent`.

**Cost.** If some nodes are restored at new addresses while others keep running, a `join` list must name a running one.

**Review.** An independent review tried `join` lists with aliases and dead addresses, two restores from one set of copies, and restarts of the
running cluster during a rehearsal. The last [ended the running cluster](rehearsal-on-a-removed-machine.md).
