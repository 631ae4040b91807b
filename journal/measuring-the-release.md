# Measuring 0.2.0

[performance.md](../docs/performance.md) has the figures and commands. This is what else the runs showed. No seed had been used in tuning.

## The whole fleet, step by step

Varied panels at 1,200 a second, with ten minutes of history, on quiet hosts of 32 cores. The first two rows alternated, with seed 90217.

| | panels missed | panels a CPU-second | writes' p99, ms |
| --- | --- | --- | --- |
| 9b22ba1 | 86%, 49%, 42% | not known, 20.7, 23.5 | 1,159, 189, 178 |
| 6bcc8bb | 4.1%, 4.7%, 3.2% | 38.4, 38.6, 38.6 | 209, 218, 182 |
| 9b22ba1, seeds 74601 to 74603 | 48%, 51%, 53% | 20.9, 19.9, 18.8 | 207, 202, 191 |
| 0.2.0 (9cdc2146), in turns with it | 0.01%, 0.14%, 1.04% | 58, 42, 41 | 48, 60, 62 |

The release's three runs differ far more than three of one seed did, so one seed is no measure of a version. The worst was also the one whose backlog of merges rose, from 1 to 355 segments, where in the others it fell to nothing.
We did not part the seed's share in that from the merges'. Each run had 900 to 1,800 of its panels checked, 100 or more studies and the totals of all its rows, and all digests agreed.

With a node lost, the release missed none of a turbine's panels, 0.2% of a site's, 21% of a region's, 18% of a model's and 48% of the fleet's. The rebuild ran from 10 s to 60 s, and the longest write took 373 ms.
Its search for the capacity failed at 1,200, 600 and 424 panels a second, and held at 300, 357 and 389. So the tail passes its target with more than half of the host idle.

## An hour of history

We expected an hour to cost far more than ten minutes. On bf39f63e, whose engine is that of 6bcc8bb, it missed 7.0% in place of 4%, at 36.4 panels a CPU-second. But the host was full either way,
and the dearest panels are the ones refused, so this does not say what answering them all would cost.

| class | turbine | site | region | model | fleet | drop-down | studies |
| --- | --- | --- | --- | --- | --- | --- | --- |
| missed | 0.03% | 0.8% | 17% | 17% | 34% | 12% | 28% |

Loading 19 billion rows took 592 s, at 582 ns of CPU each, and left 52 GB in the nodes' folders. The backlog of merges then fell to nothing under the panels. A row ended at 1.93 bytes, and the fullest node peaked at 5.9 GiB.
The run takes 15 minutes, and there was no time to repeat it on the release.

## What misled us

**The hosts differ.** Tuning was done on an EPYC with AVX-512, which loaded 55 million rows a second into tmpfs. The quiet hosts that we looked at had only AVX2, and loaded 32 to 41 million onto a disk. Nobody had checked until the last day.

**A search for the capacity begins cold.** Its first probe has only `--step` of warm-up, straight after loading. On 34b06095 (seed 66211, `--panel-rate 400 --pools 4`), the first two probes, at 400 and 800 varied panels a second,
each missed over 1%. Every later one held, up to 367 on 11.8 cores, and a search never goes back above a rate that failed. So that is a lower bound. Use `--scenario steady,capacity`.
On d0e001a7, while the host's other tenants took four of its cores, a search ended at 58 a second, and the stages at 58 and 35 then failed too. A node lost in that run stalled a panel for 2.2 s.

**Refusals beside idle cores.** `mixed` on d0e001a7 refused 5.9% of its panels while the nodes used 23 cores of 32. Of the fleet's `events`, 60 of 70 were missed. This was not traced.

**Three answers that were not wrong.** In a rehearsal, DuckDB and ClickHouse agreed with each other and differed from Trefoil on three panels. Each difference was exactly one correction.
The driver withholds the corrections of a write whose outcome is unknown, but the tape that feeds the peers does not know of that. That run's report was not kept, so we made such writes by killing nodes.
With one or two of them, as many sites differed from the tape, over a few minutes each, while the driver's own check passed. With none, all 93,000 sums of three runs agreed. `cargo xtask peers` now stops if its report shows such a write.

**A live row's cost depends on what shares the nodes.** One partition on four nodes pays alone for their idling, their fsyncs and their stamps. So its 1,500 ns would make 6.8 cores for the whole fleet, whose profile showed about 3.8.

**The peers' ratios move with the host's load.** The first of the three runs met a load of 270, and the last one of 30 to 60. The first was also the worst for Trefoil, whose six nodes wake one another for each query. The seeds differ too.

## An hour on the release

The crowded host ran it once nothing else did, [with these results](figures-of-0.2.0.md#an-hour-of-history). The p99 of each 10 s fell from 444 ms to between 147 and 269, and the backlog of merges went from 214 to 10. So the cold start had not quite ended after 80 s.
The peak was 6.63 GiB, and memory stood still over the last two thirds. 1,878 panels and 585 studies were checked.
