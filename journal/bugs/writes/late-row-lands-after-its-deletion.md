# A late row can land after the deletion that was to correct it

**Found by** an independent test of writes.

**How it shows.** An `INSERT` of a new row is stuck on a link, and its client hangs up. A `DELETE` or an `UPDATE` of that row finds none. The row then appears.

**Cause.** A statement logs nothing in a partition where it has found no row, so the leader knows of nothing that has [overtaken](../../overtaken-writes.md) the write.

**Why it stays.** No fix has been tried yet. Each such statement would have to tell the leader of every partition that it covers, and the catalog's leader for late commits, at the cost of a round trip.

**Test.** `test_a_row_whose_client_has_hung_up_does_not_land_after_its_deletion` is expected to fail.
