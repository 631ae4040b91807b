# Where the time went

The tables up to release 0.3.0, newest first. [Where the time goes](where-the-time-goes.md) has the present ones.

The main job, with the whole fleet: 4.5 million rows, 1,200 varied panels and 5 studies a second. **This is six processes and the driver on one host, with six minutes of history,**
so no panel's window is full, most rows are still packed in memory, and a lost node's cores go to the others. The host had 32 virtual cores of an AMD EPYC without AVX-512, 128 GiB and ext4.

```sh
TREFOIL_MEMORY=8GiB scripts/time_spent.py record run --profile wide --panels varied --scenario loss --seed 81301 \
    --history 6m --warmup 60s --duration 25s --timeout 5s --check-time 4s
scripts/time_spent.py report run
```

The script samples `/proc`, `perf`, the metrics, `system.queries` and `system.replicas`. *Missed* in a p99 means that over 1% were refused or timed out.

## The table

This is 47a67726, whose changes to admission (4b939d10 and bf9b2823) were reverted afterwards. Three figures are those of seeds 81301 to 81303, and cores by kind are their mean.
No core was stolen, no checked answer was wrong, and the replicas agreed. [performance.md](../docs/performance.md) has each class's waits, beside 72c7a752's.

| | loading | steady panels | a node lost, until rebuilt |
| --- | --- | --- | --- |
| took | 32, 32, 33 s for 1.8 billion rows | 15.7, 14.0, 15.5 cores; p50 5.7, 5.7, 5.8 ms; p99 54, 41, 49 | 29, 29, 25 s; p50 10, 7.7, 8.3 ms; p99 334, 102, 161 |
| the limit | 3 s of CPU; 15 s of this disk for the bytes that we write | about 2 cores; 0.25 to 0.44 ms | 13 s |
| how it was counted | 50 ns a row, which a prototype takes for three replicas' arithmetic, on 32 cores; the disk's busy time | prototypes' prices: ingest 0.2 cores, bare messages 0.5, 16 million series refreshed at 45 ns 0.7, first sights at 0.4 ns a row at most 0.5; studies left out | the grace, and 1.1 billion rows copied and sorted at 34 ns on 12 idle cores |
| **the distance** | 3.3 to 3.8 times the CPU | 7 to 8 times the cores | 1.9 to 2.2 times as long |
| half, 90% and the last finished, s | nodes: 32/33/33, 32/33/33, 33/33/33 | it has no end; nodes use up to 2.9 cores each | replicas: 26/29/29, 20/24/28, 22/24/25 |
| cores computing | 7.1 | 11.8 | 18.4 |
| sending | 0.8, for 1,580 MB/s | 0.7, for 260 MB/s | 0.8 |
| in the file system | 0.5, for 360 MB/s | 0.5, for 66 MB/s | 0.8, for 190 MB/s |
| waking threads, and other kernel work | 1.3 | 1.7 | 1.9 |
| the driver | 4 | 1 | 1 |
| idle | 18 | 16 | 8 |
| waiting for what | neither cores nor the disk (44 to 52% busy): probably the driver, which has few writes in flight | a core, in bursts: 10 to 12 scan threads are queued on average | a core: 21 to 31 scan threads are queued, while sorting and flushing take 3 to 3.6 cores |
| why the last were last | no tail: the driver loads in rounds | more work: the slowest 1% need 77 to 116 ms of CPU at the median, and 33 to 44% are first sights | more work: most of the last replicas are larger than the median one. Panels' slowest 1% need 69 to 106 ms, and wait 0.14 to 0.52 s |

A cached panel's mean 6.2 ms in the node are 0.6 for its stamp, 0.1 of planning, 0.3 of routing and 5.0 of running. A new one's 18 are 0.6, 4.1, 1.2 and 12.

### What stands in the way

Scan threads take 9.2 of the steady cores, query threads 2.4, and ingest with its merging 2.9. No function has over 0.8, so no one change is left that would halve them. A profile of 736e7d9b with frame pointers (seed 81102) divides its 11.1 cores of scans:

