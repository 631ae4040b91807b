# A join without an equality lost rows when memory was short

**How it showed.** A `RIGHT JOIN ... ON a.n >= b.n AND a.n < b.n + 1`, whose smaller side did not fit in memory, gave
400 rows of 3,300, without an error.

**Cause.** DataFusion's nested loop join then reads that side a second time, spills it, and joins it in pieces. If the
last piece ends exactly with the side, it never gives the other side's unmatched rows. Its own comments admit that with
several lanes it also repeats unmatched rows, and not every input can be read twice.

**Fix.** A relay below the join lets that side be read only once. The second reading fails with `53200`, as the guide
to memory says of joins.

**Test.** `test_a_join_without_an_equality_loses_no_row_when_memory_is_short` in `tests/queries/test_optimiser.py`.

**Cost.** Such joins no longer spill, so some that were answered rightly are now refused.

**Review.** An independent review tried such joins in a recursive term, where a side is read in every round, and outer,
semi and anti joins of 1.2 million rows with 64 MiB. None lost a row or was refused wrongly.
