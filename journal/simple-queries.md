# Planning a simple query once, in the node

## The problem

On the whole fleet 7% of the panels are new to their node, and they are a third of the slowest answers. A new shape was planned by a worker, to show that this is harmless, and then
[again by the node](generic-plans.md). With the extended protocol a worker had described it before that. That made three plannings, two trips to a process and three stamps.
On a quiet host it was only 0.55 cores, but a new panel waited 18 ms for it on average, and 105 ms at the median under overload.

## The options

| option | |
| --- | --- |
| A second, small binder for aggregates of one table | It might plan in 0.2 ms, but SQL would have two meanings. We [deleted one](generic-plans.md) for that reason. Not built. |
| The worker sends its plan, and the node decodes it | It keeps the trips to the worker, which are most of the wait, and needs a codec for every node of a logical plan. Not built. |
| Nodes share their templates | It needs that codec too, and half of the new panels are seen only once. Not built. |
| **Judge from the syntax that planning is bounded, and plan in the node** | One binder, and one planning. What cannot be judged goes the old way. |

Planning can take long in three ways, and [`simple.rs`](../crates/query/src/template/simple.rs) bounds each.

- **The parser backtracks.** A list of harmless keywords would have refused columns named `time` or `value`. Instead our grammar counts the operands that the parser tries, and gives up after 1,024.
- **Constants are folded.** Only listed functions, operators and types are allowed, and no literal such as `'1e99999'`.
- **Expressions are copied,** by `BETWEEN`, `CASE` and `coalesce`, and wherever a subquery's column is used. Each expression is weighed by its copies, and nested queries' weights multiply.

A view could stand for anything, so this planner refused views, until [light ones were weighed](ranking-first-sights.md). Whatever fails in the node, for any reason, is given to a worker, which reports the error as before.

**A wrong guess** was that the text alone bounds the work. We nested 36 kinds of expression, and 16 other forms, as far as the node would take them. No expression took it over 60 ms. But `SELECT DISTINCT *` from three
joined tables of 242 columns took 590 ms, and 120 sorted outputs 200. So the tables may now have 192 columns in all, and a query 32 outputs. That trial was not run again with those limits.

## What it is worth

These are 300 varied panels on 64 thin shards, asked one at a time of three nodes on one Intel core. A comment made each a new shape, so the difference from its warm run is all planning.
The versions took turns. The new one also has [prices from profiles](prices-from-profiles.md), which a warm run pays as well.

| CPU-ms for a new shape, in three runs | before | after |
| --- | --- | --- |
| simple protocol | 4.9, 5.1, 5.0 | **2.5, 2.5, 2.6** |
| extended protocol | 6.7, 7.2, 6.1 | **4.2, 3.4, 4.3** |

On six nodes of a host with a load of 100 to 170, the median wait for planning a new panel went from 20 ms to 6.6, in one run each.
On the whole fleet, with the new scheduler and other changes, the mean went from 18 to 33 ms to 9 or 10. Most of that is still a wait for a core.

## The distance to the floor

The bar is 2 ms. Of the 2.5, optimising takes 0.9, binding 0.5, compiling the grouping 0.3 and parsing 0.25. The profile is flat: the dearest function is `memmove`, at 4%, and the rest is DataFusion's
copying and hashing of expressions. Leaving out the rules that cannot apply to one table should have saved about a twelfth, going by the profile. Built in `3dd20053`, it saved 3% of the optimising in one pair of runs, which is within the noise, so we took it out.

`Parse` adds 1.2 ms, since it binds and analyses the text with its literals, and `Execute` then does so with blanks. Describing a statement from its template's draft would save that.
