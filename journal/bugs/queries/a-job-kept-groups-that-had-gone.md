# A parted aggregate counted updated rows twice

**Found by** an independent test of [an earlier fix](a-job-emptied-its-buckets.md), before its release.

**How it showed.** A grouped column of a stored day was updated beside a late writer, and the table dropped. The restored aggregate had the old group and the new. So it had after a backup, and after a refresh that failed midway.

**Cause.** A job wrote over the stored rows, and looked for groups that had gone only at its end, in the buckets that it still had.

**Fix.** After each piece it reads the stored keys in that piece's place, and deletes those that it has not written. These places have no gaps, so a series or a bucket without raw rows goes too.

Deleting the whole bucket and storing it again was simpler. But two jobs can work on an outdated bucket at once, and a drop could come just after the slower one's deletion.

**Cost.** A job that replaces rows reads their keys once, and holds a hash of each key of one piece.

**Open.** A job is not one write. One that ends midway leaves some pieces new and others old, and one that is killed between a piece and its deletion leaves both. Queries compute such a bucket, so this shows only if the aggregate is parted or backed up before another job succeeds. A second independent test showed it with no fault, by refreshes that ran in a loop beside the drop: in 14 of 27 tries with three of them, 1 of 34 with one, and none of 10 without. Before both fixes that aggregate came back empty, 30 times of 30. An atomic job needs a second copy of its buckets, which is a new format.

**Test.** `tests/aggregates/test_deleted_groups.py`. `test_a_refresh_that_fails_midway_counts_a_series_that_has_moved_once` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): a job stores each bucket in one commit. The test of a refresh that fails midway passes.
