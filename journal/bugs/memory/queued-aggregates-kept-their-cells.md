# A burst of aggregates ended the nodes

An independent test of overload found it.

**How it showed.** 900 connections each asked once for a total of means over 1.5 million groups. Three nodes of 512 MiB passed 1,024.

**The cause.** A request planned two partitions to find its price, which allocated their cells. It then queued with them, and reserved memory only once it ran.

**The fix.** A plan with many cells keeps them only if its request has [room](../../accounts-of-memory.md). Otherwise it keeps the price, waits in turn, and plans again. So at most one uncharged plan for each scan thread exists at a time. The same burst peaked at 318 MiB.

**The test.** `test_a_burst_of_aggregates_with_many_groups_waits_for_room_for_its_cells`.
