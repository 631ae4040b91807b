# A recovery passed over a survivor that had yet to open its replica

**Found by** an independent test of repairs and recoveries.

**How it showed.** `recover --lost` carried on from a lagging replica, with 100 rows of 200. The better survivor then deleted its disk.

**Cause.** The survey listed only running replicas, and a node that answered without the partition counted as having nothing.

**Fix.** The survey waits up to 20 s for replicas to start. If one is still missing, the recovery is refused.

**Test.** `test_a_recovery_does_not_pass_over_a_survivor_that_cannot_open_its_replica` in `tests/recovery/test_last_copies.py`.
