# Aggregates below joins

## The problem

Operators join readings to a register of assets, a log of events, forecasts and prices. Only one such join was quick: a lookup by a tag, with unique keys, whose columns
were group keys. Any other brought every reading to the node that was asked, on each refresh too.

[`measure.joins`](../tests/measure/joins.py) has 25 such panels and studies, over an hour of 200 turbines on three nodes. Its peer is DuckDB on one thread, with only the
sensors that are asked for, in their best order, and a rollup by the minute. A first sight took 6.3 to 6.4 times that peer's CPU by the geometric mean, and 33 times at worst.
A refresh took 3.0 to 3.3, and 38 times.

## What was built, and what each part gains

The figures are milliseconds of CPU in all nodes and workers, for a first sight and then a refresh. They are medians of three runs, on a host with a load of 60 to 300.
Each row names the queries that its part was the first to change. "After" has all the parts, and also this release's changes to pages and planning, which took the join that was already quick from 7.5, 3.6 to 4.8, 3.8.

| part | query | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| groups below the join | means against hourly forecasts | 109, 100 | 4.5, 3.8 | 7.2 |
| | the hours with high prices | 162, 198 | 6.2, 5.2 | 9.4 |
| | every asset, by a left join | 109, 107 | 4.3, 3.9 | 5.5 |
| | time in each mode, by a code's name | 57, 52 | 9.5, 3.7 | 13 |
| constants | `sum(value * price)` | 182, 211 | 9.8, 5.2 | 7.8 |
| | `avg(value / rated)` | 96, 4.6 | 6.9, 3.4 | 5.8 |
| | readings above each asset's threshold | 75, 4.5 | 6.6, 3.9 | 16 |
| spans | means during faults | 104, 114 | 11, 9.2 | 18 |
| | means outside downtime | 113, 117 | 17, 9.8 | 91 |
| excerpts | the rows of some events | 82, 85 | 6.6, 11 | 7.0 |
| best rows | the moment of each turbine's maximum | 170, 10 | 42, 11 | 17 |
| | the same by `row_number()` | 36, 35 | 21, 7.9 | 17 |
| declining | very many groups of a few rows | 2,546, 813 | 188, 181 | 132 |

With the first part alone, one run of its four queries gave 8.2, 3.5; 8.3, 4.3; 6.5, 4.3; and 20, 3.5.

**Groups below the join.** The largest scan is grouped by all that the joins, filters and keys above it read. One row then stands for each group, with the tags of one of its
series and the start of its bucket. So the joins stay exactly as they were, and outer joins, repeated keys, nulls and views need no rule of their own. A function is split into a
part and a whole by one generic pair of functions, over the states that replicas already exchange. A function of the small side alone takes its value as often as the group has rows,
by doubling its state, which keeps sums exact. If the store declines the grouping, the plan runs as written.

**Constants.** A joined column that meets a value becomes a lookup by the join's keys, and the join stays to say which rows count and how often. The store works the lookup out once for each
combination of tags and each bucket, and gives every lane its own number. A comparison with one is a range of ranks, which a summary can settle.

**Spans.** The ends of a range join's events cut each series' time into disjoint spans, within which every reading has the same matches. The start of its span is then one more group key.
The store skips what lies outside all spans, if the join drops it, and takes summaries within them. A scan of rows reads *excerpts* instead: each owner's series in its own times.

**The small side** is scanned once for all its uses. The window is carried across the join to it, rounded outwards to 15 minutes, so that its rows, and with them the tiles' keys, stay the same between refreshes.

## Options that lost

| option | why not |
| --- | --- |
| `sum(value) / rated` for `sum(value / rated)` | The sum of rounded quotients has other bits, and layouts would disagree. It would have needed only summaries. |
| `max(value) / rated` for `max(value / rated)` | It fails for NaN and for constants below zero, and the constant's kernel serves extremes too. |
| one `FILTER` for each distinct threshold | Its cost grows with the thresholds, and it does nothing for arithmetic. |
| one aggregation for each event | Thousands of requests, none of which could share tiles. |
| the best value first, and then its row | Two rounds, and the second has no tiles. One pass now masks all rows but each lane's best. |

## Wrong guesses

- **`EXPLAIN` showed spans, so they seemed to run.** The store declined every one, since the key of a row outside all spans is null and the time is not nullable. The answers were right and
  no faster. The differential test now counts what `EXPLAIN ANALYZE` says that the store did.
- That count showed an older cliff: **every formula of the time was declined in any zone but UTC**, because its type was compared with the zone in it.
- A bucket's width in `ON` is a placeholder in a template, so rules that matched a literal worked only without the plan cache.
- The lookup guessed that events have unique keys. When the guess failed, the query ran again with no rewrite at all. It now steps down one level at a time.

Six more queries were kept aside. At their first run they took 1.3 and 0.9 times the peer's CPU, and 4.5 times at worst. They showed three gaps: a constant beside a range join, a constant from a
side with repeated keys, and `count(DISTINCT ...)` above a template. With those mended, they take 0.44 and 0.35 times, but no longer confirm anything.

## The distance to the roofline

In three runs, the 25 took 0.66 to 0.72 times the peer's CPU at first sight, and 0.43 to 0.51 times on a refresh. The worst took 2.8 and 1.6 times. The aims were 0.5 and 0.15.
The first figure was 1.1 without the changes to pages and planning. The benchmark's `--panels joined`, which was written apart from these rules, has not been run on them.

- **A refresh costs 3 to 4 ms whatever it joins**, most of which is [what a panel costs besides its rows](fixed-costs.md). The peer reads its rollup in 4 to 9 ms.
- **A log of events is read again after each write**, in 3 to 7 ms for 20,000 rows. An ordinary table cannot say what is new, and `ended IS NULL OR ended > x` skips no block.
- A changed event or constant changes the tiles' key, so the next run is a first sight. Tiles could be keyed by only the spans and constants that lie within them.
- Arithmetic with a constant reads every row at first sight, where the peer divides its rollup's sums and accepts other bits.
- Window functions over rows that are stored in order still sort them, and keep nothing for a refresh. Groups of a few rows each are declined and not streamed.
