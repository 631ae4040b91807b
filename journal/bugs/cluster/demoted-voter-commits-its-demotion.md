# A demoted voter can commit its own demotion, and the group then depends on two nodes

**Found by** the simulation of nodes: seed 95164 of `nothing_is_lost_to_clocks_that_are_wrong_together` on 27786b8d, and seed 2701057 on d68fe4d5, the only failure of its 500 new seeds.

**How it showed.** In 95164, node 2 never ran again after its disk was emptied. It could not join, since the catalog had no leader. The clocks played no part.

**Cause.** Node 1 had been cut off for longer than `grace`, so at 10.34 s node 2 demoted it in the catalog and in three partitions. Node 3 answered, but was getting no entries.
Node 1 returned, and it was its own copy that committed the demotions. At 12.78 s node 2 was emptied. Node 1 then had every entry and no vote, and node 3 had a vote and a shorter log.
The simulated operator looks only at voters, and node 3 knew of no demotion, so nobody stepped in.

A trace showed that node 3 had 83 of the catalog's 85 entries when the demotion was proposed, and all those of the three partitions.

**Fix, in part.** A vote is now taken away only once [those who stay have saved the leader's log](../recovery/demotion-beside-a-full-disk.md). By that trace, the catalog would have kept its three voters, and the partitions would not.

**What is left.** A voter that fails between its answer and the demotion's entry. In 2701057 it was emptied 82 ms after the proposal, which the leader had yet to sync. That demotion [was needless](cut-link-costs-a-vote.md) and is no longer made, but a rightful one has the same moment. Nothing is lost, and the group waits for `trefoil recover`, as whenever [one of two voters is lost](../../overdue-voters.md).
The leader cannot take the entry back, since it cannot know that the other voter never saved it. Not counting the demoted voter's copy would leave the same group stuck on that entry.
Seed 23 of the ordinary storms met that moment on one build: the leader itself was emptied 10 ms after its proposal.

**Test.** The simulation still fails for such a seed: its operator helps only a group whose surviving voter had saved the demotion before the disk was emptied.

**For a while it showed in an ordinary run.** All of a storm's randomness is one stream, which shifted with format 20, probably because a new cluster now saves its `format` file. In seed 23 of the storms with wrong clocks,
node 1 rightly proposes to demote the deaf node 4 at 13.329 s, and is emptied at 13.331 s. That seed ran by itself, and was expected to fail with just that assertion.
The stream has shifted again since, so the seed is back among the others. The issue is as it was.

**Why the window stays.** However soon before the entry the other voter is asked, the leader can be lost after sending it. The survivor then cannot tell whether it was committed, so it must commit it before anything later, and is left with an emptied partner.
Going on from there takes the demoted member's vote while it is no voter, which Raft's proof does not cover. A new leader might instead commit the demotion together with its reversal. That needs two changes of membership at once, which raft-rs refuses, and was not tried.
