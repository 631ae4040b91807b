# A heap in huge pages

## The problem

With 5 minutes of history, half of the whole fleet's 23 cores read no rows, and no function among them had a twentieth of that. Planning one partition of a panel took 80 µs, for work that is mostly
following pointers. So the cost was the memory's latency. A chain of random loads through 2 GiB, on the same crowded virtual machine, took 423 to 459 ns each in pages of 4 KiB, and 285 to 296 in pages of 2 MiB.
Giving free memory back and faulting it in again took another 0.75 cores.

[An earlier trial](cohorts.md) had found nothing in huge pages. It compared two runs, on a host where runs differ by more than the gain.

## The measurement

Three of one cluster's six nodes were given the change, and then the other three, so that both sides had the same host at the same moment. The load was `--profile wide --panels varied --turbines 4800 --sites 96 --shards 18
--history 3m --panel-rate 300`, and a heap had about 800 MB. Each row is two runs of 20 s.

| the changed nodes | MB in huge pages | CPU time, over the others' |
| --- | ---: | ---: |
| `thp:always` | 58 to 80 | 1.13 and 0.99 |
| the same, and nothing is given back | 728 to 860 | **0.88 and 0.93** |
| slabs of 64 to 128 KiB, with all six in huge pages | 530 to 660 | 0.94 and 1.04 |

The first row is the trap. jemalloc gives back the holes that have been free for ten seconds, each breaks up the huge page around it, and the kernel mends 1.6 MB a second. Keeping free memory without huge pages was not tried,
but by the profile it is 3 of the 10 points.

## The design

The governor keeps a heap *whole* while there is room: it is in huge pages, and nothing decays. jemalloc takes that option only as it starts, so it always asks, and a flag of the process decides.
Workers, clients, nodes of under 2.5 GiB and heaps of under 96 MiB stay in small pages. An idle node has 13 MB, as before.

A whole heap does not shrink with its caches, so their loans are judged by what is in use. When memory is needed, only that much is given back, from the arenas that are mostly free.

| not chosen | why |
| --- | --- |
| huge pages from 384 MiB on | Under half of that heap had them. jemalloc uses low addresses first. |
| hooks that give back only whole huge pages | jemalloc would not know which of its free pages are still resident, so they could not be given back under pressure. Not built. |
| jemalloc's own `hpa` | It is experimental, and would apply to every worker too. Not tried. |

## What it costs, and what is left

In two runs of the whole fleet a node had 1.2 to 1.9 GB free, where it had 0.4, and the fullest peaked at 6.1 and 6.6 GiB of 8, where it was 5.7. In the second, one node was purged whole within two minutes.
Giving back only what is needed came after that, and has run only on small nodes. The gain in CPU time was not measured apart at full size.

Page faults and `madvise` took 0.64 cores before. They took 0.11 in the first run and **0.86 in the second**, while the heaps were still growing. Of that, 0.38 was the kernel compacting the host's fragmented memory to find huge pages.
`defer` in `/sys/kernel/mm/transparent_hugepage/defrag` should spare a node that, but was not tried.

What a purge has broken up stays so for a long time, and a node whose caches are full is close to purging. No run was long enough to show how much of the gain lasts.
The program's code [went into huge pages later](one-thread-for-writes.md).
