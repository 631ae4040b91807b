# Where the time goes

The main job, with the whole fleet: 4.5 million rows, 1,200 varied panels and 5 studies a second. **This is six processes and the driver on one host, with six minutes of history,**
so no panel's window is full, nothing is read from disk, and a lost node's cores go to the others. It was a quiet 32-core host: virtual AMD EPYC without AVX-512, 128 GiB and ext4.

```sh
TREFOIL_MEMORY=8GiB scripts/time_spent.py record run --profile wide --panels varied --scenario loss --seed 78501 \
    --history 6m --warmup 60s --duration 25s --timeout 5s --check-time 4s
scripts/time_spent.py report run
```

The script samples `/proc`, `perf`, the metrics, `system.queries` and `system.replicas`. Release builds of eade15ee and 59645a67 took turns on seeds 78501 to 78503, and at most 0.3 cores were stolen.
None of the 1,400 to 1,900 panels and about 260 studies checked in each run was wrong, nor were the totals of its 2.4 billion rows or more.

**`trefoil verify` failed after two of the three runs of 59645a67** (seeds 78501 and 78503), and after none of eade15ee. Its message was not kept, so the cause is not known.
In just those two runs a 45th replica appeared 64 to 66 s after the loss, about when `verify` ran, and a replica with no result or no vote fails it. Digests that differ are not ruled out.
It did not recur on a slower host, in a build of e001b171 with its assertions: once with the whole fleet on seed 78501, and on three slices. In two of those `verify` ran again and again from soon after the loss.
It failed only during the rebuild, with "not compared" for the lost node's replicas, and every digest that it compared agreed. That whole fleet, at 600 panels a second after a warm-up of 10 s, had a p99 of 1,604 ms before its loss and 371 during it.

## The table

This is 59645a67. Three figures are those of the three seeds, and one is their mean, or the first seed's where they are alike.

| | loading | steady panels | a node lost, until rebuilt |
| --- | --- | --- | --- |
| took | 50, 50, 48 s for 1.85 billion rows, at 241, 220, 236 ns of CPU a row | 17.9, 18.2, 20.2 cores; p50 6.2, 6.5, 7.1 ms | 41, 36, 39 s, of which 10 are grace |
| the limit | 3 s of CPU; 39 s of this disk for the bytes that we write | about 2 cores; 0.25 to 0.44 ms | 13 s |
| how it was counted | 50 ns a row, which a prototype takes for three replicas' arithmetic, on 32 cores; the disk's busy time | prototypes' prices: ingest 0.2 cores, bare messages 0.5, 16 million series refreshed at 45 ns 0.7, first sights at 0.4 ns a row at most 0.5; studies left out | the grace, and 1.1 billion rows copied and sorted at 34 ns on the 12 idle cores |
| half, 90% and the last finished, s | replicas and nodes alike: 50/50/51, 50/50/51, 47/47/47 | it has no end; nodes use 2.6 to 3.5 cores each | replicas: 27/39/41, 26/33/37, 27/37/39; the median node: 39, 32, 33 |
| p50/p99 in ms: a turbine | | 4.6/20, 5.1/22, 5.3/25 | 7/38, 8/51, 7/45 |
| a site | | 4.9/31, 5.1/29, 5.5/39 | 8/73, 8/72, 8/74 |
| a region | | 11/129, 12/162, 14/203 | 25 to 28; p99 missed |
| a model | | 11/72, 12/66, 14/107 | 24 to 28; p99 1,364, missed, missed |
| the fleet | | 18/189, 19/212, 24/293 | 106 to 225; p99 missed |
| drop-downs | | 4.4/20, 5.0/19, 5.8/25 | 7/60, 8/131, 8/317 |
| studies | | 51/550, 44/667, 64/1,246 | 130 to 152; 5, 10, 16 missed |
| writes | not timed | 6.5/21, 6.8/20, 7.1/22 | 8/31, 9/35, 9/32; the longest 448 |
| cores computing | 6.3 | 15.7 | 21.1 |
| sending | 0.8, for 1,440 MB/s | 0.8, for 320 MB/s | 0.8 |
| in the file system | 0.6, for 660 MB/s | 0.5, for 105 MB/s | 0.8, for 210 MB/s |
| waking threads, and other kernel work | 0.9 | 2.0 | 2.4 |
| the driver | 3 | 1 | 1 |
| idle | 20 | 11.8 | 5.6 |
| waiting for what | the disk, 79% busy: a log's fsync takes 6 to 7 ms, and the driver has few writes in flight | a core, in bursts: 17 to 23 threads are queued on average beside those idle cores; a log's fsync takes 0.85 ms | a core: some 30 threads are queued |
| why the last were last | no tail: the driver loads in rounds, and each waits for all sites | more work: the slowest 1% need 134 to 142 ms of CPU at the median, get about one core, and half are first sights | they are `by_region` on one or two nodes, start 19 to 21 s after the loss, and take 14 to 21 s; panels' slowest 1% need 76 ms and wait 1.5 s |

