# A window that was opened just after a power cut waited for a lost node

**Found by** repeating a test, once in four runs on a crowded machine.

**How it showed.** Two survivors came back, and their first write opened a window. Its partitions never had a majority.

**Cause.** A rebooted node doubts every group that exists when it first hears from the catalog's leader. The window was opened before one survivor had, so that one waited for all three founders.

**Fix.** A node that is asked about its disk, as it is before each window, first learns which groups exist.

**Test.** `test_a_restart_gives_an_overdue_node_no_grace_in_a_new_window` in `tests/cluster/test_overdue_nodes.py`, which meets the race only now and then.