| | cores, steady | in a loss (seed 81103) |
| --- | ---: | ---: |
| reading and adding packed rows in memory (`FrameReader::read`) | 2.6 | 2.7 |
| the same from segments (`StripReader::read`) | 0.3 | 2.0 |
| planning each partition's part, before any row is read | 1.7 | 1.8 |
| compacting states | 1.2 | 0.8 |
| copying memory | 0.7 | 0.7 |
| waking threads | 0.5 | 0.5 |

- **A wide panel pays for each partition:** a plan, tiles, a state and a merge. Keeping one state for all of a node's replicas would end that, and was not built.
- **A loss makes the donors flush,** so rows that were read from memory are read from files, while the stand-ins fill their tiles.
- **Work comes in bursts.** Threads queue while half of the cores are idle on average.

## The last changes

Single runs on seed 81201, one after another, with no steal and no wrong answer. The later two are drafts of what landed. The changes to plans were not timed by themselves.

| | steady: cores; those of scans | p99, ms | a node lost: missed | p99; a turbine's |
| --- | --- | ---: | ---: | --- |
| 736e7d9b | 16.2; 9.7 | 58 | 238 | 2,718; 122 |
| with [cheaper refreshes](late-batches-and-large-states.md) | 15.5; 9.7 | 53 | 3 | 1,251; 87 |
| with [three changes for a loss](cheap-panels-in-a-loss.md#on-the-whole-fleet) | 17.8; 10.8 | 75 | 0 | 1,246; 69 |

**None of this is beyond the noise:** on seed 81103, 736e7d9b itself missed only 2 in a loss, at a p99 of 1,648 ms.

**One codegen unit with thin LTO gained nothing that shows, and is not used.** These are three pairs in turns, on 736e7d9b with frame pointers and seeds 81101 to 81103. Their waits were lost to a fault in our script.

| | the default | one unit, thin LTO |
| --- | --- | --- |
| steady cores | 20.3, 17.1, 16.7 | 20.3, 18.2, 17.3 |
| loading, ns of CPU a row | 223, 199, 177 | 192, 189, 179 |
| the build, beside the other, on 32 cores | 9 minutes; 123 of CPU | 14 minutes; 108 of CPU |
| the program, MB | 299 | 202 |

Profile-guided optimisation was not tried. `cargo install` would need a stored profile, which each change of the code or the compiler outdates.

## Other scenarios

Single runs of 736e7d9b, with no steal and no wrong answer. The first three shared a cluster (seed 81203, with 45 s of warm-up for each), and so did the last two (81202, `ZONES=3`). `skew` and `capacity` were not run.

| | panels missed | p99 before, and during, ms | a turbine's; a region's | cores |
| --- | ---: | --- | --- | ---: |
| `hot` | none | 66, 28 | 13; 71 | 10.3 |
| `shift` | **2.5%** | 56, missed | 141; missed | 24.9 |
| `lag` | none | 75, **279** | 37; 655 | 20.2 |
| `restart`, before it was [paced](restarting-in-turn.md) | **17%** | 109, missed | missed; missed | 25.7 |
| `zone` | **3.8%** | 83, missed | 206; missed | 27.4 |

One run of d8f517a1, on seed 79201, was steady for nine minutes after its six of history. Its p50 was 6.7 ms and its p99 78.7, a region's **186**, on 18.5 cores. It missed 2 panels of 648,000.
**Its last windows of 10 s had a p99 of 116 to 157 ms,** so stages of 25 s flatter too.

**6e7019f is much later than the *v0.1.0* of [earlier comparisons](figures-of-0.2.0.md#against-v010),** which took ten times its cores. It runs under today's driver as `TREFOIL_BIN`, as 72c7a752 does.
Its fixed panels were compared only at the size of `shard`, though it once carried the whole fleet's.

## From c3b6fcaa to 55618dd0

Release builds of c3b6fcaa and 55618dd0 took turns on seeds 79101 to 79103.
None of the 1,100 to 1,700 panels and 220 to 260 studies checked in each run was wrong, and `trefoil verify` passed after each.

**The second run of 55618dd0 had 2.2 cores stolen** while steady and 0.9 in the loss. The third of c3b6fcaa had 0.4 and 1.1. No other had over 0.1 in those stages.

| | c3b6fcaa | 55618dd0 |
| --- | --- | --- |
| steady: panels' p50, ms | 6.5, 7.5, 7.3 | 5.5, 10.2, 5.8 |
| p99 | 91, 222, 110 | 53, 152, 50 |
| a turbine's; a site's | 24, 33, 34; 33, 44, 42 | 18, 62, 17; 23, 60, 24 |
| a region's; a model's | 182, 475, 243; 103, 409, 111 | 90, 298, 79; 63, 168, 53 |
| the fleet's | 277, 882, 395 | 112, 413, 111 |
| writes' | 22, 25, 26 | 19, 43, 18 |
| panels missed | none | none |
| the nodes' cores | 18.8, 20.3, 18.2 | 15.3, 20.0, 14.7 |
| a node lost: panels missed | 625, 516, 1,433 (1.3%, 1.3%, 2.8%) | 5, 528, 150 (0.02%, 1.7%, 0.5%) |
| a turbine's p99; a site's | 63, 67, 63; 96, 67, 117 | **102, 109, 111; 110, 201, 168** |
| a region's | missed | 3,281, missed, missed |
| rebuilt after, s, of which 10 are grace | 38, 33, 42 | 22, 25, 23 |
| loading, s | 56, 47, 55 | 31, 40, 40 |
| its CPU, ns a row | 229, 222, 239 | 172, 199, 221 |
| bytes a row | 2.86, 2.96, 2.88 | 2.93, 2.91, 3.02 |
| the fullest node's peak, GiB | 6.7, 6.8, 6.8 | 6.8, 6.8, 7.6 |

Every steady target holds in the two undisturbed runs. Two stolen cores were enough to break that. A loss is shorter and refuses less, but **cheap panels wait longer in it,** in all three pairs.

### The table of 55618dd0

This is 55618dd0. Three figures are those of the three seeds. Cores by kind are their mean, and other single figures the first seed's.

| | loading | steady panels | a node lost, until rebuilt |
| --- | --- | --- | --- |
| took | 31, 40, 40 s for 1.8 billion rows | 15.3, 20.0, 14.7 cores; p50 5.5, 10.2, 5.8 ms | 22, 25, 23 s |
| the limit | 3 s of CPU; 14 s of this disk for the bytes that we write | about 2 cores; 0.25 to 0.44 ms | 13 s |
| how it was counted | 50 ns a row, which a prototype takes for three replicas' arithmetic, on 32 cores; the disk's busy time | prototypes' prices: ingest 0.2 cores, bare messages 0.5, 16 million series refreshed at 45 ns 0.7, first sights at 0.4 ns a row at most 0.5; studies left out | the grace, and 1.1 billion rows copied and sorted at 34 ns on 12 idle cores |
| **the distance** | 3.4 to 4.4 times the CPU | 7 to 10 times the cores | 1.7 to 1.9 times as long |
| half, 90% and the last finished, s | 31/31/32, 39/39/41, 39/39/39 | it has no end; nodes use 2.4 to 2.7 cores each | replicas: 18/20/22, 19/23/25, 18/22/24, and in the third run one more, made at 32 to 38 s |
| cores computing | 7.2 | 13.7 | 20.4 |
| sending | 0.9, for 1,650 MB/s | 0.9, for 260 MB/s | 0.8 |
| in the file system | 0.5, for 380 MB/s | 0.5, for 68 MB/s | 0.8, for 217 MB/s |
| waking threads, and other kernel work | 0.9 | 1.9 | 2.3 |
| the driver | 4 | 1 | 1 |
| idle | 17 | 15 | 6 |
| waiting for what | neither cores nor the disk (45% busy): probably the driver, which has few writes in flight | a core, in bursts: 11 scan threads are queued on average | a core: 38 scan threads are queued, while sorting and flushing take 4 cores |
| why the last were last | no tail: the driver loads in rounds | more work: the slowest 1% need 104 to 112 ms of CPU at the median, and 30 to 55% are first sights | panels' slowest 1% need 89 ms and wait 2.9 s |

A cached panel's mean 6.3 ms in the node are 0.6 for its stamp, 0.1 of planning, 0.3 of routing and 5.1 of running. A new one's 18 are 0.6, 4.3, 1.0 and 12.
Scan threads take 9.3 cores, query threads 2.3, and the threads of ingest and merging about 3.3. The profile is flat: copying memory 1.2 cores, the allocator 0.8, `FrameReader::read` 0.6, and nothing else of ours over 0.3.

| | share of the replicas' CPU | mean ms, cached | at first sight | the same at c3b6fcaa |
| --- | --- | --- | --- | --- |
| the fleet, with some scopes named through `fleet_assets` | 51% | 11.5 | 57 | 13.6, 101 |
| a region | 27% | 18.0 | 69 | 19.7, 85 |
| a model | 11% | 9.2 | 44 | 10.0, 45 |
| a site | 10% | 1.6 | 4.5 | 1.8, 8.1 |
| a turbine | 1% | 0.5 | 1.2 | 0.5, 1.1 |

**Refreshes of wide panels are two thirds of the replicas' work, and became only 8 to 15% cheaper.** Percentiles are 7% of the panels and 21% of that work.

## An hour of history

One run of 02802a1f, on seed 83417 and an Intel host with AVX-512. Its disk was too small for the table, so nodes 1 to 3 had their files on ext4 and nodes 4 to 6 in memory.
1.7 cores were stolen while loading, and 0.2 later. None of 1,979 panels and 809 studies was wrong, nor the totals of 22 billion rows. We stopped `trefoil verify` after two minutes, so digests were not compared.

| | loading | steady panels | a node lost, until rebuilt |
| --- | --- | --- | --- |
| took | 411 s for 18.2 billion rows, 397 ns of CPU each | 27 cores; p50 18 ms; **4.6% missed** | 597 s; **4.5% missed** |
| the limit | 28 s of CPU, at 50 ns a row; 240 s of this disk's busy time | about 2 cores, counted as above for six minutes | 14 billion rows at 34 ns on 12 idle cores: 40 s, after the grace |
| half, 90% and the last finished, s | 410, 410, 411 | it has no end | replicas: 193, 488, 598 |
| cores computing; sending; in the file system; idle | 15.4; 1.1; 0.8; 7.8 | 23.1; 0.8; 1.6; 3.6 | 22.8; 0.7; 1.6; 3.8 |
| waiting for what | the disk was 58% busy | a core: 56 scan threads queued, beside 19 that ran | a core: 41 scan threads queued, and 6 of the sort |
| why the last were last | no tail | more work, at the lowest rank: the slowest 1% need 141 ms of CPU at the median, and take 2.6 s | the sort had only 1.3 cores; the last were `by_time`, on the disk |

**This is far worse than earlier runs, and we do not know why.** 27786b8d had 0.08% time out [with an hour](figures-of-0.2.0.md), on 29.5 cores with all files in memory, and c3b6fcaa missed 11 of 72,000 with forty minutes. There was no time for a second run. The suspects:

- **The split of the files.** The three nodes on the disk took 5.3 cores each and the others 3.7, and one of the three was last for every one of the slowest 1%. They read only 2.6 MB/s from it, so the cost would lie in the file system and the cache.
- **The rules for overload** that [were then taken out](prices-before-planning.md). Nine in ten of the misses were refusals, beside 3.6 idle cores, and a refused panel never gets the tiles that would make it cheap.
- **The scheduler** serves the shortest first, so on a nearly full host the dear panels get almost nothing. That is by design, and a turbine's p99 stayed at 73 ms.

**Sorting in spare time has a price here.** There is never spare time, so the sort slept for most of ten minutes, where forty minutes of history had been sorted in three. But the loss refused no larger share than the steady stage, and no write.
Studies paid: 23% were missed, against 12%.

## Forty minutes of history

One run of c3b6fcaa, on seed 79001 and an Intel host with AVX-512, with at most 0.3 cores stolen. **It was not repeated on later commits, and shows how much six minutes flatter.** No answer was wrong, and the replicas agreed.

- Steady, for 60 s: 24 cores, p50 8.7 ms, p99 272. A turbine's was 36, a site's 48, a region's 1,014, a model's 400 and the fleet's 1,373. It missed 11 panels of 72,000.
- A cached panel took 8.7 ms of CPU (median 0.5), and a new one 64 (2.1). The slowest 1% needed 251 ms at the median.
- A loss refused 2.9% over the 188 s of the rebuild. The lost node's files were deleted just after its loss, to make room. Loading took 285 s, with the disk 91% busy.

## Other loads

Single runs with frame pointers, on the same seeds but **not in turns.** The later program is 87949f1a merged with 96c8884e. No answer was wrong.

| | c3b6fcaa | later |
| --- | --- | --- |
| `--panels joined`, seed 79001 | 62% missed: 12 cores printed lists of floats as text | none missed, 21.9 cores, p99 252 ms; the joined kinds 146 to 322, and the fleet's up to 1,288 |
| `--panels mixed`, 79001 | none missed, 22.9 cores, p99 373; `events` took 24% of the replicas' CPU | not run |
| `burst`, 79002 | 18% missed; a turbine's p50 1,514 ms, nearly all for a connection; p99 afterwards 1,419 | 24% missed, **over 1% of turbines' too;** their p50 66; afterwards 105 |
| `shift`, 79002 | 3.4% missed, beside 4.7 idle cores | not run |
| `loss` with `PIN=5`, 79003 | 3.2% missed; a turbine's p99 89; rebuilt after 41 s | **5.7% missed; 341;** 26 s. From 0.8 to 2.2 cores were stolen |

In a burst about half of the plans are new, and planning one takes 36 ms.

## Each change

- **[Placement](partners.md), with small fixes to shedding (0ad498da),** made 32 replicas anew where there had been 44. With `PIN=5` the rebuild ended after 27 s, not 41, and 2.8% were missed, not 3.2%.
  On shared cores (seed 78503) it was 34 s for 40, and 1.0% for 2.0%. That run's steady stage was worse: 22.1 cores for 19.7. These are single runs, not in turns.
- **No setting of the scheduler's priorities beat that commit's own** beyond the noise: of seven, which took turns for 170 s, from 0.60 to 1.06% of the panels took over 100 ms, and with its own 0.63%.
- **No other change was measured by itself on the whole fleet.** Their own entries have smaller measurements. We meant to compare six programs side by side, among them 72c7a752 and one with one codegen unit and thin LTO.
  Seven builds at once did not end in the 14 minutes that we gave them, so there are no figures. The libraries alone take 6 minutes of 32 cores, and two programs 4 more.

**`trefoil verify` once failed after two losses at 59645a67,** on seeds 78501 and 78503, and its message was not kept. In just those runs a 45th replica appeared about when it ran, and a replica with no result fails it.
It has passed after all 12 losses since, three of them on those seeds, so the cause is still not known. No digests were seen to differ. It now asks the replica that has taken a moved one's place (8b664c97).

## Earlier changes

From eade15ee to 59645a67, on seeds 78501 to 78503, the p99 went from 917, 493, 340 ms to 64, 74, 108, and the cores from 26.9, 26.4, 25.0 to 17.9, 18.2, 20.2.
The runs below had frame pointers, and no `--scenario loss` unless it says so. A cell has one figure for each seed. *Missed* in a p99 means that over 1% were refused or timed out.
No checked answer was wrong. The host is about nine tenths busy, so three more cores of work double the p99, and a seed or a run moves the figures more than most changes do.

| | panels' p50, ms | p99 | a turbine's p99 | a site's | panels missed | studies missed | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Seeds 78101 to 78103,** `--warmup 60s --duration 30s`, in turns | | | | | of 36,000 | of 150 | |
| 27786b8d | 21, 29, 24 | 547, 706, 524 | 111, 162, 127 | 196, 242, 158 | 50, 8, 14 | 2, 0, 0 | 26.8, 27.6, 28.1 |
| eade15ee | 15, 15, 25 | 461, 320, 715 | 109, 83, 150 | 145, 128, 185 | 5, 6, 36 | 0, 0, 2 | 24.8, 24.8, 28.3 |
| **Seeds 78201 to 78203,** `--warmup 45s --duration 25s`; the first three in turns | | | | | of 30,000 | of 125 | |
| eade15ee | 19, 24, 32 | 464, 422, 1,108 | 111, 120, 169 | 164, 161, 289 | 32, 50, 158 | 1, 1, 0 | 25.7, 27.1, 28.9 |
| with only the first [scheduler](one-scheduler.md), daa1024c | 9, 14, 20 | 125, 431, 2,523 | 45, 62, 111 | 59, 97, 171 | 2, 78, 228 | 7, 23, 20 | 22.7, 27.1, 28.1 |
| with only the first [pages](pages.md), 8e79844c; first two seeds | 14, 32 | 337, missed | 83, 362 | 113, 499 | 22, 468 | 0, 10 | 24.9, 29.2 |
| ac9bf817 with 4151d296; first and third seeds, later | 12, 14 | 711, 1,968 | 45, 53 | 77, 142 | 102, 203 | 42, 12 | 26.8, 27.5 |
| **Seeds 78401 and 78402,** the same, in turns; up to 1.3 cores stolen | | | | | of 30,000 | of 125 | |
| before pages, 0c39272e | 16, 18 | 4,916, 2,035 | 88, 168 | 167, 263 | 289, 224 | 34, 32 | 26.1, 25.5 |
| with pages, ac9bf817 | 16, 15 | missed, missed | 99, 119 | 192, 188 | 643, 419 | 25, 22 | 26.1, 26.7 |

- **The fixes between 27786b8d and eade15ee cost nothing that shows.** The later one was quicker in two pairs of three.
- **The first scheduler halved cheap panels' waits, and starved dear panels and studies.** Inside a node, cached panels with under 2 ms of work went from a p99 of 67 to 94 ms to one of 28 to 47.
  A stamp's mean went from 2.9 to 4.7 ms to 1.2 to 2.3. With a node lost (one run), a turbine's p99 was 268 ms, against 2,600 to 3,000 on other seeds, and 12% were missed, against 8 to 9%.
- **Pages gained nothing here,** with AVX2 and six minutes of history. `store::aggregate` and `kernels::lanes` fell by 2.3 cores, and `store::segment` and `store::memtable` rose by 3.0. `PagedBlock::read` took 2.7.
  A row took 3.8 to 4.0 bytes, against 2.6 to 2.8. In one run of 8e79844c a node reached 10.3 GiB of its 8; no later run passed 6.8.
- **Planning in the node and prices from profiles** took a new panel's planning from 20 to 33 ms to 9 to 10, and its routing from 15 to 25 to 2 to 3. The scheduler alone had brought them to 13 to 24 and 7 to 13.

## Wrong guesses

- We took the tail for cheap panels that queue. That held under overload with an hour of history. Here at most 17 of the slowest 310 had under 10 ms of work.
- We took planning for a large cost. At eade15ee it was 0.55 cores, and quotes and routing 0.5. They cost a new panel some 30 ms of waiting.
- The driver's own figure for the nodes' cores is sometimes five sixths of the truth in the stage before a loss, probably because the lost node is gone when that stage's end is read. All figures here are sums over threads.
- A warm-up of 45 s is too short: the first 10 s that were measured were often the worst.
- We put a loss's refusals down to cold caches and uneven nodes. With even nodes they remain, and are worst while the copies are sorted.
