# A restore from copies showed a part of a swapped table, or of a final bucket

**Found by** the fault test, and again by an independent check of the promises.

**How it showed.** Three nodes' disks were copied, a table was filled and swapped in, and the fourth was copied. After the restore the table had three quarters of its rows. In the same way, a day that expired between the copies counted 10 rows of 100.

**Cause.** A restore takes the latest catalog and each partition's longest log. That catalog counted on rows which no copy had.

**Fix.** When a table takes its name, or buckets are stored, the catalog's leader notes each partition's last write in the same change. A restore compares those that came after its oldest copy. It takes a short bucket's raw windows back from the trash, so that the bucket is computed again. Any other short table refuses queries until it is made anew, or an operator gives up the rest.

A new leader knows only a bound for earlier writes. At first that had a whole table refused, as an independent test showed, since copying disks causes elections. So the node that sends the change asks the replicas for those writes. If too few answer, the bound stays, and a partition also passes if its log reaches its seal, or if most of its replicas were copied later.

Three other ways were dropped by argument:

- To suspect every table that was shown after the oldest copy needs no note. But on three nodes the last copy nearly always has it all.
- To have the whole cluster wait for an operator would stop most restores of a cluster that refreshes a view every minute.
- To undo the swap would have to undo its whole transaction and all later ones, and the old rows may have been purged.

The note costs some 20 bytes of the catalog for each such partition.

**Three gaps** were closed later.

- `recover --lost` compared nothing, so a survivor that had missed the filling served 1 row of 1,001. A partition that has lost its majority is now compared too, unless its table was only renamed. A short one takes a new epoch, since only a plan can take windows back.
- Copies of format 15 have no note, and their catalog cannot mark a table. The first copy that has the swap stands in for the note, and the restore waits for an operator unless the rows are shown to be there. That wait is often needless on three nodes. To finish the upgrade in the restore would have taken away the way back to 0.2.0.
- A short table stayed refused after `TRUNCATE`, as an independent test showed. A deletion that empties a short partition now ends that, for later snapshots.

**Still open** is `recover --lost` before `FINISH UPGRADE`. The survivor's catalog may be current while its replica is not, and format 15 keeps no lasting trace of a swap. So it holds the same as for any table that has lost its last writes.

**Test.** `tests/recovery/test_incomplete_copies.py`.