The shares are of whole phases. Replicas were looked at every 2 s. The late 45th replica is left out of "the last". Only 32 replicas were lost, but 44 were made anew.
A cached panel's mean 7.3 ms in the node are 0.7 for its stamp, 0.1 of planning, 0.4 of routing and 6.0 of running. A new one's 26 are 0.7, 4.1, 1.4 and 20.

## Beside eade15ee

| | eade15ee | 59645a67 |
| --- | --- | --- |
| steady: panels' p50, ms | 26, 20, 15 | 6.2, 6.5, 7.1 |
| p99 | 917, 493, 340 | 64, 74, 108 |
| a turbine's; a site's | 157, 139, 100; 233, 154, 162 | 20, 22, 25; 31, 29, 39 |
| a region's | missed, 2,209, 752 | 129, 162, 203 |
| panels missed, of 30,000 | 196, 50, 1 | 0, 0, 1 |
| writes' p99 | 62, 53, 52 | 21, 20, 22 |
| the nodes' cores | 26.9, 26.4, 25.0 | 17.9, 18.2, 20.2 |
| a node lost: panels missed | 8.6%, 9.9%, 8.1% | 0.6%, 1.1%, 1.6% |
| a turbine's p99 | 2,596, 2,981, 2,708 | 38, 51, 45 |
| rebuilt after, s | 52, 43, 38 | 41, 36, 39 |
| loading, s | 56, 48, 47 | 50, 50, 48 |
| its CPU, ns a row | 469, 433, 421 | 241, 220, 236 |
| bytes a row | 2.66, 2.35, 2.55 | 2.95, 2.90, 3.01 |

**The short history may flatter 59645a67.** It [keeps rows packed in memory](writing-once.md) for four to six minutes before it writes their segments, and a run lasts about three. So these runs mostly read
packed rows, and put off some of the writing. ac9bf817, before that change, read pages from files and took 26 to 28 cores (below). The next run needs a quarter of an hour of load, or more.

A region's p99 still misses its 100 ms, and a loss still sheds dear panels. The nodes use nine times the limit's cores. The profile is flat: `FrameReader::read` 1.1 cores, copying memory 1.1,
the allocator 0.9, `Roster::list` 0.35, `StripAdder::add` 0.3. Dear panels need more cores each, or less work.

## Each change

These runs had frame pointers, and no `--scenario loss` unless it says so. A cell has one figure for each seed. *Missed* in a p99 means that over 1% were refused or timed out.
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
- **Not measured by themselves on the whole fleet:** those two, the threads for writes, writing each row once, the changes to rebuilding, and aggregates below joins.
  Nor were one codegen unit, profile-guided optimisation, the capacity, `--panels joined`, or a host with AVX-512.

## Wrong guesses

- We took the tail for cheap panels that queue. That held under overload with an hour of history. Here at most 17 of the slowest 310 had under 10 ms of work.
- We took planning for a large cost. At eade15ee it was 0.55 cores, and quotes and routing 0.5. They cost a new panel some 30 ms of waiting.
- The driver's own figure for the nodes' cores is sometimes five sixths of the truth in the stage before a loss, probably because the lost node is gone when that stage's end is read. All figures here are sums over threads.
- A warm-up of 45 s is too short: the first 10 s that were measured were often the worst.
