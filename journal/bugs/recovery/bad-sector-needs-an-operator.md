# A log with a bad sector needed an operator

**How it showed.** A node that could never read some part of its log exited at every start. If only a partition's entries lay there, it ran on with that replica `failed` for good.

**The cause.** [An error is not evidence](../disks/failed-read-cuts-off-the-log.md), so the node left its files alone, and nothing else ever decided.

**The fix.** The node still concludes nothing from the error. It [keeps reading the file](../../../crates/node/src/bad_sector.rs), and after 15 s asks its peers whether the cluster can do without its disk: each of its
groups must have a sound majority and two sound copies elsewhere. Only then is the disk retired like a damaged one, and its files are kept until they have been rebuilt. If the error passes first, the node goes on.

An error on shared storage may strike all nodes while each still votes. So a running node says that it cannot read its log from the first failure on, and such a node does not count as sound for another.

**The tests.** In `tests/disks/test_failing_log.py`: `test_a_node_whose_log_can_never_be_read_is_rebuilt_without_an_operator`, `test_a_running_node_that_cannot_read_its_entries_is_rebuilt_without_an_operator`,
`test_logs_that_cannot_be_read_are_kept_while_the_cluster_needs_them` and `test_running_nodes_that_all_fail_to_read_their_logs_do_not_vouch_for_one_another`. The verdict has a table in `catalog/src/redundancy/tests.rs`.

**The cost.** An error on one node that would have passed after more than 15 s now costs a rebuild. A start that fails for an error of I/O reads the whole log once more, to look for the sector.

**An attempt that failed.** At first a yes was acted on at once. Two nodes had the error, so the question waited for a majority, and was answered just because the error had passed. The file is now read once more after a yes.

**A disk that cannot name itself.** A node that could read neither `identity` nor `disk` still exited, since nothing would show that the disk is any member's. But that need not be shown. Starting afresh does two things.
It displaces the member at the node's address, so the node asks about that one. And it sets the files aside, where they are [kept](unread-disk-was-deleted.md) until they can be read and say whose they are. The cluster, the peers and
the epoch's number come from the list of peers, which is not on the disk. Without that list, a disk that has a plan of a recovery and cannot read it only waits. A disk that cannot read even its new note of retirement
never applies to the cluster, so it displaces nobody: the node waits, and goes on if the error passes. The tests are `test_a_node_that_can_read_none_of_its_files_is_rebuilt_without_an_operator`, the one after it, and the cases `*` of
`test_logs_that_cannot_be_read_are_kept_while_the_cluster_needs_them` and `test_nodes_that_missed_a_recovery_do_not_vouch_for_its_survivor`.

**Review.** An independent review tried bad sectors in other small files, in all of the log and in the replicas, and in the logs of three nodes of five at once. Those held. It read the rule for moves, small clusters and nodes that fail in turn.
It found that [nodes of an earlier epoch could vouch](old-epoch-vouches-for-a-disk.md) for a disk. It also mended a bad sector in `identity` alone: the node now asks by the id in `disk`.

**Review.** Another independent review tried a bad sector in `identity` on two nodes of three at once, for 30 s. Neither gave up its disk, and all rows were served once the error had passed.

**Review.** A third independent review failed every read of all three nodes at once, of two nodes of five, and of each of three in turn. Only the first of the last three gave up its disk, and all rows were served afterwards.
It read what a stale list of peers or a reused address could do: a wrong yes costs a rebuild, and the old files are kept. It found that [two rarer files](../disks/damaged-file-outlives-its-disk.md) still ended each start.
