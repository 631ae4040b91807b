# One row of a final bucket tore a statement

**Found** by an independent test of continuous aggregates. An `UPDATE` changed 72 of 96 rows and gave `40003`. Line protocol got 503 for one late line, however often it was sent.

**Cause.** Only the partitions' leaders knew of final buckets, and each refused its own write.

**Fix.** A load checks each row against them where it checks the retention. The leaders still do, for a bucket that becomes final meanwhile.

**Test.** `test_a_row_of_a_final_bucket_refuses_its_whole_statement_but_only_its_own_line` in `tests/aggregates/test_final_buckets.py`.
