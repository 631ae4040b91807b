# A sleeping replica said for ever that its disk was full

**Found by** an independent test of the replicated core.

**How it showed.** `status --wait` did not end once there was room.

**Cause.** A member publishes its status when it is touched, and news of the disk touched none.

**Fix.** That news touches every member.

**Test.** `test_a_sleeping_replica_notices_that_its_disk_has_room_again` in `tests/cluster/test_overdue_nodes.py`.
