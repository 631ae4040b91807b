# A node's memory

## The problem

The benchmark's `shard` profile on six nodes must fit 2 GiB a node, whatever the seed. The first version
peaked at 2.5 GiB, always while history was loaded at full speed.

```sh
target/release/trefoil up --nodes 6 --dir /tmp/trefoil --base-port 5432 &
target/release/trefoil bench --seed 1 --warmup 1s --duration 2s --check-time 1s
```

Its report has each node's peak, and the CPU-seconds of the load. Every figure below is one run, on 32 cores
that were shared with other work, at load averages from 30 to 360. That matters twice over. CPU-seconds
rise with the crowd: one configuration took 318 and 472. And a slower load leaves the allocator more time
to give memory back, so each peak comes with the rate that it was reached at.

## What held it

We suspected the log's queues, the gateway's loads and merges. A wrapper around the allocator, which counted
live and newly allocated bytes by size (from 512 bytes up), cleared them. On the fullest node:

- **Only 250 to 500 MiB was live**, in 1,000 to 1,700 MiB resident. Up to 200 were buffers, and the rest
  writes on their way and the scratch of flushes and merges.
- **It allocated about 1 GiB a second**, over half of that in lists of 0.5 to 8 MiB: whole columns of one
  write, copied again at each step. mimalloc keeps freed memory for up to a second.
- **Each thread keeps pages of its own**, and a node has some 50 threads. When 15 idle ones ended, one node
  shrank by 370 MiB. Under panels alone another had 40 MiB live and 570 resident.

## Options

Peaks are of the least and the most full node, in GiB. Seed 1.

| | peaks | CPU-s of the load | M rows/s |
| --- | --- | --- | --- |
| at first: mimalloc with huge pages | 1.7–2.5 | | |
| no huge pages | 1.45–1.94 | | |
| and 16 MiB buffers, two flushes and two merges at once (**A**) | 1.36–1.76 | 318 | |
| A, `MIMALLOC_PURGE_DELAY=100` | 1.03–1.35 | 588 | |
| A again, on a busier machine | 1.32–1.65 | 472 | 9.3 |
| A, counted | 1.26–1.69 | 477 | 5.4 |
| A, counted, jemalloc 5.3 preloaded, beside the last | 1.01–1.22 | 579 | 4.4 |
| fewer copies (**B**, f6e2517), counted | 1.00–1.40 | 411 | 3.0 |
| B, counted, `MIMALLOC_GENERIC_COLLECT=100`, beside the last | 0.88–1.23 | 386 | 3.3 |
| that, and `MIMALLOC_PURGE_DELAY=10000` | 1.16–1.57 | 340 | 5.8 |
| **B, as it is now** (e94bafd) | **1.00–1.37** | 417 | 3.8 |
| B, scratch kept for the next flush or merge, beside the last | 1.07–1.52 | 401 | 3.9 |

| other seeds | peaks | CPU-s of the load | M rows/s |
| --- | --- | --- | --- |
| B, seed 2 | 1.15–1.38 | 423 | 5.7 |
| B, seed 2, `MIMALLOC_PURGE_DELAY=10000`, beside the last | 1.23–1.66 | 363 | 6.0 |
| B, seed 3 | 1.16–1.39 | 390 | 9.4 |
| A, seed 4, and then 25 s of panels | 0.94–1.53 | 556 | 2.2 |
| B, seed 4, and then 25 s of panels, beside the last | 1.02–**1.72** | 433 | 3.0 |

**The last peak is not the load's.** At a load average of 350, 62% of that run's panels timed out, and one node
grew from 1.1 GiB to 1.7 while they piled up. Queries may use 1 GiB a node by default, on top of the writes.
So an overloaded node still comes near the bar, and nothing here changes that.

**Fewer copies** changes no byte of the log or of a segment:

- A write's times and codes go straight to and from their bytes, with no list of differences in between.
- Series are looked up 1,024 rows at a time, instead of laying out the keys of the whole write.
- A write with late rows is copied into chunks once instead of twice, and only the rows at a late row's
  time are looked up by key.
- A sort counts its runs first and deals them into one exact list, instead of growing one for each group.

**Keeping the scratch** (e1837e6, removed in ac3aa9e) was the obvious next step, and lost. It saved 30% of
the page faults but only 4% of the CPU, and each thread then holds its largest merge for good.

**The allocator's settings** mostly trade one for the other: what goes back to the kernel sooner is faulted
in again sooner. A delay of 10 s saves 14% of a load's CPU, for 0.3 GiB. jemalloc is the smallest, for a
fifth more CPU, untuned. `MIMALLOC_GENERIC_COLLECT=100` looks free, in one pair of runs, and is the thing to
try next. It is not set because mimalloc's bindings have no name for it, and its cost to queries is unmeasured.

## Under panels

We expected stamps, fences and live writes to be the cheap wins. They were not: the control threads took
10 to 17% of the nodes' CPU, over half of it in the kernel, mostly switching threads, with no one function to
blame. That is as it was.

The largest single function was the search of the buffers, which tested each row's series against the filter:
17% of all samples (seed 1, 5 minutes of history). A chunk now lists its series as stretches of consecutive
ones, and each is tested with one mask (e94bafd). It took 1.1% afterwards, though of another run, in which
segments weighed more (seed 2, an hour of history).
