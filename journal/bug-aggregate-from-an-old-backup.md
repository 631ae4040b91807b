# An aggregate from a backup of 0.2.0 missed corrections

**Found by** an independent test of aggregates.

**How it showed.** Restored alone onto its own table, it kept the values from before an `UPDATE`.

**Cause.** Such a backup does not say which table and windows the buckets came from.

**Fix.** Its name tells the cluster, and the aggregate its table's id. If no window has expired since, all are the same ones. Otherwise that stays open: no window records when it was opened, and taking a later one with a stray row for the original would wipe out its buckets.

**Test.** `test_an_aggregate_from_a_backup_of_the_previous_release_follows_later_corrections`.
