# Two more tests failed by chance

**How it showed.** In one run of all tests, a new cluster of one node exited at its start with "node 1 is already at" another test's address. And a benchmark with varied panels had asked for no drop-down.

**The causes.** A test with two clusters gave up the second one's ports while the first was still running, and still calling a node there. Another test took those ports, and its empty cluster
[gave way](../recovery/emptied-founder-founded-a-rival.md) to the caller. The benchmark ran for one refresh, in which each of six dashboards has drop-downs or not by the phase that a random seed gives it.

**The fix.** A test keeps all its ports until all its clusters have stopped. The benchmark runs for two refreshes, so each of the six has them once. No assertion has changed.

**The cost.** Ten seconds in one test.

**Review.** An independent review read both changes, and found the tests as strict as before. The ports are now released after the last cluster has closed, also when a test or a close fails, and nothing else differs.
A refresh takes 10 s and a browsing dashboard has its drop-downs in every other one, so 20 s have them whatever the phase. Twice as many answers are checked, and no limit was raised.

**Still open.** The first also shows a bug in giving way: if the caller's cluster has that node running elsewhere, it refuses the newcomer, which has already retired its empty disk, and exits.
It takes a caller that still has an old address of that node. It has no test yet.
