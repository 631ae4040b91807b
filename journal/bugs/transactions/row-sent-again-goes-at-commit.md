# A row that was sent again went at another's commit

Found by an independent test of transactions. A transaction deleted a row and idled, another client wrote the row again with the same values, and the commit removed it.

**Cause.** A replica drops a row that changes nothing, and the commit compared only values.

**Fix.** Each replica remembers the series and times that writes have lately repeated. The commit holds its tables again, asks the leaders of partitions, and fails with `40001`. The record is in memory. When it overflows, or a replica restarts, it says "perhaps", which costs a needless `40001` and no row. To store repeats as new rows would make every resend as dear as a correction. To refuse after any write to the partition would fail each `psql` deletion beside ingest. It needs format 17.

**Test.** `test_a_row_that_is_sent_again_outlives_an_idle_transactions_deletion`, and the two after it.
