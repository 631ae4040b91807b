# A lone serializable insert took effect both before and after a deletion

**Found by** an independent test of transactions.

**How it showed.** `INSERT ... ON CONFLICT DO NOTHING` over two partitions passed over a key that another serializable transaction then deleted, without having seen the new row. Both committed, and no order gives what was left.

**Cause.** A lone write holds no snapshot, so its reads were checked from a stamp that was taken at its commit, after it had read.

**Fix.** They are checked from the snapshot in which the statement found its table. Holding that snapshot would also have guarded the blind rows of every lone insert.

**Test.** `test_a_lone_serializable_insert_that_passes_over_a_row_does_not_commit_after_its_deletion`.
