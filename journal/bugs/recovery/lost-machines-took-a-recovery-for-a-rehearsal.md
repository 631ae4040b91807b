# Lost machines took a real recovery for a rehearsal

**How it showed.** Two of three machines were lost. One was restored from a copy on a spare machine, the other was named in `recover --lost`, and the third node carried on with its own disk.
When the old machines came back, they met that node, and stayed apart from it. Together they are a majority, so they answered with 16 of 32 rows, and took writes. An independent review found it.

**Cause.** The [fix for a rehearsal at a member's address](rehearsal-on-a-removed-machine.md) took any recovery for a rehearsal in which a running node had a place at another address.

**Fix.** A rehearsal has only copies. So an epoch now says whether its recovery had a disk that no operator had restored, and nodes of the earlier one then give way as they used to.

**Tests.** `test_lost_machines_that_return_give_way_to_a_real_recovery_that_had_a_copy_of_one_of_them`.

**Cost.** An epoch has one more byte for each recovery, which says what it was made from.

**Review.** An independent review read the fix, and found nothing wrong. A disk stays marked as restored when it is surveyed again, so a rehearsal that is interrupted does not end its epoch.

## A restore in which every disk is a copy

**How it showed.** That fix left one case. After all nodes were restored, some on other machines, a returning majority of old machines answered with its old rows and took writes.
The steps are those of a rehearsal at a member's address, so no rule can serve in one and give way in the other.

**Cause.** A node had only those two answers, and had to guess.

**Fix.** There is a third. A node that has not been serving, and meets such a restore, *disputes* it: it keeps its disk, saves the dispute, and asks for no stamps, so it serves nobody. It tells the other nodes
of its side, which may have no way to reach the restore. Silence does not end the wait, since a restored node may only be restarting. The member's return to its address does, and so does a forced
recovery on this side. An operator who rehearses can say so beforehand, with `--rehearsal`, and then nobody waits. The decision is one table, in `apart.rs`, which a sole voter now uses too.

**Tests.** `tests/test_rehearsals.py`, and `a_node_neither_gives_way_nor_serves_where_a_restore_may_be_real_or_a_rehearsal`. `test_a_rehearsal_at_a_members_address_leaves_a_stopped_cluster_alone` now gives the flag.

**Cost.** A rehearsal without the flag, at the address of a member, makes a cluster wait that has no majority at the time. Old machines that reach no restored node, or only one on a removed machine, still cannot know.

**Review.** An independent review tried undeclared rehearsals and ordinary restores on real processes. It found that nodes [waited too often, and in one case not at all](nodes-waited-for-an-operator-without-need.md), and that
[an emptied node joined a rehearsal](emptied-node-joined-a-rehearsal.md). It read how disputes are passed on, and what a sole voter does, and found nothing wrong.

**Still open.** The wait at a member's address stays, even once the copies are silent. Were silence to end it, old machines would serve their old rows whenever a restored cluster was stopped for a while.
That cost, a rehearsal at most voters' addresses, and old machines that cannot know have expected failures in `tests/recovery/test_unattended_recovery.py`.
