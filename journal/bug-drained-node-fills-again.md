# A drained node whose disk failed took its share again

**Found by** an independent test of repairs and recoveries.

**How it showed.** It restarted with a damaged log, and had six replicas eight seconds later.

**Cause.** The catalog keeps a drain only for a known disk, and a retired one comes back with a new id.

**Fix.** A node that retires a drained disk drains itself again as it starts, unless the disk had gone back in time: an independent test showed that such a one brought back a drain that had been called off. One that an operator gives an empty disk is filled, as before.

**Test.** `test_a_drained_node_whose_disk_fails_stays_drained` in `tests/test_drained_nodes.py`.
