# Every aggregate is incremental

## The problem

[Tiles](shortcuts.md) served a list of recognised shapes: a few functions of a bare column, by tags and one bucket. One step off the list
scanned the whole window on every refresh. For an hour of one sensor of 400 turbines, by site, `avg(value)` took 2 ms of CPU,
`avg(value / 1000)` 54, `stddev(value)` 61, and the plain mean with `AND value > 0` 71. Nearly every panel that people write is off the list.

## The designs

All our aggregates are exact and can be merged, so any of them can be cached by tile. The question was whose states the tiles hold.
The first two were weighed by reasoning, and only the third was built.

1. **DataFusion's partial aggregate, run for each tile, with its batches cached.** That is general, and little code. But a refresh would
   hash every cached group's tags and decode every state, a scan would make each tag into a column, and summaries could not fill a tile. The
   old path would have had to stay beside it for the plain panels.
2. **More functions and a small expression language in the store.** That is a longer list, and a second implementation of SQL's arithmetic
   whose bits would have to match the first.
3. **The store's engine, with *formulas* for what it does not know.** The store keeps what it is good at: finding a row's cell without
   hashing, tiles, summaries and invalidation. An expression or an aggregate function that it does not know is encoded as a fragment of one
   operator, and the store calls back to have it run on the rows that it chooses. The state of such a function is bytes to the store, and
   merging two cells joins their lists of states. A scan and a tile thus run the same code, and so give the same bits.

The planner sorts each part of an aggregate by what it depends on, since that says how often it must be worked out:

| depends on | worked out | example |
| --- | --- | --- |
| tags | once for each combination of them | `FILTER (WHERE model = 'x')`, `GROUP BY upper(site)` |
| the time, in steps | once for each bucket of a finer grid | `date_trunc('month', time)` in a zone, `extract(hour from time)` |
| a value and constants | as ranges of keys, often for a whole summary | `value BETWEEN 3 AND 25` |
| anything else | for each row | `avg(value * 1.8 + 32)`, `GROUP BY floor(value / 10)` |

That replaced two special cases, the pivot on one tag and the checks on finished groups.

**A formula that fails declines the aggregate**, and the query is planned again as a scan. A formula of tags sees series that have no row in
the window, so its error may not be the query's. The alternative was to hold errors back for each series, which is more code for a case that
only failing queries meet.

**Time zones are checked and not trusted.** The planner guesses that a calendar key changes only on the hour, or the quarter in some zones.
Some zones have changed their clocks at one minute past midnight. So the key is worked out at both ends of every bucket, and the aggregate
is declined if they differ.

## Each part from its cheapest source

If any part of an aggregate needs a series' rows, adding them to the other parts costs about a nanosecond each, which is less than reading
summaries as well. So the split is not by function, but by series and period:

- A condition on the value is settled from a summary's least and greatest. The series that are unsettled in a segment are read by
  rows, from the first such period to the last, and all else by summaries. Even `stddev(value) ... WHERE value > 900` skips the series that never get there.
- `count(DISTINCT turbine)` is a set of ranges of numbers in each cell, which a summary can add to. Grouping by the turbine, as the optimiser
  would, makes a cell for each turbine in each bucket.
- For `first` and `last`, summaries show which period has the row, and only that period is read. This reuses the mechanism for a least
  value that a correction has removed.

**No sum of squares in the summaries.** It would have to be exact. The exact sum of readings is stored in two or three bytes because it is
within a few last places of a sum of decimals, but the squares of those doubles have errors that depend on each value, and need about 16 bytes.
With a summary for 300 rows that is 0.05 bytes a row in each of three replicas, a twelfth of the 2 bytes that all three may take. It would speed up
only the first sight of a deviation, and only with buckets of five minutes or more. This was reasoned, not built.

## Windows share tiles

The key of a cached entry used to include the length of the window, and held only the last query's tiles. Now an entry holds up to four
windows, and a tile can be put together from the buckets of any cached tile that overlaps it. The same mechanism makes a correction spoil one
bucket and not the five minutes around it, and lets the left edge of a chart take its buckets from the long tile that it has entered.

