# An aggregate that was restored alone lacked its unstored buckets

**Found by** a reading of the manual's caveats, with [the same bug in a drop](../statistics/drop-lost-unstored-buckets.md).

**How it showed.** `restore --table daily` gave an aggregate without the present bucket, and without any that a late row had just reached.

**Cause.** Without its table an aggregate has only what it has stored, and a backup stored nothing.

**Fix.** A backup first stores all buckets, ended or not, for up to 20 s.

**What the fix broke.** An independent test found that each backup took those 20 s while the query failed on 20 scattered buckets, since it halved the whole time down to each of them again.
After a failure it now goes on with just the unstored parts, so a bucket that was found once costs one job. `test_a_backup_does_not_search_again_for_the_buckets_on_which_a_query_fails` counts the failed queries.
Hundreds of such buckets still take the 20 s.

**What stays.** A bucket that gets a row between that and the backup's snapshot lacks it. The present bucket of a live fleet may not be stored at all, since each write takes it from its job.

| option | why not |
| --- | --- |
| Hold the writers until the snapshot, as a drop does | Every backup would stop the ingest while a day's bucket is computed. |
| Restore the raw windows of those buckets too, store them, and drop the table | An aggregate stores nothing while it is unseen, so the raw table would be visible meanwhile, and stay after a crash. A restore of a few megabytes would need room for a day of readings. To restore the table too does the same openly. |
| Save the buckets at the snapshot, in files of their own | It would work. It needs a new kind of part in a backup, and a restore that writes rows, and was not built. |

**Tests.** `test_an_aggregate_that_is_restored_alone_from_a_backup_has_the_present_bucket`. `test_so_does_one_whose_table_is_written_throughout_the_backup` is expected to fail.
