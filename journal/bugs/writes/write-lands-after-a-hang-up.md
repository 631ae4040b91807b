# A write landed after its client had hung up

**Found by** an independent test of faults. It is what [the deadline](late-write.md) and [the wait for it](write-lands-after-40003.md) had left open.

**How it showed.** A write was stuck on a link. Its client hung up, and corrected the row through another node. The write then arrived before its deadline, and undid the correction. So did a deletion and a commit.

**Cause.** Its leader stamped it on arrival, and had not heard of the hang-up.

**Fix.** A write that another may have overtaken is saved only if its client still waits. [The design](../../overtaken-writes.md) has the options, the cost and what is left.

**Tests.** `test_a_write_whose_client_has_hung_up_undoes_no_correction`, for all three kinds, and `test_writes_that_overtake_one_another_are_all_saved_while_their_clients_wait`.
