# Where a warm panel's CPU goes

## The problem

At rest we answered 7.6 times as many panels per CPU-second as the better peer, and the bar is 10. Even the smallest
panel cost 1.5 to 2 ms, so **we took it for fixed cost, and hoped to halve it. That was a wrong guess, and it was not halved.**
A panel now costs a fifth less.

Every figure is from 8 cores, shared with other work, of a host whose load was 30 to 290. The same binary cost 1.7 and 3.9 ms a panel
within three minutes, so **only figures that were taken side by side can be compared.** The table was an hour of `shard`
(seed 7), in memory, on six nodes of five query threads. The panels were those that `cargo xtask peers` asks at rest, in the same way:
six at a time, a class at a time, one round to warm up and six measured.

```sh
target/release/trefoil-tape --seed=7 --turbines=1000 --sites=72 --first-second=SECOND --until=MICROS panels 100 7
perf record -F 1499 --call-graph dwarf,20000 -t QUERY_AND_BULK_THREADS
```

| share of the query threads, on 35fe557 | `shard` at rest | `shard`, with writes | a small `wide` |
| --- | --- | --- | --- |
| reading blocks of segments | **33%** | **24%** | 13% |
| reading the buffer | | 8% | 15% |
| planning an aggregate in the store | 7% | 10% | 16% |
| writing to other nodes' sockets | 8% | 7% | 5% |
| going to sleep and waking | 7% | 6% | 7% |
| the steps above the groups | 1% | 1% | 1% |
| routing, and the rest of the gateway's leaf, about | 3% | 3% | 4% |

The small `wide` is `--profile wide --turbines 2000 --history 2m --panel-rate 300`. The allocator, which is counted within those rows, was
16% with writes. A panel of one shard took 6 or 7 context switches, which is one for each of its messages: the query, two or
three calls for its [stamp](round-trips.md) with their replies, and the read with its reply. No thread was spinning, a cached plan
already ran without DataFusion's operators, and estimates were already remembered. So there was little left to take out there.

## Excerpts (00ea534)

Why did a warm panel read blocks at all? Its window begins in the middle of a tile, so each refresh has up to ten seconds of rows to
read there. In `by_sensor` those few rows lie in a block of some minutes, whose keys have to be expanded and whose pages have to be read
for every one of those minutes. Ten seconds later the next refresh did the same to the same block.

| way | |
| --- | --- |
| a quicker reader | Not built. Its cost is spread over opening, reading, expanding, pages and picking, and none is half of it. |
| tiles of one second for every panel | Not built. The edge falls inside one of those too, so the block would still be read. |
| a cache of decoded blocks | Not built. It would hold every series of a block, where a panel wants few. |
| **keep the rows that the edge will pass next** | An excerpt: up to five minutes or about 8,192 rows, of the panel's own series. |

An excerpt is voided by the same record of touches as a tile is. It is made only if it takes at most three times the blocks of the edge
alone, so a layout in which minutes are dear is read as before. Excerpts have an eighth of the cache to themselves, since a tile saves more
for its size. One that has been pushed out is not made again until the edge has passed it, so a cache that is too small costs little.

CPU-ms a panel, for two clusters on copies of one table, at the same moment. These are means of six runs, with the places swapped after three.
The second also has the three commits between the two, which are about lag and elections.

| | 35fe557 | 00ea534 |
| --- | --- | --- |
| `fleet_sensor` | 8.1 | **4.2** |
| `top_ten` | 4.7 | **3.3** |
| `site_sensor` | 1.6 | **1.3** |
| `turbine` | 2.4 | **2.1** |
| `latest` | 1.8 | 1.8 |
| `site_overview` | 2.5 | 2.2 |
| `region_model` | 3.9 | 3.9 |
| `drop_down` | 1.1 | 1.2 |
| the whole mix | 3.07 | **2.44** (0.77 to 0.82 of the other, run by run) |

