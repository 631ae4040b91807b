# Filling the gaps of a series took gigabytes to merge

**Found by** an independent test of storage.

**How it showed.** Every other minute of a sensor's year was loaded, and then all of them. Two nodes of 1 GiB passed 1.5 GiB, and again at each start.

**Cause.** Each piece of a series was merged into all the rows before it, and noted a move for each of those. That took rows times pieces.

**Fix.** The pieces are joined, and sorted once.

**Test.** `merging_two_loads_that_interleave_takes_memory_in_proportion_at_most` in `crates/store/tests/replica/skew.rs`.
