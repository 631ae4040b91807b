# SERIALIZABLE read two snapshots

Found by independent tests of tables and of recorded histories. Two `UPDATE ... FROM rate` stored two rates.

**Cause.** An `UPDATE` or `DELETE` never counted as a read.

**Fix.** One with a join or a subquery takes the transaction's snapshot, and reads at it.

**Test.** `test_a_change_that_reads_another_table_takes_the_transactions_snapshot`.
