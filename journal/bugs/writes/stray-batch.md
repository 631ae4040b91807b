# An INSERT went into the wrong table

Found by an independent test of the clients. After a time-out, refused rows were saved, and the next INSERT joined them.

**Cause.** The time-out was polled before the saving had taken the batch.

**Fix.** `save_batch` takes it at once, and a batch refuses another target. The test then found a second way: the end of a message had a time-out of its own, which could fail a statement that was done. It now has one only if something waits to be committed.

**Test.** `test_an_insert_that_times_out_leaves_no_rows_for_the_next`, which crowds a node onto one core to meet the race.
