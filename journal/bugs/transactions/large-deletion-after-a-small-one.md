# A large deletion went row by row after a small one

Found by an independent test of the clients. After a `DELETE` of 60 rows in its transaction, one of 12 million by time took 44 s, where 0.2.0 took 0.2. One of 40 million failed.

**Cause.** A deletion of whole series could wait only as its table's first change.

**Fix.** Deletions commute, so it may follow those that list keys. Their rows are taken off its count. Up to a million rows it still lists keys, since a second deletion of series would have the first saved early.

**Test.** `test_a_deletion_of_many_series_after_a_small_one_lists_no_keys_and_waits`.
