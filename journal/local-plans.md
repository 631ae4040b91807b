# Joins and windows on the replicas

## The problem

On the whole fleet, 34 of 119 studies took over five seconds or were refused. A join or a window brought all its rows to one worker: through an IPC stream, a socket, the asking node, and another stream and socket.
There they were hashed or sorted in tables far larger than the processor's cache. A power curve cost 180 ns for each row that it read, of which decoding is about 3.

## The options

1. **Teach the store pairs of series,** as a kind of aggregate. That could reach 5 ns a row, but only for inner joins of two sensors, and windows would need another design. Not built.
2. **Have each replica claim its turbines, and check afterwards,** as [outer aggregates](outer-aggregates.md) do. An outer join or a window may have sent wrong rows by then. Not built.
3. **Prove beforehand that the partitions are apart, and send the replicas that part of the finished plan.** Chosen. The [directory of tags](directory-of-tags.md) already has each partition's values at a stamp,
   so the proof takes no round trip. One rule covers joins, windows and groupings in any combination: some of the table's columns are among the keys of all of them.

The same columns let a replica cut its rows into *pieces* of about 65,000 kept rows. That bounds memory without spilling, and keeps each step short, which a node requires. Time is cut at multiples of five minutes, since a run is decoded from its start.
Otherwise a tag is cut into ranges, and into fewer if an estimate shows that each would open many blocks.

## Figures

Milliseconds of CPU in three nodes and their workers, as medians of nine queries with other times each. The table had 1,250 turbines in two shards, and 15 minutes. The host had a load of about 90 on 32 cores. The first two columns
had the same files and the same answers. The third is from a later hour, with the table loaded again, and `extract` shows how much of its gain is only the host's.

| study | rows read | 39a38d22 | local plans and new operators | and by runs | mostly by |
| --- | ---: | ---: | ---: | ---: | --- |
| power curve of a site | 520,000 | 100 | 30 | 27 | pieces, timelines |
| the same of all turbines | 1,900,000 | 359 | 98 | 77 | the same |
| correlation | 2,100,000 | 277 | 116 | 85 | the same, and no pruning |
| steps of one turbine | 92,000 | 29 | 13 | | a cached plan sorts on words |
| highest row of each day, by `row_number` | 940,000 | 574 | 59 | 40 | `date_trunc`, leading rows |
| episodes | 260,000 | 49 | 41 | 26 | pieces |
| means after events | 520,000 | 82 | 54 | | pieces, adding intervals |
| two percentiles by site | 940,000 | 56 | 34 | | counting |
| the same by turbine | 940,000 | 53 | 53 | | |
| the same by sensor, for 1.5 s | 210,000 | 44 | 49 | 33 | |
| `extract`, which these changes hardly touch | 210,000 | 64 | 69 | 36 | |
| as TSBS's `double-groupby-1`: 40,000 hosts, 520,000 groups | 5,800,000 | 249 | 230 | | |
| as its `double-groupby-5` | 5,800,000 | 3,235 | 1,901 | | whole groups in pieces, no pruning |

The changes were not built one at a time, so the last column is read from profiles.

- **Timelines.** A join on a time deals its kept side out by the other keys, and hashes once for each run. The other side mostly finds its next match in the next place.
- **Leading rows.** Under `row_number() <= k` or `rank() <= k`, the sort keeps only each partition's first `k` by one selection, and sorts those. A window also does its own sort, and so gathers its rows once.
- **`date_trunc` with a zone** took 400 ns a row. It is now worked out once for each local hour that a run passes through.
- **No pruning.** One sensor of some turbines was run first, to find the turbines and times of the other side, which already had the same. `double-groupby` worked out its 520,000 groups to prune a table of 40,000 rows, and threw them away as too many.
- **Counting.** A percentile counts its values in a hash table from 1,024 on, where it had sorted them from 262,144 on. Values that do not repeat soon stop being looked for.

On the whole fleet, 11 of 130 studies are now missed, and ten of those are percentiles. Just before this change it was 25 of 119, of which 15 were. Each is one run on saturated cores, and panels became cheaper between them too.

**The bar against the peers is missed:** at 1,000 turbines, studies take 2.06 times the better tuned peer's CPU, where it asks for 0.5. The host's load was 250 to 450, which costs six processes more than it costs one thread.

| ms | ours | peer | | ours | peer |
| --- | ---: | ---: | --- | ---: | ---: |
| `steps` | 19 | 30 | `extract` | 24 | 12 |
| `export` | 8 | 7 | `after_events` | 38 | 17 |
| `threshold` | 14 | 10 | `quantiles` | 27 | 11 |
| `power_curve` | 24 | 13 | `percentiles` | 59 | 13 |
| `episodes` | 24 | 12 | `daily_peaks` | 58 | 7 |
| `correlation` | 28 | 14 | | | |

`daily_peaks` was not profiled there. It names several time zones, for each of which every process may have to build DataFusion's states.

## What went wrong

A plan's root was taken to be unordered if DataFusion said so. But a projection that drops the sort's keys has no order in its eyes, and `DISTINCT ON ... ORDER BY` was sorted within each piece.
The new differential trial found that in its sixth seed. A sort now moves only beneath a window's barrier.

The first timelines searched whenever a run differed at all from the kept one. Most runs lack a reading somewhere, so that was the usual case.

## The distance to the roofline

A power curve now takes 40 ns a row, where decoding takes about 3 and adding 1. The rest is a dozen passes over Arrow arrays, none above 7%: a time and a tag's code are spelled out for each row, and then found to be runs again.
Only operators that keep runs would remove that. A worker also plans each such query afresh, which is about 6 ms.

A percentile of one moment takes 150 to 200 ns a row. Each series' run of 30 is opened for one or two values, and two percentiles of one column still travel twice.

A window over several days is not local, since a turbine's rows are then in several partitions. Nor is anything in a window in which one of the wanted turbines has moved to another shard.
