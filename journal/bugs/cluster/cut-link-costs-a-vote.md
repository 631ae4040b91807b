# One cut link took a running node's votes

**Found by** tracing seed 2701057 of the simulation of wrong clocks.

**How it showed.** A leader could not reach one follower for `grace`, while the third node reached both. The leader was then lost, and the other two had no majority.

**Cause.** A node judged silence only by its own pings, so the leader demoted a voter that had never been away.

**Fix.** Nodes already ping their suspects through another node, to report cut links. An answer now begins the silence anew.

An independent test then showed that a node which returned beside such a link did not get its votes back, since only its leader gives those. That leader now hands over its leads, as one with choked links does.

**Tests.** `test_a_node_that_only_its_leader_cannot_reach_keeps_its_votes` and the next in `tests/cluster/test_overdue_nodes.py`.
