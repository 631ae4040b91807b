# A drop beside a late writer emptied a stored bucket

**Found by** an independent test of clients' records.

**How it showed.** One client sent late rows for a stored day while its table was dropped. The restored aggregate lacked the whole day, which was final.

**Cause.** A job began by deleting its buckets' rows, and quit if a late row took them all from it. The catalog then called them outdated, which says that they have their last rows. A job that failed lost them too.

**Fix.** A job writes over the stored rows, and [deletes just the groups that have gone](a-job-kept-groups-that-had-gone.md). If it then counts other rows than it wrote, it deletes them all and stores again. It goes on although writes have outdated all its buckets. A bucket whose job has not finished counts as outdated.

Holding the table's writes during a drop would have mended only the late rows, and not a job that fails.

**Cost.** A job's other buckets are computed twice if a late row takes one from it.

**Open.** Before `FINISH UPGRADE` a late row still costs the bucket, as a later independent test showed. Format 15 has no outdated buckets, and a change of that would fork a mixed cluster. `test_a_late_row_costs_no_stored_bucket_before_the_upgrade_is_finished` is expected to fail.

**Test.** `test_a_drop_beside_a_late_writer_costs_no_stored_bucket` and `test_a_job_that_does_not_finish_costs_no_stored_bucket`.
