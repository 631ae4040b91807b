# Overwriting a wide table takes a node past its budget

**How it showed.** An independent review of the limits on writes sent a `COPY` that replaced 300,000 rows of 62 values six times over. A node of 512 MiB grew to 1.5 GiB, and was still growing when the load ended.

**The cause.** A mark on a replaced row held all the row's numbers, at 16 bytes for each column, until its segment was rewritten. Merging hurried, and writers were held back, by the number of marks alone:
writes stopped at eight million, which is 32 GB in the widest table.

**A first attempt** made a mark count in the backlog by the table's width and the node's budget. The same load levelled off at about 1.1 GiB. It held back only the leader's writers, one partition at a time,
so it bounded neither a replay nor the sum over a node's replicas. It has been taken out.

**The fix.** A mark keeps 8 bytes for each number and a bit for each null. The store counts the bytes of all the process's marks. From a thirty-second of the budget on, a task flushes the replica that has the most and
rewrites its most marked segment, again and again. From a sixteenth on, a replica that has just made marks applies nothing more until there is room. That is in the applying loop, so it holds for followers and
for a replay too. Replicas that replace nothing never wait.

**The tests.** `test_overwriting_a_wide_table_stays_within_the_budget`, and `test_small_overwrites_of_a_wide_table_are_all_saved_within_the_budget` with one column and with all.
Also `a_rows_numbers_are_found_again_whichever_are_null`.

**The cost.** The form of marks in a manifest has changed. On the smallest node, a large segment of a full table of 254 values may be rewritten for every 8,000 corrections. One write's marks are made in one step, so they
can pass the limit by the size of the rows that it replaces.

**Review.** An independent review found that the first test had been eased, to small statements and three versions in place of twelve, and put it back as it was. With this fix alone it failed once in two runs, at 528 MiB.
Since a write also leaves out its columns of nulls, it peaks at about 340 MiB.
The review also replaced and deleted rows of 200 values seven times on three small nodes, with kills, and read every earlier snapshot again after each round. All were right.
