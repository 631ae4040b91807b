# Last copies of lost writes were deleted without a comparison

**Found by** reading, and then shown by an independent test of repairs.

**How it showed.** A group had lost 20,000 rows. Their holder returned with a damaged log, and deleted its sound segments without a warning.

**Cause.** Only a voter that had been replaced asked its successors. A retired disk, a learner, a spare and a damaged replica did not.

**Fix.** All of them call `compare_with_successors`, with their log or else their last flushed entry, and keep what differs. A forced recovery has no running successors, so its plan compares the logs. The node simulation asserts at each removal that another machine has as much. Rows that are only in a damaged log were [another bug](../recovery/damaged-log-with-last-copy.md).

**Test.** `test_a_retired_disk_with_the_last_copy_of_lost_writes_is_kept` in `tests/recovery/test_last_copies.py`.
