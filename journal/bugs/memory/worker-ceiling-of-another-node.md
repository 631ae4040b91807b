# A worker's own ceiling was that of a node of 4 GiB

**Found by** an independent test of the change that gave workers [a ceiling](worker-outran-its-watchdog.md).

**How it showed.** A node of 16 GiB refused, with `53200`, queries that 0.2.0 had answered. A worker of a small node that stood still grew to twice its limit.

**Cause.** The worker computed its limit from the budget, of which it has only the fallback.

**Fix.** Its node tells it the limit.

**Test.** `test_a_worker_of_a_large_node_may_hold_both_shares`.