`latest`, `site_overview`, `region_model` and `drop_down` make no excerpts, and show the noise. Runs made one after the other had
shown a third less, which was too good. This would bring 7.6 to about 9.6, but the peers were not run again then. Later, on a quiet host and with [more changes](cohorts.md#the-long-tail), it was 12.1.

**It did little for the small `wide`** (335 and 360 panels per CPU-second with ingest stopped, one run side by side, with the allocator below).
Two minutes of history give an hour's window no old edge. Nor can it do much for a panel of hundreds of series in a partition, whose
8,192 rows are a few seconds. With writes only the old edge gains, since the new one is in the buffer.

With the check for touches left out for excerpts, their own test failed, and so did the store's random test of shortcuts.

## A cache of freed blocks before the allocator: not kept

mimalloc's dearest function was the one that takes a block off a page's free list, at 6 to 8%. It hands out all of a page's other blocks
before one that was just freed, so we guessed at cache misses, and put a stack of freed blocks for each size and thread in front of it.

| side by side with plain mimalloc | CPU for the mix |
| --- | --- |
| linked through the blocks, up to 32 KiB | 0.88, 0.94 and 0.94 of it, before excerpts. Of its own time, 92% was the load of the link. |
| in an array, up to 8 KiB | 0.95 of it over six runs, from 0.85 to 1.06 |

A twentieth, within the noise, is not worth unsafe code under every allocation, and it was never committed. jemalloc has such a cache and
was not tried on panels. It made a load [a fifth dearer](memory.md).

## Other spellings (7c80512, ed47c4e)

The benchmark's panels all take the cheapest way. So 34 spellings of one site's panel were tried, as dashboards might write them. Most were
as cheap, Grafana's usual macros among them. Those that were not lost far more than any tuning would win.

These are CPU-ms, means of 15 refreshes, from two runs at different times. In the second the host was busier, and the plain ones show it.

| | before | after | what changed |
| --- | --- | --- | --- |
| plain ones, to compare | 0.4 to 1.6 | 0.8 to 2.3 | |
| `1 = 1`, `'All' = 'All' OR ...` | 2.8, 3.5 | 0.7, 0.8 | a cached plan |
| `interval '1' hour`, `date_trunc('minute', now())`, `to_timestamp(ms / 1000)` | 3.6, 4.6, 3.9 | 0.9, 0.6, 1.0 | a cached plan |
| `sensor LIKE 'active_power_0%'`, in which `_` is a wildcard, not grouped by sensor | 35 | 56 | nothing: it scans |
| the same, grouped by sensor | a scan too; not timed | 7.0 | checked on the groups |
| `value IS NOT NULL` | 7.7 | 4.7 | the same; both are still planned in full |
| `DISTINCT ON`, `count(DISTINCT turbine)`, a sum of averages, a pivot | 2.2, 1.4, 2.6, 2.3 | 1.4, 0.8, 1.7, 2.3 | [regrouped](../crates/query/src/template/steps/regroup.rs) without an operator |

**A mistake** that the test of templates caught: regrouping at first used the accumulators for many groups even where there is no key. Of no rows,
`bool_and` then gave true instead of null, since such an accumulator supposes that each group has had a row.

These still scan, at 6 to 14 ms: `stddev`, `avg(value / 1000)`, a key such as `site || '/' || turbine`, and
`extract(epoch from time) BETWEEN ...`. A `date_bin` whose origin moves with the window is planned in full.

## The analysts' `percentiles`

It cost 2.04 times DuckDB's CPU on an overloaded host, and nothing was changed for it. Here it cost 46 to 126 ms. With
`SET trefoil.routing = fewest_blocks` it cost 26 to 41 ms, in the next few minutes. `system.queries` showed why: the adaptive router had sent
a partition of some of them to `by_sensor`, for 900 blocks in place of 90. That is probably its answer to replicas that were late for want of
a core, which we did not confirm. So the miss might be the host's, we thought. On a quiet one it was 2.24, so that was wrong.

On the right layouts its profile is flat: reading blocks is a quarter, and page faults, wherever they fall, an eighth. The values still travel and are
merged once for each percentile, and by the profile doing that once would save about a tenth.
