# Why the whole fleet collapsed, and what each remedy was worth

## The runs

Six nodes of 8 GiB and the driver ran on one 32-core host, ahead of compilers that took what was left. Each row is one run, with
`--profile wide --panels varied --seed 48113 --history 4m --warmup 35s --duration 25s --timeout 5s`, and 1,200 panels a second. The last two had 45 and 55 s of warm-up.
All were saturated, at 26.5 to 28 cores. No checked answer was wrong. [measuring-the-release.md](measuring-the-release.md) has the comparison on a quiet host.

| code, each with what is above it | missed | p50, ms |
| --- | ---: | ---: |
| before | 67% | |
| constants out of keys, outer aggregates on replicas, the directory of tags, frames, merging by runs | 38% | 2,052 |
| the vector engine | 38% | 172 |
| patches, differences, and fewer detours | 33% | 60 |
| smaller cache entries, and a shedder that refused too little | 11% | 3,324 |
| the same, with `trefoil.routing = fewest_blocks` and 16 GiB, as an experiment | 1.8% | 51 |
| scans stay at home when busy, tiles get more room, and the shedder is mended | 15% | 25 |

The first row is from an earlier run, on a quiet host, of a burst to that rate.

Compilers and tests shared the host, so single rows differ by more than some remedies are worth.

## The wrong guess

The model said that rows were the cost, and the vector engine made them four times cheaper. It did not change the share that was missed.
Even at 450 panels a second, 9% were missed on 25 cores. The cluster was in a cycle, and not at a level of cost:

1. All 12,000 panels open cold, which takes about 400 CPU-seconds.
2. Cache entries averaged 15 to 30 kB, so a node's 870 MB held too few, and a refresh cost a first sight.
3. A busy node's scans left for other layouts, where they were cold, read up to twenty times the blocks, and made a second entry.
4. A panel that was refused never became warm.

A slice of two partitions shows none of this. It was found only by running the whole fleet every ten minutes, which takes two and a half.

## Corrections

Even with room in the cache, a refresh of a wide panel read most of its last five minutes. A full-size partition gets seven corrections a second, up to 300 s old, and each
voided a tile for all of the panel's series. So `k` sensors cost `k` squared. [Patches](what-tiles-keep.md) read only the corrected groups, which does nothing for one sensor in one group,
and made `by_time` worse: an overview of a region went from 4,700 blocks to 9,600.

A replica now remembers the old and new values of each row of a small write, beside the boxes that it keeps anyway. A refresh adds the new row to the cached cell and takes the old one out,
which exact sums, counts, moments and exact sketches allow. An extreme allows it unless the old row may have been that extreme; the cell is then patched. Reading both versions of the row
from the files was considered, and would have cost two blocks for each correction.

In the store's test, a refresh after a correction went from 62 blocks to 1, which is the memtable's. Its gain on the whole fleet was not measured apart. Tables with text or over eight values, and writes of over 32 rows, still take patches.

## The distance to the roofline, and the next bottlenecks

The last run answered 1,020 panels a second on 28 cores. Ingest and merges took 5, where they had taken 8. Panels took 21, which is 21 ms each, against a floor of 6.3 with a whole day of history.

| cores | what | the lead |
| ---: | --- | --- |
| 14.4 | scans in the queue | A quarter of the panels take nine tenths of it. The last five minutes are in runs of 30 rows, where a row costs 5 to 11 ns, and a window's trailing edge is decoded again at each refresh. |
| 6.7 | query threads | Over 6 ms for each answer, with a flat profile. A partition costs about 120 µs besides its reading. |
| 1.9 | analysts | Joins and percentiles bring their rows to one node. |
| 1.1 | the governor | A node held 7.4 GB, of which its shares account for 1.9. So it purged without pause. The rest is not traced: long-lived cache entries among scratch space, in the heaps of many threads, are the suspect. |

## The second round

The same host and seed, again one run each and beside compilers. The first three had 6 minutes of history and 45 s of warm-up, which still lies in the cold start. The last three had 5 minutes and 90 s, which flatters them.

| code, each with what is above it | missed | p99, ms | cores |
| --- | ---: | ---: | ---: |
| 39a38d2 | 12% | missed | 25.7 |
| [plates](plates.md) for the edges | 14% | missed | 26.6 |
| [one heap](one-heap-for-many-threads.md), and [only changed buckets](what-replicas-send.md) | 5.7% | missed | 27.4 |
| [cheaper first sights](first-sights.md), [local plans](local-plans.md), and layouts evened out | 0.5% | 1,563 | 26.8 |
| tiles borrow free memory | 0.01% | 280 | 24.0 |
| 6bcc8bb, with little else on the host | none | 173 | 23.2 |

The last but one is void: it gave four [wrong answers](bugs/queries/clock-of-another-page.md), which no smaller test had shown. In the last, 2,679 panels were checked, and none was wrong.

The two largest steps were both memory, and not arithmetic. A panel that is evicted costs a first sight at each refresh.
A panel still takes about 15 ms of CPU, against a floor of 6.3 with a whole day of history. An hour of history was not run.
This is also the seed that all the tuning used. With a new one, ten minutes and another host, [the same code missed 3 to 5%](measuring-the-release.md).
Of the last run's cores, reading segments took 3.3, the node that was asked 3.2, plates 2.3 and the replicas' planning 1.8. The allocator took 1.6, within those and elsewhere.
