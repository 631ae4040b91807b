# A lone `DELETE` or `TRUNCATE` took half of a concurrent transaction

**Found by** an independent test of the core, with no fault.

**How it showed.** Of one `INSERT`'s rows for two days, only one was left after a concurrent `TRUNCATE`. A row that an `UPDATE` moved to another day meanwhile outlived it.

**Cause.** A blind deletion is logged only in the partitions where it has counted rows. It took effect there at its commit, and in all others at its count.

**Fix.** Only a commit with several shares can be torn so, and the catalog already notes each partition's last one for recoveries. A leader refuses the deletion if such commits have reached both its own partitions and others since its count.
The coordinator then adds those others and sends it again. They had no rows at the count, so nothing is counted again, and the set only grows, so steady writers cannot starve it.

Logging it in every partition that it could reach would wake all sealed ones, and still miss a new window. Guarding the other partitions would fail beside any plain write to them.

A condition that must list its tags' values, such as one with a function, [needed another fix](listed-deletion-missed-new-series.md).

**Test.** `test_a_lone_deletion_takes_all_rows_of_a_concurrent_insert_or_none`.
