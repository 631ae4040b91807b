# A restarted replica forgot that it had the last write

**How it showed.** A replica that had been restarted could not answer a query once its two peers were gone, although it had every write.

**The cause.** The stamp that a query waits for was compared only with writes that this process had applied from the log.

**The fix.** It is [compared](../../../crates/node/src/replica/threshold.rs) with the store's last write too, which survives a restart and comes
with a checkpoint.

**The test.** `test_a_restarted_replica_knows_that_it_has_the_last_write`.

**The cost.** None.

**Review.** An independent review repeated the case with a `DELETE` as the last write, with one that found no rows, and with rows that were sent again. The lone replica gave the right answer each time.
