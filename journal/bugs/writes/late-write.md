# A write that was given up undid a later correction

Found by an independent test of faults. A write that was stuck on a link landed 20 s later.

**Cause.** Its leader could not tell its age.

**Fix.** From format 17 a write has a deadline of 10 s, so a longer stall refuses it. A node that was frozen could take a new stamp, and so a new deadline, before it noticed a hang-up, so it asks a PostgreSQL client's socket once it has the stamp. A correction within that time can still be undone.

**Test.** `test_a_write_that_was_stuck_on_a_link_does_not_undo_a_later_correction` and `no_write_is_sent_whose_client_has_hung_up_unnoticed`.
