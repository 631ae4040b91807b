# Reading the memtable as files are read

## The problem

With 40 minutes of history the whole fleet's reading took 7.7 of its 24 cores, and only about 1.4 of those were vector kernels. The last five to eleven minutes, which are [packed in the memtable](writing-once.md), took 2.5,
although they are a sixth of what first sights read. Each half minute of a site was a task of its own. It listed its series (0.4 cores), cut its bands for every strip, settled its cells, and was read as doubles.

## What changed

| change | why |
| --- | --- |
| A roster's packed chunks are read end to end, twelve at most | A strip then has 300 rows of digits, as in a file. Series are listed once, and cells settled once. |
| A stack's rows share their spans, and the window's ends are trimmed apart from cutting bands | Bands then repeat from strip to strip, even where a window ends within a second of uneven clocks. |
| A strip's pages are unpacked in one call | Scale, bounds and dispatch cost a page of ten rows more than its fields did. |
| Times come a row at a time | `last` and the window's ends made a call, two divisions and a borrow for each lane. |
| Plain frames go by the roster's strips too | One dead sensor in a hundred sent 15% of their blocks through a gather. One reader replaced two. |
| A filter on sensors and on a source's own tags takes whole columns | No series is looked at. |
| A sum's grids follow from known magnitudes | An overview tried the last sensor's grids first, and failed. |
| Buffers for reading are kept | A window was cleared whenever it grew again. |
| Codes that lie far apart are tallied, and sorted only if their taker needs that | A counter's batches were sorted, and sorted again when they met. |

A late frame is packed with those that came after it, so a joined strip is not in order of time, and `first` and `last` rely on that order. Sorting the frames would have cut pages into pieces.
Instead a band ends wherever a chunk overlaps those before it. That also lets frames whose clocks overlap share a strip.

## Measurements

All are CPU time of the store alone, on a virtual Intel host whose other cores had a load of 60 to 300. The example checks no answer. The model test of packed rows does, and passed 450 new seeds.

`partition --turbines 625 --sites 6 --uneven-clocks --shards 64 --panel-rate 1200 --seconds 2260 --live 80 --layout by_sensor`, for 64 such partitions. c3b6fcaa and the first eight changes ran in turn on one core.
Up to half of that core was stolen during seed 12, and a third during 13.

| seeds 12, 13, 14 | opening all dashboards, CPU-s | first sights, cores | refreshes, cores |
| --- | --- | --- | --- |
| AVX2, before | 636, 676, 681 | 5.9, 5.0, 6.4 | 4.8, 4.6, 6.9 |
| now | 567, 578, 561 | 5.2, 4.2, 5.3 | 4.7, 4.5, 6.2 |
| AVX-512, before | 574, 635, 642 | 5.4, 4.4, 5.6 | 4.8, 4.3, 6.1 |
| now | 498, 508, 563 | 4.9, 4.0, 4.8 | 4.6, **4.4**, 5.8 |

So **first sights gained 8 to 18%, and refreshes next to nothing.** The changes were built in three steps, which ran side by side with AVX2. These are CPU-seconds to open all dashboards:

| | seed 12 | 13 | 14 | overviews on `by_time`, seed 11 |
| --- | --- | --- | --- | --- |
| before | 521 | 647 | 603 | 70 |
| chunks end to end, shared spans, buffers | 468 | 568 | 525 | 53 |
| pages in one call, times by rows, grids | 459 | 553 | 514 | 50 |
| one reader, whole columns, times asked for ahead | 456 | 546 | 508 | 2% less |

Side by side, refreshes came out up to 7% *dearer* on seed 13, in every kind alike. The slowest program ends alone on its core, which flatters it. In profiles of that seed, reading fell by 8% beside the planning, which had not changed.

Tallying, in one pair on seed 11, took a ranking's first sight with a percentile from 14.9 ms a partition to 11.2, a table's from 2.4 to 2.3, and a chart's from 7.9 to **8.1**.

Handing the writer cells, and placing a lane's readings by stretches, took settling from 48.8 ns a row to 44.7 in `by_region`, and from 54.5 to 51.7 in `by_sensor`. `by_time` stayed at 60. That is one pair, of both changes.

## The distance to the roofline

With AVX2 (`--sights`, seed 21, before the third step), a mean with both extremes by 7 s takes 1.4 to 2.2 ns a row in files, and 1.1 to 2.0 packed. A count takes 0.4 to 0.7. **A prototype took 0.5 on a quicker host, so we are still at about three times that.**

| share of | first sights | refreshes |
| --- | --- | --- |
| vector kernels | 30% | under 10% |
| sketches | 12% | |
| uneven clocks' times | 7% | 2% |
| settling cells | 6% | 3% |
| copying from the kernel, and checksums | 5% | 4% |
| finding and fetching frames | 3% | 17% |
| planning, tiles and totals | 19% | 42% |

A refresh waits for memory. Each frame of each site is several misses of the cache, and its cells take 8 bytes. Only packing frames sooner would change that.

## Weighed, and not built

These shares are worked out from the grammar of the varied panels and from profiles, and were not measured.

| idea | why not |
| --- | --- |
| Histograms of cohorts by the minute | With an hour of history they would serve 28% of the rows that first sights read, and with a day about half. A pair stands for 8 rows, which now cost 10 ns, and the path that takes counted values costs 10 to 20 ns a pair. So they gain nothing without kernels for weighted exact sums. With those, a day's first sights would be about 40% cheaper. **That is the largest step left,** and it changes the files. |
| Arithmetic and its sum in one loop | 3% of first sights, for 48 more copies of the loop. |
| Stacks for an edge in files | About 0.1 cores of the fleet. |
| A coarser sketch, or a floor under its shift | A counter's values are all different, and cost ten times what a temperature's do. But a floor would blur readings between 49.9 and 50.1. |
| Times turned on their side in the cache | It would halve their cost and their memory, for a second cached form. |

## Wrong guesses

- **That long strips would make the packed memtable cheap for refreshes too.** An edge has ten rows, whatever the strip could have.
- **That the later steps would add up to a fifth.** Each removed what the profile showed, and the misses of the cache moved to the next load.
- The example ended at the first aggregate that the store declined, so some seeds could not be measured. It now counts those.
