# Rolled-back series piled up

An independent test of the [accounts of memory](../../accounts-of-memory.md) found it. Those had brought it, and no release had it.

**How it showed.** A client inserted 1,000 new keys, read one and rolled back. After 600 rounds no table of a 512 MiB node could get a new series, even after a restart.

**The cause.** Each branch could add a sixteenth to its replica's dictionary, so they compounded. A replica with more rows than series never looks for series to forget.

**The fix.** The sixteenth is for all of a dictionary's branches together, and beyond it they take charged copies. A part that is published gives its share back. Giving it back for the whole transaction would have missed `ROLLBACK TO`, and never giving it back would have had a growing table's transactions all copy.

The count is not saved, which would need a new format. So each restart allows another sixteenth.

**The test.** `rollbacks_together_leave_few_series_behind_and_commits_use_up_none_of_that_room`.
