# Aggregates below joins

## The problem

Operators join readings to a register of assets, a log of events, forecasts and prices. Only one such join was quick: a lookup by a tag, with unique keys, whose columns
were group keys. Any other brought every reading to the node that was asked, on each refresh too.

[`measure.joins`](../tests/measure/joins.py) has 25 such panels and studies, over an hour of 200 turbines on three nodes. Its peer is DuckDB on one thread, with only the
sensors that are asked for, in their best order, and a rollup by the minute. A first sight took 6.3 times that peer's CPU by the geometric mean, and 33 times at worst.
A refresh took 3.3 and 38 times.

## What was built, and what each part gains

The figures are milliseconds of CPU in all nodes and workers, for a first sight and then a refresh. The host had a load of 100 to 300, so figures within a factor of 1.5 are alike.
Each row names the queries that its part was the first to change.

| part | query | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| groups below the join | means against hourly forecasts | 84, 82 | 8.2, 3.5 | 7 |
| | the hours with high prices | 136, 209 | 8.3, 4.3 | 9 |
| | every asset, by a left join | 76, 98 | 6.5, 4.3 | 5 |
| | time in each mode, by a code's name | 46, 44 | 20, 3.5 | 10 |
| constants | `sum(value * price)` | 182, 211 | 11, 3.7 | 7 |
| | `avg(value / rated)` | 96, 4.7 | 9.7, 3.1 | 4 |
| | readings above each asset's threshold | 67, 3.3 | 7.8, 2.5 | 12 |
| spans | means during faults | 83, 114 | 15, 11 | 14 |
| | means outside downtime | 122, 132 | 27, 11 | 70 |
| excerpts | the rows of some events | 82, 85 | 9.1, 9.5 | 6 |
| best rows | the moment of each turbine's maximum | 170, 10 | 20 to 65, 12 | 17 |
| | the same by `row_number()` | 37, 35 | 36, 8.5 | 15 |
| declining | a group for each site and instant | 1,751, 813 | 185, 194 | 130 |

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
side with repeated keys, and `count(DISTINCT ...)` above a template. Those were mended, so these queries no longer confirm anything.

## The distance to the roofline

All 25 now take about 1.1 times the peer's CPU at first sight, and 0.5 times on a refresh. The aims were 0.5 and 0.15.

- **A refresh costs about 3 ms whatever it joins**, which is what [any panel](fixed-costs.md) cost on this host. Its new rows take some microseconds. The peer reads its rollup in 4 to 9 ms.
- **A log of events is read again after each write**, in 3 to 7 ms for 20,000 rows. An ordinary table cannot say what is new, and `ended IS NULL OR ended > x` skips no block.
- A changed event or constant changes the tiles' key, so the next run is a first sight. Tiles could be keyed by only the spans and constants that lie within them.
- Arithmetic with a constant reads every row at first sight, where the peer divides its rollup's sums and accepts other bits.
- Window functions over rows that are stored in order still sort them, and keep nothing for a refresh. Groups of a few rows each are declined and not streamed.
