# A row that would change a stored value was found only at the commit

Found by an independent test of the clients. A row with a rounded time, or from a user without `UPDATE`, was accepted, and its commit was then saved in part.

**Cause.** Only the partition compared it with the stored rows, once it was saved.

**Fix.** Its statement asks the leaders, as it does for a new key.

**Test.** `test_a_row_that_waits_is_refused_at_once_if_it_would_change_a_stored_reading`.
