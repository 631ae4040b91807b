# A recovery chose a side of a fork that nobody had given up

An independent review found it.

**How it showed.** One node's disk had gone back, and the other two had committed different entries. The operator named the node with the bad disk in `recover --lost`. The group carried on from the side with the later
term, and the other side's saved writes were gone from the table. If the catalog still had its leader, the node that held them also retired its whole disk, which left the catalog without a majority.

**Cause.** A recovery takes the most advanced log, on the assumption that all logs are parts of one history. Forks were added later, and nothing told it of them.

**Fix.** A member's outline says whether it has heard of a fork. If one has, the recovery goes on only if the chosen log is known to have all that every other survivor has committed, and the two nodes that found the fork
are not both left. Otherwise it is refused, and names two nodes of which one must be given up. Naming the partition in `--lost-partitions` still takes the most advanced log, and sets the others aside.

**Tests.** `test_a_recovery_does_not_choose_between_two_sides_of_a_fork_that_are_both_left`, with and without a fork of the catalog, and `a_forked_group_carries_on_only_if_all_that_are_left_are_known_to_be_on_one_side`.

**Cost.** A survivor of the same side that is too far behind to prove it must be named too. Where the recovery needs a new epoch, the refusal comes once the nodes are suspended, and they stay so until the command is given again.

**Review.** An independent review tried a fork of the catalog on four nodes. The node that has no vote had followed the side that was given up, and the recovery went on with it, since only logs were compared, although
its copy of the catalog was the latest. Now, once a voter has heard of a fork, the recovery is refused while any node has a catalog that is ahead of the remaining voters', or differs at the same version. That node must be named too, and its disk is kept.
The test is `test_a_recovery_does_not_take_a_forked_catalog_from_a_node_that_followed_the_side_that_is_given_up`.

**A replica that had been replaced.** A node keeps such a replica if its successors lack writes that it has, and `status` names it. A later recovery took it for one that was merely far behind, and deleted it. A former
replica on a disk that was not restored is now set aside, unless the chosen log shows that it has all of it. `test_a_recovery_keeps_a_replaced_replica_that_is_the_only_holder_of_lost_writes` shows it. So a node that was away
while its replicas were rebuilt, and returns just for a recovery, may be left with a folder `former-*` that it did not need.

**A fork of which no voter has heard.** A second independent review stopped the given-up voters before the holder of the other side came back. The recovery then took the catalog of the node with no vote, which lacked the
holder's table. It took that table for a dropped one, and deleted the last replica of its saved rows. One history gives each id once, so a recovery is now also refused if two committed catalogs of one epoch have given an id
to different tables or partitions. Where the ids show nothing, as after a purge, a replica that its own node still lists is set aside unless a voter's log reaches the chosen catalog. That can leave a folder `former-*` that
was not needed. The test is `test_a_recovery_deletes_no_rows_for_a_forked_catalog_of_which_no_voter_has_heard`. Two sides that gave the same id to the same window of the same table were not tried.

Another independent review read the comparison of ids. It looks only at committed catalogs of one epoch, and at what never changes for an id, so copies of one history from different times cannot differ. Six existing cases of ordinary recoveries and restores passed,
as did the recovery and the restore in a run of the fault test.
