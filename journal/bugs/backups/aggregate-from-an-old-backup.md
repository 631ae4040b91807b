# An aggregate from a backup of 0.2.0 missed corrections

**Found by** an independent test of aggregates.

**How it showed.** Restored alone onto its own table, it kept the values from before an `UPDATE`.

**Cause.** Such a backup does not say which table and windows the buckets came from.

**Fix.** Its name tells the cluster, and the aggregate its table's id. If no window has expired since, all are the same ones. Otherwise ids tell, since they rise: any table, or partition that has been open, since before the backup dates all lower ones. And windows go oldest first, so one of those vouches for all later ones.

**A second fix.** The backup counts the table's partitions, and each took an id after the table's. That dates as many ids, sealed or not. It falls short where other tables, or windows that had long expired, took many.

**What stays.** A sealed partition has no stamp, and a backup's files name no partition. So with no such witness the buckets are only compared: taking a later one with a stray row for the original would wipe out its buckets.

**Test.** `test_an_aggregate_from_a_backup_of_the_previous_release_follows_later_corrections`.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): an aggregate that is restored alone follows no table, until `COMPUTE FROM` names one and a time.
