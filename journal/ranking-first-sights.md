# Ranking first sights and studies

## The problem

First sights are 30 to 55% of the whole fleet's slowest answers, and cost more than the tuned peers' queries do. [`measure.first_sights`](../tests/measure/first_sights.py) asks the benchmark's queries one at a time of two partitions of full size
with an hour of history, without tiles. It asks each as a new text, and again with its plan cached. All figures are milliseconds of CPU in three nodes and their workers, on a crowded Intel host with AVX-512 and seed 6101.

## What it showed

| | new | plan cached | where it goes |
| --- | --- | --- | --- |
| a site's varied panel | 12.2 | 6.4 | Planning is nearly half. No function has over 4%. |
| a joined panel | 15.7 | 5.5 | Planning is two thirds: optimising twice is 35% of it, compiling 18%, binding 12%, and `Parse` about 15%. |
| a panel of a kind that a worker planned first | 13 to 21 | 3 to 7 | It was planned twice. |
| events | 49 | 30 | row by row: see [leaps](leaps.md) |
| a chart of each turbine's buckets, aggregated again | 27 | 18 | Half of the replicas' time is for cells, at about 28% to settle and 24% to fold. |
| the dearest studies | 60 to 95 | 55 to 85 | Reading rows is a tenth to a third. The rest is a dozen passes, none over 20%. |

## What was changed

The two programs took turns, and the later has all the changes. Each line names the queries of its change, though a few of those gain by another too.

| change | queries | before | after |
| --- | --- | --- | --- |
| [Leaps](leaps.md) | events, plan cached | 29.0, 30.4, 29.6 | 11.5, 11.5, 11.7 |
| **A bucket's width is a blank** | 174 charts of a site or turbine, zoomed to a new width | 14.0, 11.3, 12.4 | 6.6, 6.2, 6.6 |
| **More queries are [simple](simple-queries.md):** a rounded aggregate | 50 by the calendar, new | 12.9, 13.5, 13.2 | 7.6, 7.4, 7.5 |
| `UNION ALL` | 33 unions and pairs, new | 20.9, 21.0, 21.7 | 14.4, 14.5, 14.2 |
| `DISTINCT ON` | 45 of the latest rows, new | 14.4, 14.8, 14.5 | 12.0, 11.3, 11.3 |
| a view of one table | 58 through a view, new less cached | 14.5, 15.2, 15.2 | 9.8, 10.0, 9.6 |

A varied panel that is new in more than its width costs what it did: 12.5 before, and 12.3 after.

**Widths.** Half of the new panels are pages that were just zoomed. Counted by a model of the shapes over the fleet's tape, new ones fall from 6.0% of the varied panels to 3.9%, and from 4.3% of the joined to 3.1%. Blanks for the thresholds in `FILTER` and `CASE` gained nothing more.
A width is compiled in, as a threshold is. Grafana's `floor(extract(epoch from time) / n) * n` is one function only for a whole `n` in a range, so its blank is of a kind that promises that.

**Simple queries.** Nothing around an aggregate is folded, so it may be rounded or cast to `numeric`. A view weighs as a subquery does. Of eight queries that were written to be slow to plan within the new limits, the worst took 67 ms, where the old limits allowed 60.

## What gained nothing that shows

- **Counting a column once for two exact percentiles of whole groups:** 53.7, 57.0, 57.2 before and 49.1, 53.3, 56.0 after, while unchanged studies moved as much. It is the commit of that name, and its revert.
- **Copying a lookup's arrays less,** for their digest and their message, and searching a node's copy from the last key on. Those were 2 to 3% each in a profile. A region's and a model's panels in `measure.joined_fleet` went from 4.34 cores to 4.05, in one pair of runs with the other changes too.

## A wrong measure

The comparison with the peers takes a first sight with `trefoil.plan_cache = off`, under which a worker plans and runs the query. No user's new panel goes that way: a site's cost 19 ms so, and 13 as a new text.
The comparison now has the column `new text` too. The bar stays on the old one. **It has no figures yet:** three runs on a crowded host were stopped while the peers were being measured, one of them after 29 minutes.

## The distance to the roofline

A plan could be found in about 0.2 ms, and takes 3 to 10. Its profile is DataFusion's copying of expressions, with cold caches. What is left, by the profiles:

- `Parse` binds a new text apart from its template, which is 15 to 20% of planning. Sharing that would move literals' errors to `Execute`.
- The optimiser's last pass changes nothing, and is about a tenth. Only running it shows that.
- A wide joined panel sends its arrays to each node at each refresh. Coding, sending and hashing them is a fifth of its CPU.
- A transaction that inserts into the log of events and then updates it copies that table's 432,000 series, which was 4% of `measure.joined_fleet`.
- Studies still spell out a time and a tag for each row, and windows sort rows that are stored in order.
