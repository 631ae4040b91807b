# A retired disk was deleted when its group could not compare it

**Found by** reading every path that deletes a replica, and then shown on real processes.

**How it showed.** A group lost writes that a stopped node held, and then replaced four more members. The holder returned with a damaged log, and deleted the last copy without a warning.

**Cause.** A group keeps hashes for only four former members, so its verdict was `Unknown`. A retired disk, a learner and a damaged replica were kept only for `Forked`.

**Fix.** Only `Has` lets files go. That alone would keep every old copy of a disk, since a group drops the hashes that a member has passed. So the question now names the member, and a group that has seen it get further says `Has`.

The simulation of nodes now also asserts that a replica is no last copy when a checkpoint replaces it, or a new epoch drops it. It empties retired disks itself, so those are tested only on real processes.

Two smaller gaps were closed on the way. A table that a recovery found uncommitted was kept, but nothing could read its unflushed rows, so those are now kept as tails. And a disk that had just joined ignored its own mark, so that only its peers could give away a copy from before.

**Tests.** In `tests/recovery/test_last_copies.py`, `test_a_disk_with_lost_writes_is_kept_although_its_group_has_forgotten_it` and the two that follow it.
