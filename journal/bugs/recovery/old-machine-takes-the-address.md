# An old machine that booted again had the running node written off

**Found by** an independent test of the replicated core.

**How it showed.** Nodes were moved by copying their disks. When the old machines booted, the running nodes retired their disks, and partitions lost their majorities.

**Cause.** The catalog knows a node by its disk's id, which both copies have. The old machine moved the node to its own address, was found out, and applied there as the node's successor.

**Fix.** The catalog's leader changes an address only while the member does not answer at the old one. That alone left the old machine waiting, to take over at the real node's next restart. So a node that is listed elsewhere also has the voters check its disk.

**Test.** `test_a_copy_of_a_disk_does_not_take_the_address_of_its_running_node` in `tests/recovery/test_last_copies.py`.
