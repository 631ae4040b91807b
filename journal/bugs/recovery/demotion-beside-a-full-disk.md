# A demotion beside a full or hung disk stopped two sound nodes

**Found by** an independent test of the replicated core.

**How it showed.** One disk was full, and another node was away for longer than `grace`. After it returned, writes failed until the disk had room.

**Cause.** The demotion needed only an answer from the voter that stayed. The returning node committed it, and its promotion then needed the full disk.

**Fix.** A vote is taken away only once a majority of those who stay have saved the leader's log, and say that they have room.

**Test.** `test_a_node_keeps_its_votes_while_another_cannot_save` in `tests/cluster/test_overdue_nodes.py`.
