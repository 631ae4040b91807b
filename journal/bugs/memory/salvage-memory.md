# Salvaging a small file took a node past its memory

**Found by** an independent test of storage.

**How it showed.** A segment of 1.8 MB, whose rows fill one of 200 columns, took 1.3 GiB to put together from peers.

**Cause.** Plots were sized as if their rows stayed coded. Salvage decodes them, and ignored the plot's limit.

**Fix.** It reads a block at a time, and gives a plot up at the same limit as a merge. It now reads a source twice: once to see that it is sound.

**Test.** `salvage_decodes_few_rows_of_a_wide_table_at_once` in `crates/store/tests/replica/skew.rs`.
