# The analysts' queries

The bar is to use no more CPU than DuckDB on its best order, as a geometric mean of the six studies
([the benchmark](../crates/fleet/README.md#the-analysts)), and never over twice as much. DuckDB is one thread of one process.
We pay for six nodes, a network and exact arithmetic.

```sh
cargo xtask peers --history 20m --panel-rate 20 --studies 180 --duration 20 --together
```

**Every figure here is from a machine with a load of 60 to 170 on 32 cores.** There a query cost up to twice what it did a
minute later, and six processes that wake one another suffer more than one thread does. Shares of a profile were steadier than
times, so they chose the work.

CPU-milliseconds, ours and DuckDB's. The runs differ in seed, history and load, so compare only the ratios.

| | before, on 10 minutes | after, on 20 minutes, the two taking turns |
| --- | --- | --- |
| `power_curve` | 23.2 / 18.0 = 1.29 | 19.8 / 14.9 = 1.33 |
| `threshold` | 28.1 / 9.5 = 2.95 | 22.1 / 13.5 = 1.64 |
| `correlation` | 56.7 / 16.8 = 3.38 | 23.9 / 11.3 = 2.12 |
| `steps` | 52.2 / 76.4 = 0.68 | 27.2 / 49.2 = 0.55 |
| `percentiles` | 66.6 / 20.1 = 3.31 | 47.4 / 22.9 = 2.07 |
| `export` | 10.7 / 5.8 = 1.84 | 5.6 / 6.2 = 0.89 |
| geometric mean | 1.94 | **1.30: the bar is missed** |

Cached plans and a cheaper transport came at the same time, and are part of the difference. The command above, on seed
2478422662, then gave a mean of **1.25**: `power_curve` 1.67, `threshold` 1.66, `correlation` **2.85**, `steps` 0.28, `percentiles` **2.24** and
`export` 0.77. It has not been run on a whole hour, where DuckDB's `power_curve` and `threshold` read more and our fixed costs do not grow.

## What the profiles showed, and what was done

**A tag's text was handled at every row.** In `steps`, comparing texts in the sort was a fifth of the time, and the window made a
`ScalarValue` for each row. In `correlation`, the receiver checked the UTF-8 of every row's tags, and the join and the grouping
each hashed them. The options were:

1. *Make tags dictionaries in the table's schema.* Not tried. DataFusion has no quick path for grouping by a dictionary, and every
   function and coercion would meet a new type.
2. *Operators of our own, put into the finished plan* ([operators](../crates/scan/src/operators)). Each takes its original's
   properties, so the planner never sees one, and falls back on the original rather than spill. The original is also its oracle.

The second came in two steps. At first the operators took plain text, and numbered it by its 16-byte views. Making views and
numbering them again was then a fifth of `correlation` and a quarter of `steps`. Now a scan's codes pass through the wire and the
operators as they are, and that is gone from `correlation`'s profile. The ratio to DuckDB moved less than the noise did (1.31 to 1.30).

A mistake on the way: each batch that is taken from an array of views lists all of its buffers, and concatenating such batches lists
them all again. Three windows in a row, with tiny batches, took 14 GB. So gathered texts are always coded afresh.

**`threshold` decoded every row to keep one in two hundred.** The summaries already hold each series' least and greatest value for
each minute, so a condition on a value now [rules out](../crates/store/src/segment/narrow.rs) series and blocks, and the remaining
rows are sifted before their tags are made. It is still a third reading blocks: a block holds some dozen turbines for minutes,
and on a noisy sensor most blocks have one high reading.

**Exact moments** were 8% of `correlation`: five wide additions a row. Rows are now dealt out by group, and up to 128 of them are
[scaled to 60-bit integers](../crates/exact/src/scaled.rs) and summed in 128 bits. That is 5 to 6%, of a smaller whole.

**Percentiles** sent each value as a varint of up to ten bytes, and twice if two were asked for. They now send plain bytes, and
two percentiles of a column share their state on the replica. It still travels twice.

**The join** first kept its keys in the hash table, 24 bytes a slot, and inserting and finding were 15% of `power_curve`. Now the table
holds only row numbers.

**Plans used several threads from 200,000 rows.** One thread deals with a million in a fraction of a second, and a repartition costs
CPU, so it is a million now. This was not measured by itself.

**No gain:** having the allocator never give memory back (a mean of 1.31 before, and 1.32 after).

## Beyond the six studies

Other questions about the same rows, as our CPU over DuckDB's, eight of each on 20 minutes of `shard`. These were asked one at a
time, so the idle nodes' CPU is in them.

| | before [frames](../crates/dialect/src/aggregate/framed.rs) were done a partition at a time | after |
| --- | --- | --- |
| mean of the last 60 rows | 2.1 | 0.8 |
| greatest of the last minute (`RANGE`) | 5.0 | 0.4 |
| running sum | 2.2 | 0.5 |
| difference from the partition's mean (unchanged) | 0.5 | 0.6 |
| one sensor across the fleet: deviation by turbine; by site and model | 3.6; 3.2 | 3.6; 3.5 |
| the same rows: 95th percentile by model; a histogram; the top 100 rows | 3.0; 3.4; 5.6 | 4.4; 3.4; 4.1 |

Holding that against its original found a wrong answer, in the original. DataFusion takes a `RANGE` frame that ends before its row to
need no later rows, but the frame of a null has all the nulls. It gave those that had come by the end of the batch. Such rows now
get a [second frame](../crates/dialect/src/rewrite/windows.rs).

**A plain scan of rows that summaries cannot answer still costs three to four times DuckDB's.** Its profile is flat. DuckDB keeps
six bytes a row in each order where we keep under one, and we pay to decode them.

## What is left

About half of `correlation` is now the same whatever its rows: planning a join afresh is a fifth, and calls to six nodes for each of
two scans, with their wake-ups, are most of the rest.

- Cached plans have one scan. Cutting out both sides' conditions would hide them from the optimiser, which copies a condition from
  one side of a join to the other.
- A region and a model are in three or so of the twelve partitions, but all are asked.
- The small side of a join could be sent to the replicas, instead of the large side to the gateway.
- A scan of one second decodes the frame of every series for that minute, which costs more than its rows do.
