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

The note costs some 20 bytes of the catalog for each such partition. Copies of format 15 have none.

**Test.** `tests/test_filled_between_copies.py`.
