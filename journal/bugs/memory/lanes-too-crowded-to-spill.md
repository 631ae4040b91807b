# Sorts and groupings failed for memory, although they can spill

**How it showed.** `DISTINCT ON` of a million groups, or a sort of a million rows, failed with `53200` on nodes with
many threads and under 256 MiB of query memory.

**Cause.** All lanes share the part of the pool that is for spilling. One that holds nothing cannot make room by
spilling, and fails when the others have filled that part.

**Fix.** Such an error runs the query again with one lane, on one node, once the first attempt has given back its
memory.

**Test.** `test_a_grouping_whose_lanes_crowd_one_another_out_spills_in_one` in `tests/queries/test_optimiser.py`.

**Cost.** Such a query is slow. It still fails if it has already given rows, or if other queries fill the pool.

**Review.** An independent review ran some twenty sorts, groupings and joins of 1.2 million rows with 256 and 64 MiB.
None was wrong. With 256 MiB only a join failed. With 64 MiB, four sorts and groupings still failed with `53200`.

**A second fix.** Even one lane failed there, since what a sort sets aside for merging had filled the part for spilling.
An operator that holds nothing now gets its first batch from the rest of the pool
(`a_sort_that_has_nothing_to_spill_gets_a_batch`). That review's own queries were not kept. Of nine like
them, two sorts failed for this reason, one [hung](spilling-lanes-hung.md), and one had a large `LIMIT`.

**A third fix.** A sort with a `LIMIT` keeps that many rows, and cannot spill. Nor can the replies to a union's scans, which were all read at once. A query with either that runs out of memory is now run again too
(`plan/low_memory.rs`). It sorts all its rows, and reads the branches in turn. That alone was not enough in 64 MiB, where the replies to one scan fill the part of the pool that is for spilling. So in that
second run each operator may have an eighth of the pool beyond that part. It first waits up to 5 s for the node's pool to empty, since the node holds the first run's replies. A cached plan cannot be run so, and gives way to a full one. Rows that were sent are left out, as after a lost node. `test_a_sort_with_a_large_limit_spills` and
`test_a_union_of_many_large_scans_fits_a_small_query_memory` show it. Queries that fit are planned as before, and one that fits neither way fails later than it did.

**Review.** An independent review ran unions of five scans in 64 MiB under a slow cursor, a sort, limits with ties and offsets, a window and joins, and checked the rows of most. No row was repeated, dropped or out of order, and nothing hung. Two joins, which cannot spill, failed with `53200`.
The test's union is smaller than the one that first showed the bug, and still fails without the fix. That one, a `UNION` of forty scans of 600,000 rows, is now answered, but took 13 minutes on a busy machine. As a `UNION ALL` it took 7 s.
