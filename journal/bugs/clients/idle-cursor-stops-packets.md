# An idle cursor kept an emptied node from being rebuilt

**Found by** an independent test of the replicated core.

**How it showed.** The node stayed `new to the group` until a client of another node closed its cursors.

**Cause.** The log cached a weak reference to each peer. A scan's stream kept the old peer alive, so packets went to the old incarnation.

**Fix.** A peer is flagged when it is replaced or forgotten, and the cache heeds that.

**Test.** `test_an_idle_cursor_does_not_keep_an_emptied_node_from_being_rebuilt` in `tests/disks/test_old_disks.py`.
