# A late row failed the refresh of a continuous aggregate

**Found by** an independent check of clients' requests against the promises.

**How it showed.** With no fault, `refresh_continuous_aggregate` got `40001` beside late rows and other refreshes.

**Cause.** A job that failed looked again at who had its buckets, and passed the error on unless another job had them. A late row could open the other job's bucket just before that look.

**Fix.** A job that has seen itself taken over ends. One whose write met a conflict, and which still has buckets, runs again, up to eight times in all.

**Test.** `test_a_late_row_fails_no_refresh`.
