# One slow machine had every node refuse panels

**Found by** an independent test of the whole fleet on 18 machines, and then shown on one host.

**How it showed.** With one node short of cores, 2 to 9% of the panels got `53000` from all nodes, while most cores idled. A stalled disk on a noisy host had the same effect.

**Cause.** A scan's home depended only on the layouts' prices, so the work stayed. Wide panels piled up behind that node, and each asker took a timer that was 3 ms late for proof that processors were short.

**Fix.** [Tolls](../../tolls.md). The shedder goes by the nodes' backlogs.

**Cost.** Scans that move cost more on their new replicas. Each node wakes four times a second, and asks a node that has a toll for its load about once a second. In a cluster that is being upgraded, older nodes see newer ones as idle.

**Test.** `tests/queries/test_tolls.py`, the model in `router/src/toll/tests.rs`, and `trefoil bench --scenario starved`.
