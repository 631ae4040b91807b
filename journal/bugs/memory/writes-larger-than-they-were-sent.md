# An acknowledged write destroyed its partition, or ended its nodes

**How it showed.** A `COPY` of 49 MB into one column of 254 was acknowledged, and no replica could ever decode it. An upload of 1 MB whose rows all named one
long text ended every replica's node, again at each start. Smaller ones took several times a node's memory.

**The cause.** Every limit counted the bytes that were sent, or the compressed log entry. A column that is left out has a cell in every row, and a dictionary or a view lets
any number of rows share a text. The first write came to 4.3 GB, and LZ4 keeps a length in 32 bits.

**The fix.** `Rows::bytes` is what rows take in a replica, and `Rows::encode`, which every part of a write passes, refuses over 80 MiB. A load is cut into parts of 16 MiB. At first those were
writes of their own, which was [a new bug](../transactions/large-statement-was-torn.md). Columns that are left out share one array, and views are compacted before they are logged. An upload counts what each array costs however short it is, and reserves its memory before it is inflated.
A leader's allowance counts the decoded size, and a node applies one large write at a time for each GiB of its budget.

A section of a store's file may now have any length, so that a series file of over 4 GiB can be read back. A piece of a segment that is that long is an error, where its length wrapped. The tests of both use zeros that are never touched, in `wire.rs` and `segment/output.rs`.

As a second defence, a panic in applying, flushing or merging fails only that replica, and `status` says so.
There is still [no way](../cluster/entry-that-cannot-be-applied.md) to get a partition past an entry that no replica can apply, except to restore its table.

**The tests.** `tests/writes/test_large_writes.py`, which kills its node at twice its budget, restarts it and reads the rows back, and the tests in `model/src/rows/size.rs`.

**The cost.** Log entries have one more field.

**Review.** An independent review sent binary and CSV `COPY`s of over 64 MiB into a wide table, with each key repeated across the cuts, and read them back after a restart. The last row won. A load that was refused half way
gave `40003` and the true count. `DELETE`s with 900,000 keys, or 76 MB of them, did no harm. It found that line protocol still held 256 MiB of rows whatever the budget, so that eight requests of 3 MB took a node of 512 MiB past 1 GiB.
The limit is now an eighth of the budget, from 80 to 256 MiB (`test_requests_of_line_protocol_for_a_wide_table_are_saved_or_refused_within_a_nodes_memory`). It also found [another bug](../writes/replaced-rows-of-wide-tables.md).
It showed that a statement was no longer all or nothing, which has since been mended.
