# A recovery chose a side of a fork that nobody had given up

An independent review found it.

**How it showed.** One node's disk had gone back, and the other two had committed different entries. The operator named the node with the bad disk in `recover --lost`. The group carried on from the side with the later
term, and the other side's saved writes were gone from the table. If the catalog still had its leader, the node that held them also retired its whole disk, which left the catalog without a majority.

**Cause.** A recovery takes the most advanced log, on the assumption that all logs are parts of one history. Forks were added later, and nothing told it of them.

**Fix.** A member's outline says whether it has heard of a fork. If one has, the recovery goes on only if the chosen log is known to have all that every other survivor has committed, and the two nodes that found the fork
are not both left. Otherwise it is refused, and names two nodes of which one must be given up. Naming the partition in `--lost-partitions` still takes the most advanced log, and sets the others aside.

**Tests.** `test_a_recovery_does_not_choose_between_two_sides_of_a_fork_that_are_both_left`, with and without a fork of the catalog, and `a_forked_group_carries_on_only_if_all_that_are_left_are_known_to_be_on_one_side`.

**Cost.** A survivor of the same side that is too far behind to prove it must be named too. Where the recovery needs a new epoch, the refusal comes once the nodes are suspended, and they stay so until the command is given again.

**Not covered.** Only logs are compared. From reading, a node that has no vote, and whose copy of a forked catalog followed the side that is given up, could still supply the latest catalog. Name it too. This was not tried.

**A replica that had been replaced.** A node keeps such a replica if its successors lack writes that it has, and `status` names it. A later recovery took it for one that was merely far behind, and deleted it. A former
replica on a disk that was not restored is now set aside, unless the chosen log shows that it has all of it. `test_a_recovery_keeps_a_replaced_replica_that_is_the_only_holder_of_lost_writes` shows it. So a node that was away
while its replicas were rebuilt, and returns just for a recovery, may be left with a folder `former-*` that it did not need.
