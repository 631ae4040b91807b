# Lost machines took a real recovery for a rehearsal

**How it showed.** Two of three machines were lost. One was restored from a copy on a spare machine, the other was named in `recover --lost`, and the third node carried on with its own disk.
When the old machines came back, they met that node, and stayed apart from it. Together they are a majority, so they answered with 16 of 32 rows, and took writes. An independent review found it.

**Cause.** The [fix for a rehearsal at a member's address](bug-rehearsal-on-a-removed-machine.md) took any recovery for a rehearsal in which a running node had a place at another address.

**Fix.** A rehearsal has only copies. So the catalog now lists the epochs whose recovery had a disk that no operator had restored, and nodes of those give way as they used to.

**Tests.** `test_lost_machines_that_return_give_way_to_a_real_recovery_that_had_a_copy_of_one_of_them`.

**Cost.** The catalog grows by eight bytes with each such recovery. A restore in which every disk is a copy, and some are on other machines, is still just what a rehearsal looks like. The guide says
to empty the old machines' disks.

**Still open.** That last case is new: before the fix for rehearsals, such old machines gave way, and so did a real cluster to its rehearsal. No rule can have both, since
`test_old_machines_that_return_after_a_restore_of_all_nodes_elsewhere_do_not_serve_their_old_rows`, which is expected to fail, takes the same steps as
`test_a_rehearsal_at_a_members_address_leaves_a_stopped_cluster_alone`. Only the operator knows which it is. The originals win, since they have all that the copies had.

**Review.** An independent review read the fix, and found nothing wrong. A disk stays marked as restored when it is surveyed again, so a rehearsal that is interrupted does not end its epoch.
