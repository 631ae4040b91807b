# A write can land after its client has hung up

**Found by** an independent test of faults. It is what [the deadline](late-write.md) and [the wait for it](write-lands-after-40003.md) have left open.

**How it shows.** A write is stuck on a link. Its client hangs up, and corrects the row through another node. The write then arrives before its deadline, and undoes the correction.

**Cause.** Its leader stamps it on arrival, and has not heard of the hang-up.

**Why it stays.** A client that has gone cannot be made to wait, and the news of it may be stuck on the same link. Take two runs in which the write is equally late. In one its client still waits, and another client has written the row meanwhile. In the other its client has hung up, and made that second write itself. The partition's leader gets the same two messages at the same times in both. It must save the late write in the first, or refuse every write that overlaps with another. So it saves it in the second too. Asking the coordinator first only moves the gap to the answer's way back. A bound on the lateness is all that is left, and the deadline is that. PostgreSQL's commit can land after a hang-up too, without any bound.

**Test.** `test_a_write_whose_client_has_hung_up_undoes_no_correction` is expected to fail. A relay holds the write until the correction is saved.
