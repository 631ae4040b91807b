# Restored nodes took themselves for spare during a move

**How it showed.** In seeds 626 and 1222 of the simulation, two nodes were restored while a replica moved. One or both went on
without a recovery, and a partition never had a majority again.

**Cause.** A node counted the running nodes among the catalog's replicas. During a move the group's real voters still include the
one that is leaving. Before giving way to a later epoch it did not ask the members at all.

**Fix.** It needs a running majority of the catalog's replicas, and of every set of voters that a running member reports, in each
group where it has any place.

**Tests.** `a_restored_node_is_spare_only_if_the_real_voters_have_a_majority_without_it`.

**Cost.** Restoring one node during a move may lead to a new epoch that was not needed.

**Review.** An independent review read the fix, and ran about 2,700 new seeds. One of them showed a race. Two nodes were restored while a replica moved to one of them. The
move made that one a voter while they were judging, and both took themselves for spare, so two of the group's four voters started afresh. It seems that they went by a catalog and reports from before that step.
A replica that is being built on a node that is not running now counts as a voter that is away, as
`a_restored_node_is_not_spare_if_its_group_is_about_to_give_another_restored_one_a_vote` shows.
Another independent review read that change. It only ever makes a node wait where it did not. The cause was inferred, and the seed has not been replayed with the change.
