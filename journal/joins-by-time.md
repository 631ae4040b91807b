# Joins by time, and joins that do not fit

## The problem

Three things failed at an ordinary size. Joining 2 million readings to 80,000 events by a range of time never ended: a hash join by turbine tried
each of 8 billion pairs. A power curve, which joins two sensors on turbine and time, failed with `53200` at 12 million rows a side on nodes of 2 GiB.
So did the median of 50 million values.

## What was built, and what each part gains by itself

Wall times, on three nodes and a host with a load of 30 to 45. The events are for 20 turbines, and the second row's two figures are three runs each.

| query | before | now | by |
| --- | --- | --- | --- |
| readings to events, on a range | stopped at 8 s | 0.18 to 0.23 s | spans |
| the same by `ASOF JOIN`; by `LATERAL ... LIMIT 1` | no such syntax; stopped at 8 s | 0.21 to 0.34 s; 0.82 to 0.90 s | the rewrite, and spans |
| the same by a scalar subquery | stopped at 8 s | 5.1 to 7.7 s | the same |
| power curve, 12 and 50 million rows a side | `53200` | 1.6 and 5.4 s | slices |
| 4 million numbers joined to as many in 48 MiB | `53200` | answered | shares |
| median of 50 million readings with 2,000 values | `53200` | 0.3 s | counting |

**Spans.** The join on words sorts its kept side by key and by where each row's span begins. Each span points to the nearest earlier one that ends later,
so one long event does not make every search walk back to it. A reading is a span of one instant, so the same code serves whichever side is kept.
The whole condition is tested on what is found. So the search may be loose about strictness, nulls and errors, and cannot make an answer wrong.

**`ASOF` has no operator.** A row is the nearest if it is on the right side of the time and its neighbour is not. `lag` gives the neighbour, and the rest is a
join on a range. That is right with any join operator, in stages too, and ties are broken as in every window. Subqueries take the same rewrite where they are decorrelated.

**Slices.** A join of two scans on their times is the union of that join over slices of time. Rows need not be spread evenly, so a slice that turns out
too large is divided, which is possible because a join gives no row before it has its kept side.

**Shares.** DataFusion's sort-merge join can spill, and was not tried. Dividing by the keys' hashes reuses the code of slices, writes nothing to disk, and leaves
the join's own logic alone. It costs one more reading of both sides for each share, so it is only the plan for a query that has run out of memory.

**Counting.** A percentile lists its values as before up to 262,144, and then sorts them and counts repeats. Values that are all distinct still do not spill.

## What is left

- A join that is not [local to a partition](local-plans.md) brings both sides to one node, which joins them at about 55 ns of wall time a row.
- These plans have one lane above the join, so a large sort or grouping of their rows is no longer spread.
- The scalar subquery spends its time grouping 2 million rows twice, for the domain and for the check that there is one row. Its profile is flat.
- Each slice asks all of the scan's partitions, also those of other days.
- Ranges of floats and numerics, and `EXISTS` with a range, still try each pair.
