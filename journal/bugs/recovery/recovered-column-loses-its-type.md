# A recovered column of times came back as integers

**Found by** an independent test of operations.

**How it showed.** All nodes were killed just after `ADD COLUMN` and a write, and one without a vote in the catalog was recovered. A time read as `1772600760000000`.

**Cause.** Such a node saves its catalog after a pause, and its replicas know only how a column is stored.

**Fix.** New columns end that pause, and their statement waits up to a second for every node to have saved them. A node that misses that, and still logs the write, can recall only the stored type. So a recalled column of integers or texts is named `recovered_N_name`, and a query for the old name fails.

**Test.** `test_every_node_has_saved_a_new_column_before_rows_can_have_it` in `tests/recovery/test_recovery_losses.py`. Also `test_a_column_that_only_a_replica_remembers_keeps_its_place`.
