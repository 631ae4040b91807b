# A node waited for holders that were drained and stopped

**Found by** an independent test of repairs and recoveries.

**How it showed.** After a clean stop it voted in none of its partitions.

**Cause.** Only removing a holder excused it from answering for a receipt.

**Fix.** A drained holder that has been silent for 5 s counts as one that refuses. The node is then checked as after a reboot.

**Test.** `test_a_receipt_does_not_wait_for_holders_that_were_drained_and_stopped` in `tests/cluster/test_drained_nodes.py`.
