# A drained node whose disk failed took its share again

**Found by** an independent test of repairs and recoveries.

**How it showed.** It restarted with a damaged log, and had six replicas eight seconds later.

**Cause.** The catalog keeps a drain only for a known disk, and a retired one comes back with a new id.

**Fix.** Since format 17 the catalog keeps a drain for the node's next disk, unless the node was removed. A removed machine that has missed a recovery is drained as it is admitted.

Before the upgrade, or if it was removed, the node drains itself again, by its old disk's catalog. At first that was all. An old copy then brought back a drain that had been called off, and leaving out old copies left out damaged logs too, which look the same.

**Test.** `test_a_drained_node_whose_disk_fails_stays_drained` in `tests/cluster/test_drained_nodes.py`.
