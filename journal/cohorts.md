# Cohorts: making a cold replica cheap

## The problem

`wide` kept most of its targets until a node was lost, and then refused 12.5% of its panels. That was with three minutes of history. A
fleet-wide panel that falls back to another layout must read every page of summaries in its window, since each holds a few of its
series. For an hour that is 17,000 pages in each partition, for each of some 190 panels, all within ten seconds. For a day it cannot be done.

A profile of the healthy cluster had no peak either. Of 14 cores in queries, the largest costs were all misses of the processor's
caches: picking one row in 120 out of the buffer (2.0 cores), walking the list of its chunks (about 1.2), and allocating (0.6).

## Options

These were weighed by counting. Only the last was built.

| design | why not |
| --- | --- |
| Keep the second-choice replica's tiles warm | It doubles the cost of a healthy cluster, in the dearer layout, to save ten seconds. A new replica, a restart and a new dashboard are still cold. |
| Put every replica's pages in the order of `by_sensor` | Pages are also the frames that blocks are decoded by, so a scan of one region would need 120 pages where it needs one. |
| Cache a tile for *all* sensors at once, and cut each panel out of it | Any correction in the partition voids it, and there are seven a second. |
| Sort the buffer by sensor as rows are applied | It taxes every write on every replica, and does nothing for segments. |
| **Summarise sets of series, in the segments and in the buffer** | |

Which sets? The table already says what its queries filter by: the tags that lead its layouts, and those that it is sharded by. Series that
agree in those are a *cohort*. Here that is all but the turbine, and makes 96,000 cohorts of 4.8 million series. Four classes of panel, 53% of
them all, never look inside one.

A cohort goes by the name of its first series. So filters, groups, pages and the correction of summaries by marks all work on cohorts
as they stand, and the change is mostly one more loop. A segment gets *tiers* of 10 s, a minute and five minutes, where a cohort has 16 series or more. Ten
seconds matters: without it both edges of a window are up to a minute of rows, in the wrong layout. A chunk of the buffer is condensed by the first query that wants it.

## What it gave

One partition of `wide` with an hour of history, and its share of the dashboards, scaled to all 64:

```sh
cargo run --release -p trefoil-store --example partition -- \
    --turbines 625 --seconds 3750 --live 130 --panel-rate 1200 --shards 64
```

*Without* is the same table sharded by all its tags, so that each series is its own cohort. The machine was overloaded, and less so in the second
run: applying, which did not change, took 42 ns a row and then 21. **So halve the gains** in `by_region`. The blocks are exact.

| | layout | first refresh: blocks | CPU-s | later ones: cores |
| --- | --- | --- | --- | --- |
| `fleet_sensor` | `by_region`, its fallback | 3,988 → **109** | 398 → **23** | 8.2 → 2.9 |
| | `by_sensor` | 60 → 26 | 87 → 17 | 2.4 → 1.3 |
| `region_model` | `by_region` | 76 → 12 | 30 → 3.7 | 1.8 → 0.5 |
| `site_sensor` | `by_region`, its fallback | 2,615 → 122 | 14 → 1.4 | 0.4 → 0.2 |
| `top_ten`, which names turbines | `by_region`, its fallback | 1,835 → 1,893 | 135 → 74 | 5.1 → 4.3 |

The price is 3.4% of the disk (0.867 to 0.896 bytes a row), and one more pass over the rows of a flush or a merge. `shard` and `deep`, whose cohorts are
small, mostly have no tiers and pay nothing. A lost node takes a sixth of the first column's work. What is left is `top_ten` and `turbine`.

## The long tail

| found | done |
| --- | --- |
| Every query looked at the time of each of 300 chunks and 50 segments, through a pointer | The times lie in the list itself. |
| A ranking's 3,000 groups were strings, each counted, hashed, copied and freed on two nodes | They are plain bytes, side by side. |
| To find one sensor of one model, each of the sensor's series had its model looked up: 625 misses | Postings are runs, and are intersected. |
| An edge tested all 650 stripes of its segment | They are in order of group, and are searched. |
| An edge between two instants read the pages of 9,000 series, to find no row | It looks at the block's times first. |
| With an hour of history, tiles of rankings alone would have taken 2.4 GB (counted), of the 1.9 GB that six nodes had | Cells are packed into three fifths, and slabs get more of the cache. |
| Corrections left small segments, and each tile that was worked out again opened them all | A cheap merge waits for nothing. |
| Sorting the copies took 8 cores of a quarter of `wide`, as much as everything else | A node that is being queried sorts one piece at a time. |

## On the whole fleet

With all of that, `wide` refused nothing after a loss. But the host was full while the copies were checked and sorted, and large panels ran at nearly the priority of that work: 4 against 5.
Making it 2 against 10, and the analysts' 13, was the last change. The worst 10 s after the first were 412 ms before it and 222 ms after, in one run each, the second with five times the
history. [earlier-figures.md](earlier-figures.md#the-whole-fleet) has the figures.

## Wrong guesses

- **Huge pages.** With so many misses in a virtual machine, they seemed sure to help. Queries took 12.4 cores without and 12.7 with, one run each, and the
  fullest node grew from 3.9 to 4.6 GiB.
- **That cohorts would halve the healthy cost.** On a busy host it went from 14.3 cores to 12.4. A condensed chunk is still nine misses, and there are still
  1,400 new chunks a second for each panel to visit. Larger chunks would have fewer, but `top_ten` skips whole chunks of other models.
- **That three minutes of history would do.** No window of an hour has a trailing edge until there is an hour, and the tiles of rankings fitted the cache.
  A quarter of the fleet in a quarter of the shards (`--turbines 10000 --sites 100 --shards 16 --history 62m`) has partitions of the right size, and loads in under three minutes.

## Can the tests fail?

Ten bugs were planted in turn. The random test of shortcuts, on a table with large cohorts, and one that replaces a cohort's extremes caught seven. They missed
using a cohort for a filter on another tag, for a grouping by one, and using a stem when its last tag matters. The test now asks those questions on purpose, and all ten are caught.
