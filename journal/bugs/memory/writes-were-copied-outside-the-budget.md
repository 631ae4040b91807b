# Writes and connections took a small node past its budget

**How it showed.** Rows of 62 MiB took a node of 512 MiB to about 700 MiB, and a dozen backfills of a wide table at once to 620 MiB. 4,900 connections, each with part of a message, took it to 536 MiB.

**The cause.** A write was copied about ten times between the socket and its segment, and the share `loads` counted one copy. A cancelled write gave that back while it still had its rows. Nothing tied connections to the budget.

**What was done.** A load is held [in encoded parts](../transactions/large-statement-was-torn.md), so the same backfills take 180 to 340 MiB. A leader and a replica read an entry's rows in place, and values are compressed without another copy.
That alone left rows of 62 MiB at 650 MiB, since one is flushed and another merged while the next arrives. So a row's text may now take a twentieth of the budget. A write keeps its reservation until it ends,
and one that is larger than the share keeps it until its leader has applied it. The default limit on connections follows the budget.

**What is left.** The gateway's parts, its message, the entry and the log's own batch are still four copies. A dozen loads of 60 MB that do not compress took the node to 590 MiB, and entries of 128 MiB to 860 MiB.
A second attempt [ended what loads left behind](loads-in-a-row-added-up.md), and the copies that buffers made as they grew. A node by itself now takes the largest entry in 495 MiB, which is three copies and no margin.
A leader with followers also copies it into a packet for each, and again if it resends one: entries of 60 MiB took it to 500 MiB. Packets that share the entry's memory would bring that down to the same three copies, and were not built.
A lower limit on entries would refuse an ordinary `COPY` of 64 MiB. The log would have to take an entry in pieces.
A limit of a fifth of the budget is the least that refuses no such load, and would not be enough: writes of 100 MiB through all three nodes at once took one to 554 MiB.

**The last fix.** The copies stay, and a node refuses a write of over a sixth of its budget. On three of 512 MiB and a busy host, nine writes of 80 MiB in a row then took the fullest to 420, 463 and 487 MiB in three runs. The node that receives the write judges it, so a smaller peer is not protected.

**The tests.** `test_the_longest_rows_fit_the_smallest_node`, `test_a_small_node_takes_only_as_many_connections_as_it_has_memory_for` and `the_memory_of_a_write_that_outlives_its_statement_stays_reserved`.
`test_the_largest_writes_fit_three_of_the_smallest_nodes` shows the last fix.

**The cost.** A node of under 1.6 GiB refuses rows that it used to take, and one of under 2.5 GiB takes fewer connections unless it is told otherwise. Large loads that come at once wait longer for one another, and are sooner refused with `53000`.

**Review.** An independent review sent `COPY`s of 57 MB to three nodes of 512 MiB and of 2 GiB, one and four at a time. The small ones [refused many](large-load-overloaded-the-log.md), as they had before.
The test that is expected to fail reached 580 to 600 MiB, and now goes on if a busy host has one of its uploads refused.

**Review.** Another independent review tried 36 loads of 59 MB in a row, from one client and without faults. The node that received them reached 940 MiB of its 512, and 980 MiB before large writes were sent again, and its peers passed theirs too.
After four such loads, with peers restarted, `verify` was refused with `53200` for up to 10 s, and once for over 26 s. That has [been mended since](loads-in-a-row-added-up.md).
