# A restore came back without rows that its copies held

**How it showed.** A node that was drained in the latest catalog, and started a few seconds late, was written off with the only
copy of some rows. A partition that had moved between two copies began empty, in a cluster that called itself healthy. Seeds 735,
1127, 1476 and 2203 of the simulation failed.

**Cause.** A recovery waited only for the nodes that held something in the latest catalog, though each copy is from its own time.
The logs of seeds 1476 and 2203 show a present node being written off in this way. A replica that its own node's catalog had just
moved away was not opened, and counted as incomplete. And a partition without a holder began empty with only a line in a log.

**Fix.** A recovery waits for every node that has been neither removed nor named. The survey reads the manifest of a replica that
does not run. A partition without a whole replica begins empty only if most of its nodes were named, if most of its founders'
copies are from before its first entry, or if it is named in `--lost-partitions`.

**Tests.** `test_a_restore_waits_for_a_node_that_was_drained_when_the_others_were_copied`,
`test_a_partition_that_no_copy_holds_begins_empty_only_when_it_is_named`, and the simulation, which has sixty seeds again.

**Cost.** A drained node that is stopped and has not been removed must be named. A restore may wait for one more command.

**Review.** An independent review ran the simulation on several hundred new seeds, and restored copies that lacked their log's files, their
replicas, their voter's state or their catalog. Each came back whole, or was refused with nothing deleted. It added a directed test for
seed 1127, `test_a_restore_carries_on_from_a_replica_that_its_own_catalog_had_just_moved_away`, which fails on the old program. After seed
3301 the simulation had ceased to ask a node that was not restored for any replica that had been moved away. The old check was indeed
wrong, since such a node rightly removes it. It now excuses only a replica that its node has really begun to remove.

A later run of new seeds had one failure that was the simulation's own, seed 20243. A write was saved by two nodes, and acknowledged in the instant in which both were lost. The checker had
just set aside all earlier acknowledgements, and held this one against a client that was still reading after the recovery. It now sets aside those of the next two seconds with them,
and takes them up again if nothing was given up.

**Review of that change.** An independent review read it, and found the checker as strict as before. The acknowledgements are of writes that began before the disaster, which the checker already set aside once a recovery had
ended, and no recovery within an epoch ends in under three seconds. What the disks held is demanded separately.

Seed 202002 was the simulation's own too. A move away from node 1 was complete: the group had promoted its successor and dropped it 1.6 s before all three other nodes were lost.
The catalog's entry that says so took effect on node 1 just after that loss, and node 1 then removed its replica, as it should. The check excused only a replica that the catalog had
ceased to name before the disaster. It now also excuses one that the catalog names only as leaving, if a successor reports at the disaster that the group has just the new voters and has dropped it.
As before, the node must really have begun to remove it.

**Review of that change.** An independent review traced the seed, with the node's system calls, and agrees that the check was wrong. Node 1 deleted the replica about half a second after the loss at most,
and over seven seconds before the recovery. Three voters had it, and the operator named all three. It was by then the last copy, but no rule can keep every such copy, since the successors may as well be lost a moment after the removal.
The new check went too far, though. It also excused a leaving replica that a recovery had overlooked, since the recovery then removes it too. It now excuses one only if its node began to remove it before any forced recovery.

Seed 204640 was the simulation's own as well: "a read missed a saved write". Write 20 had rows in two partitions. In one, nodes 2 and 5 had saved it, and clients had read it there, 0.8 s before both nodes
were lost. The third replica never had it. The other partition waited for an election, so the statement was acknowledged 2.09 s after the loss, and 3.1 s before the first partition was forced to carry on. The recovery gave up
rows that only the named nodes held, as it may. The checker sets aside only the acknowledgements of the first two seconds, and a read that was still under way held the cluster to this one.
That limit is unchanged. The checker now also excuses one partition's part of a statement, if it was read there before the disaster, the statement was acknowledged before any node knew of the recovery, and the read that lacks it has a
stamp above the recovery's. Its tests show that each of these is needed, and that the statement's other parts are still owed. What the surviving disks held is demanded separately, as before.
Tracing this seed did lead to [a bug](../recovery/write-succeeded-across-a-recovery.md).

**Review.** An independent review ran seed 204640 on the old check, and agrees that the check was wrong. Only nodes 2 and 5 ever answered with that part of write 20, both were named as lost, and the acknowledgement
came before any group was forced. Seven other writes went with it, and were already excused. The new check and its tests were read, not run. It does not excuse rows that a surviving disk had applied, since
`take_stock` demands those without regard to acknowledgements. All that it excuses was in any case set aside once the recovery had ended, so it changes only how the reads before that moment are judged.
