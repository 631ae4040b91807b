# A new window gave a long-lost node a vote

**Found by** an independent test of the replicated core.

**How it showed.** Two survivors restarted, and opened a window. After the next power cut its partitions waited for the third node.

**Cause.** Only a running process knew that the node was overdue, so each start gave it a whole `grace`.

**Fix.** A node that some group has demoted, and that has not answered since the start, is overdue at once. It still votes in a new window for a second or two.

**Test.** `test_a_restart_gives_an_overdue_node_no_grace_in_a_new_window` in `tests/cluster/test_overdue_nodes.py`.
