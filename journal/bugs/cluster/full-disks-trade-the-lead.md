# Two full disks hand a lead back and forth for good

Found by CI, in which `test_full_disks_are_emptied_onto_new_nodes_although_they_refuse_writes` failed twice. One partition's replicas never left the full disks. A copy of the test with debug logs showed it in 1 of 64 runs: 40 elections a second, won in turn by the two full nodes.

**Cause.** A leader without room hands over on its first tick. A follower tells its condition only in the answer to a heartbeat, and one that had told nothing counted as fit. So each full node chose the other before it had heard. No lead lasted long enough to vouch for the new replica, and the rebalancer shunned the sound nodes one by one.

**Fix.** A leader without room hands over only to a voter that has told it of room. Others go on as before, since a node that is stopping cannot be handed the lead again, and should not wait.

**Wrong guess.** Of those 64 runs, 18 stood still for 10 s at one move, which looked like the failure. There a full follower had missed a write, and the move waited for its digest until that timed out. Each such move that was followed up ended.

**Test.** `two_full_disks_do_not_hand_the_lead_back_and_forth`, in the log's simulation.