The record of recent writes gave each distinct time a box, up to eight, and widened the last. With uneven clocks every write has more than
eight times, so a correction in the same write would seem to touch everything in between. Times within two seconds now share a box.

A table or a ranking has no buckets to finish, and merged the same ten long tiles on every refresh. So a window also keeps its longest tiles
merged into one. That took a refresh of an approximate percentile by site from 37 ms to 28.

## Finished buckets

With tiles alone, a chart's refresh still merges, sends and finishes every bucket of every partition, which for sketches is kilobytes each.
So the asking node keeps the finished groups, and names their buckets and stamp in its request. A replica leaves those out, and says whether a
write has touched any. If so the node asks again for more, and from then on leaves a wider margin for that chart, so it learns how late
rows come instead of assuming it.

Replicas could then forget their old tiles, which would save most of the cache. They keep them while there is room, but never make them
anew. A replica that was just rebuilt cannot say what changed before it existed, and without old tiles on the others that would make every
wide chart a first sight again on all its partitions.

## What it bought

`tests/measure/variations.py --duckdb --rounds 4 --key site --key '10 seconds'`, on a quiet 8-core machine: three nodes, an hour of one sensor of
400 turbines with uneven clocks (1.4 million rows), and writes going on. The figures are milliseconds of CPU on all the nodes, from one run.
Every answer equalled that with shortcuts off.

| a refresh, by site | ms |
| --- | --- |
| `avg(value)` | 7.4 |
| `avg(value / 1000)` | 8.3 |
| `stddev(value)` | 8.9 |
| `avg(value)` where `value > 0` | 8.1 |
| `avg(value), count(DISTINCT turbine)` | 8.1 |
| `corr` of the value and the time | 10.9 |
| `count(DISTINCT round(value))` | 14.7 |
| an approximate percentile | 28.4 |

Over all the script's variations a refresh costs 1.2 times the plain panel's as a geometric mean, both by site and by buckets of ten seconds. The
worst is the percentile at 3.9 times by site, and nothing is over 2.6 by bucket. **The plain panel is dear here, which flatters the ratios.** Its time includes the writes that arrive
meanwhile, and much of the rest is picking rows from the buffer. The 2 ms at the top of this page were measured in another way, and the script was not run on the old code.

**A first sight misses both of its aims**, 10 ns a row and DuckDB's CPU on its best order:

| a first sight, in ms | Trefoil | DuckDB |
| --- | --- | --- |
| by site | 24 to 72 (17 to 53 ns a row) | 12 to 28 |
| the percentile by site | 176 | 99 |
| by ten seconds | 41 to 119 | 25 to 59 |
| the percentile by ten seconds | 249 | 120 |

The profile is flat: 15% decoding, 10% switching threads, 8% allocating and copying, 8% adding to cells and 6% in formulas. Another 6% sorted the
rows that are read ahead of a window's edge, which is now put off until a query comes again. That was not measured again.

The nine fixed panels on `shard`, at 300 a second for 30 s, took 33.3 CPU-seconds with ingest and merges, against 31.3 before. That is one run each,
with a day's other changes between them, so it does not show that they are no dearer. The bytes of the cache on `wide` were not measured. An estimate from the sizes of
cells is several times what a node of 4 GiB can give it.

## Do the tests see the cache?

Five errors were planted, one at a time, under the differential test's panels and `tests/under_faults/panels.py`.

| the error | differential findings | the fault test |
| --- | --- | --- |
| a piece of a stale tile is used again | 144 | fails |
| a replica does not report changed buckets | 27 | fails |
| a merge loses a function's states | 11 | fails |
| a row gets the wrong key | 91 | fails |
| the lower bound of a condition is ignored in settling a summary | **none** | passed at first, and now fails |

The last survived because no panel with such a condition had buckets and a window wide enough for summaries. The fault test now draws one.

## What failed

A review found that finished buckets outlived a forced recovery, which takes rows away without a write. None of the tests above makes such a recovery. `test_recovery.py` now has one
under a chart.

A step of an aggregation was 64 blocks, which was short while the store did only sums. With a heavy formula it took seconds, and the test of
cancelling caught that. A step is now one batch of rows, and formulas that make over 3 KiB of a row are left to the scan.
