# A large UPDATE was left half done

Found by an independent test of recorded histories. Readers saw a third of one partition changed, and a cancel left it so.

**Cause.** It was saved every 64 MiB, like a COPY.

**Fix.** Rows are held by partition. Past 64 MiB compressed, the query runs again for the other partitions. One partition of over 128 MiB gets `54000`.

**Test.** `test_a_large_change_of_one_partition_is_never_seen_in_part`.
