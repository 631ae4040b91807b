# Final buckets from a backup stayed final beside their own windows

**Found by** an independent test of the operator's tools.

**How it showed.** Windows expired, a backup was taken, and they came back and were corrected. The aggregate that was then restored alone kept its old sums there.

**Cause.** A backup has no trash, so the restore counts those windows as purged. Only equal rows then make their buckets live.

**Why it stays.** Nothing was built. The restore would have to tell the very windows from their copies out of an earlier backup, which may have fewer rows. A mistake there loses final buckets, while these only keep what the backup had.

**Test.** `test_an_aggregate_from_a_backup_follows_its_own_windows_that_have_come_back` is expected to fail.

**Ended in format 18** by [the frozen trash and views by id](../../frozen-trash.md): an aggregate that is restored alone follows no table, until `COMPUTE FROM` names one and a time. The test now asserts that.
