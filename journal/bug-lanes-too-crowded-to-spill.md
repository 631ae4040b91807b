# Sorts and groupings failed for memory, although they can spill

**How it showed.** `DISTINCT ON` of a million groups, or a sort of a million rows, failed with `53200` on nodes with
many threads and under 256 MiB of query memory.

**Cause.** All lanes share the part of the pool that is for spilling. One that holds nothing cannot make room by
spilling, and fails when the others have filled that part.

**Fix.** Such an error runs the query again with one lane, on one node, once the first attempt has given back its
memory.

**Test.** `test_a_grouping_whose_lanes_crowd_one_another_out_spills_in_one` in `tests/test_optimiser.py`.

**Cost.** Such a query is slow. It still fails if it has already given rows, or if other queries fill the pool.

**Review.** An independent review ran some twenty sorts, groupings and joins of 1.2 million rows with 256 and 64 MiB.
None was wrong. With 256 MiB only a join failed. With 64 MiB, four sorts and groupings still failed with `53200`.
