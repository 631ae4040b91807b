# A deletion in the trash emptied final buckets

**Found by** an independent test of the operator's tools.

**How it showed.** `DELETE ... WHERE time <= x` counted no row. A longer retention then removed the final buckets of a window that it had covered in part. 0.2.0 kept them, and brought the deleted rows back.

**Cause.** [A deletion reaches the trash](bug-deletions-in-the-trash.md), and buckets are computed again when their own window returns.

**Why it stays.** Nothing was built. Such a window could stay whole and wait for `RESTORE WINDOWS`, like one that has missed a copy.

**Test.** `test_a_deletion_by_time_that_counts_no_row_costs_no_final_bucket` is expected to fail.
