# SERIALIZABLE did not count a row that DO NOTHING passed over as read

Found by an independent test of the fixes. One transaction made sure of a parent and added its child, while another deleted the parent for having none.

**Cause.** Such a row left no trace among the changes that wait.

**Fix.** Its key is kept, and looked up again at the commit if the table was written. Beyond 4 MiB of keys, any write to the table fails the commit.

**Test.** `test_serializable_counts_a_row_that_do_nothing_has_passed_over_as_read`.
