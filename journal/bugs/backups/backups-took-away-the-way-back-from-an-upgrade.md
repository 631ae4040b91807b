# Backups and restores took away the way back from an upgrade

**How it showed.** After `FINISH UPGRADE`, a `--full` replaced a file of the earlier backup with one in the new format, and the old release could
no longer restore it. And a cluster that had not finished its upgrade restored a backup in the new format, after which no node could be put back.

**The causes.** A segment's key left out its header, so one name meant two contents. A restore asked what the process could read, and not what the cluster writes.

**The fix.** The key includes the header. A backup records the latest version that any sender wrote, and a restore refuses one that is above the cluster's.

**The test.** `test_backups_and_restores_keep_the_way_back_from_an_upgrade` in `tests/backups/test_backup_safety.py`.

**What it cost.** Eight bytes are read of each segment of a partition that has changed.

**Review.** An independent review read the change, for a backup that spans `FINISH UPGRADE` and for parts that are carried over from an earlier one. The record's version covers both. It found nothing.
