# Drains counted lost nodes, and new windows had one replica

**Found by** an independent test of repairs and recoveries.

**How it showed.** Of five nodes, two were written off and two drained. A new window had one replica.

**Cause.** `DRAIN NODE` counted every node that was not draining. A window used draining nodes only if no other was left.

**Fix.** The catalog's leader counts only nodes that have disks. Applying the change is as it was, so that all releases agree. A new window makes up three with draining nodes that answer.

**Test.** `test_a_drain_does_not_count_on_a_node_that_was_written_off` and `test_a_new_window_has_three_replicas_if_a_node_is_lost_after_a_drain` in `tests/recovery/test_last_copies.py`.
