# REPEATABLE READ that wrote a row twice undid an update in between

Found by an independent check of a record of requests: 2 of 400 increments were lost.

**Cause.** The second write was checked from a snapshot that was taken after the first, so a change in between counted as the transaction's own.

**Fix.** A leader's reply has the write's stamp, and each key is checked from that. Before format 17, and for a write that had to be sent again, the stamp can still be a later one.

**Test.** `test_repeatable_read_that_writes_a_row_again_undoes_no_update_in_between`.
