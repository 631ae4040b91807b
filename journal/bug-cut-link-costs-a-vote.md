# One cut link took a running node's votes

**Found by** tracing seed 2701057 of the simulation of wrong clocks.

**How it showed.** A leader could not reach one follower for `grace`, while the third node reached both. The leader was then lost, and the other two had no majority.

**Cause.** A node judged silence only by its own pings, so the leader demoted a voter that had never been away.

**Fix.** Nodes already ping their suspects through another node, to report cut links. An answer now begins the silence anew.

**Test.** `test_a_node_that_only_its_leader_cannot_reach_keeps_its_votes` in `tests/test_overdue.py`.
