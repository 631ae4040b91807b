# A portal read the snapshot of its first fetch

Found by an independent test of the clients. An asyncpg cursor lacked rows that were deleted after it was opened.

**Cause.** Its query began at `Execute`.

**Fix.** A named portal's begins at `Bind`, and the unnamed one's at the next `Sync` or `Flush`.

**Test.** `test_a_portal_reads_the_snapshot_of_its_binding`.
