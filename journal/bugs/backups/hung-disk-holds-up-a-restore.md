# One hung disk holds up a restore

An independent review found it.

**How it showed.** While the fsyncs of segments hung on one node of three, `trefoil restore` had not ended after 100 s. It ended once they did. A node that is frozen as a whole held up nothing.

**The cause.** [A restore](../../../crates/node/src/backup/restore.rs) waited for every replica's download before it counted a majority, and a download may take a week. It also waited without end for every replica that was installing the files.

**The fix.** A download says nothing until it ends, so [a node is judged by the others](../../../crates/node/src/backup/stalls.rs). Once a majority has the files, the restore gives up on a node that has ended no download for 10 s, and for three times
as long as any has taken. That download goes on, and the node gets no other until it ends, unless a majority needs the node. So a large restore pays the wait once, and the hung node does not gather threads and buffers. The wait for a last replica to
install its files has the same kind of limit. A replica that comes to the log's entry without the files copies a peer, as one on a node that was away always did. No call has changed.

**The tests.** `test_one_node_whose_disk_hangs_holds_up_no_restore` and `a_node_is_stalled_only_while_it_ends_nothing_for_far_longer_than_others_take`.

**The cost.** A sound node that is so much slower than the others is given up on too, and may then fetch a partition twice. The restore ends while its replicas are still copying, and `status` says so.

**Review.** An independent review restored 24 partitions on three nodes and on five, while one node's segments, downloads or whole replicas hung, and cut the power of all just after. Every row was there in every layout, and each restore took under 15 s.
With two nodes of three hung, the restore waited. The review found that [a stalled node was not asked when it was needed](restore-failed-without-asking-a-stalled-node.md). It also gave the first test 200 sites, since its eight were not sure to fill more partitions
than are restored at once, and saw the unit test fail with each of two of its rules switched off. After a power cut, some replicas kept the fetched files in `from-backup`, which costs only room.

**Still open.** Two smaller bugs were then reproduced. No fix was tried for either, and both are in the [known issues](../../../docs/known-issues.md).

- A replica removes `from-backup` once it has installed the files, but does not sync its folder then, and a start does not look for one that is left. So a power cut brings it back for good. `test_a_power_cut_just_after_a_restore_leaves_no_fetched_files_behind` shows it.
- An attempt that has no majority waits for all its downloads before it tries any again. With one node's disk hung and a single `EIO` on another, a restore had not ended after 35 s, and it ended once the hang did.
  `test_a_restore_tries_a_failed_download_again_while_another_nodes_disk_hangs` shows it. When the third node's downloads fail instead of hanging, the second is asked again at once.
