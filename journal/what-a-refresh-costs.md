# What a refresh costs

We expected the dear refreshes to be those that miss their tiles. **They are not,** and the changes below took only 1 to 2% off the nodes' CPU.

## Where the CPU goes

This is one run of the whole fleet at `c3b6fcaa`: six nodes, 40 minutes of history, 1,200 varied panels a second, seed 79001, on an Intel host. The nodes took 24 cores. On the replicas, refreshes took 8.8 and first sights 5.5.

| refreshes, by the state that they keep | cores | by scope | cores |
| --- | ---: | --- | ---: |
| sums, counts and extremes | 4.7 | the fleet | 4.2 |
| sketches of percentiles | 1.95 | a region | 2.8 |
| deviations | 0.83 | a model | 1.3 |
| distinct values | 0.73 | a site | 0.4 |
| distinct turbines | 0.58 | a turbine | 0.1 |

The cache was full, at 2.8 GB a node, but there were about as many misses of tiles as first sights. A dear refresh either reads the edges of all 120 sensors, or merges about 15 large states again.
By function, refreshes spent about 3.7 cores on reading. Over all panels, merging the states of calls took 2.6 cores, and planning the partitions 1.76, which is 95 µs each.

## What changed

- A sketch whose buckets have been joined counts values by hashing, and is tidied once after several merges. A corrected value that lies strictly inside a joined bucket is taken out of it.
- `count(DISTINCT)` of numbers keeps decimals as codes, and merges them in a bitmap.
- A short state shares the memory of its tile. A deviation by turbine had an allocation for each.
- A ranking merges its other measures only for the groups that win.
- Large states are merged and finished on several threads. We have not measured how much sooner that answers.
- A chart's small old buckets stay on the replica, for a node that takes over the chart after a loss. That is not measured either.
- A refresh keeps its quotes for 45 s, once its replicas' profiles have settled.
- There are three caches of results, where there were five: tiles, which now hold a replica's whole totals too, charts' finished buckets, and small results.

These runs had three nodes, 2,500 turbines in four shards, 8 minutes of history and 400 panels a second. The old and the new program ran side by side on six cores of a busy host.
The new one is the old with an early version of these changes, and nothing else. No answer was wrong.

| before and after | seed 79001 | seed 41277 |
| --- | --- | --- |
| merging the states of calls, % of a core | 9.3, 7.8 | 9.5, 8.8 |
| finishing tiles, which overlaps that | 6.3, 5.3 | 8.3, 7.2 |
| routing | 2.3, 1.7 | 2.5, 1.7 |
| all scan threads | 57.1, 56.5 | 58.9, 57.7 |
| p99 of a refresh with a sketch, CPU-ms | 47, 34 | 52, 49 |
| p99 of a refresh with distinct values, CPU-ms | 44, 28 | 110, 115 |

We had expected merging to get two or three times cheaper. What is left of it is flat: decoding, tidying, growing vectors and encoding. Merging straight from the bytes might save 2% of all CPU.

## One keeper for a node loses

[The design](who-keeps-the-states.md) keeps a panel's tiles for all of a node's partitions at once. We tried its best case without building it, by making one partition as large as a node's eleven: 6,667 turbines in place of 625.
These are single runs of 500 s on a busy host, seed 79001, scaled to the fleet.

| cores | 64 partitions | 6 as large as a node's |
| --- | ---: | ---: |
| a table of the fleet | 0.58 | 1.21 |
| a table of buckets' means | 0.15 | 0.32 |
| a deviation | 0.08 | 0.14 |
| a sketch | 0.24 | 0.41 |

Charts and rankings could not be compared, since they passed the limit of 64 MiB. The likely cause is one that the model left out: 1% of batches come 2 to 30 s late, and each spoils a tile for all eleven partitions.
So **it is not built, and a partition's refresh still costs 130 to 170 µs,** half of it reading. The aim is 25. Late batches must first be [added to a tile](late-batches-and-large-states.md) in place of spoiling it, which by our estimate saves 0.35 to 0.5 cores by itself.

## Routing does not warm panels twice

That 22% of panels use both `by_region` and `by_sensor` is a choice for each partition, and it is steady. In the run above, 743 of 46,231 refreshes used another set of layouts than the one before, and the spikes among those took under 0.01% of the CPU.
But a dashboard stays with one node there, so this does not show that different nodes agree.

On cold data, 15 of 18 queries went to a layout within 10% of the best, and the bar is 95% (120 turbines, seed 51902, one run on a busy host). The worst was a deviation of one turbine's hour. It went to `by_time` and took 13 times as long,
because mean fan-outs priced the two layouts nearly alike, and a tie goes to the first. That is not mended.

## What to do next

First sights decide the p99: 45% of the slowest 1% were new, and they are 7% of all. After them come the states that cannot give back a corrected value, such as distinct values, and `lag` and counters, where a refresh of the fleet takes 1 to 2 s.
