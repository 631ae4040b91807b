# Overwriting a wide table takes a node past its budget

**How it showed.** An independent review of the limits on writes sent a `COPY` that replaced 300,000 rows of 62 values six times over. A node of 512 MiB grew to 1.5 GiB, and was still growing when the load ended.

**The cause.** A mark on a replaced row holds all the row's numbers, at 16 bytes for each column, until its segment is rewritten. Merging hurried, and writers were held back, by the number of marks alone:
writes stopped at eight million, which is 32 GB in the widest table.

**What was done.** A mark now counts in the backlog by the table's width and the node's budget. The same load levels off at about 1.1 GiB. That is a bound, but it is not within the budget, so the bug is still open.
Marks need a share of `--memory`, and a smaller form. A much lower limit on their number would instead rewrite a large segment for every few thousand corrections.

**The tests.** `a_flood_of_corrections_is_a_backlog`, and `test_overwriting_a_wide_table_stays_within_the_budget`, which is expected to fail.

**The cost.** On a small node, a flood of corrections to a table of eight or more values is delayed, and then refused with `53000`, sooner than it was.
