# A successor that died before it had a vote left its group short for ever

**How it showed.** A fourth node joined three, and died for good after its first copies had been checked. Those partitions counted two
replicas from then on, although all three old nodes had the rows. The catalog's voters got stuck alike, when a drain was called off after
the only spare node had died.

**The cause.** The catalog had the old member leaving, and never picked one that was leaving. The group kept it until its successor
voted. With no other node, each waited for the other.

**The fix.** When a successor that has no vote is lost, the steward [takes back](../../../crates/catalog/src/repair/step.rs) the member that it
replaced, if the group still has that one as a voter. An abandoned copy is leaving too, but never has a vote. For the catalog's own
group, the planner takes a leaving voter as a last resort.

**The tests.** `a_replica_that_still_votes_is_taken_back_when_its_successor_is_lost` and
`test_a_voter_is_taken_back_when_its_only_successor_dies`.

**The cost.** None.

**Review.** An independent review read the fix for a race with the successor's promotion, and found none that does harm. It also removed the
simulation's excuse for one storm in a hundred: every run must now recover without an operator.
