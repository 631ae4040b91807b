# A write that was given up undid a later correction

Found by an independent test of faults. A write that was stuck on a link landed 20 s later.

**Cause.** Its leader could not tell its age.

**Fix.** From format 17 a write has a deadline of 10 s, so a longer stall refuses it. A correction within that time can still be undone.

**Test.** `test_a_write_that_was_stuck_on_a_link_does_not_undo_a_later_correction`.
