# What a live row costs, and why it was not halved

## The problem

Receiving, logging, applying, packing and settling take 3.0 of the whole fleet's 16.2 cores on one host, or 660 ns a row. Loading takes 175, and a prototype of the arithmetic 50. **The aim of half is missed: under a twentieth was gained.**

This is f24d2f5e with 20 minutes of history, in thousandths of a core:

| threads | | the largest parts |
| --- | ---: | --- |
| intake | 680 | HTTP/2 116, sending the write on 77, Arrow's decoding 65, finding bursts and tags 53, encoding 56 |
| writes | 610 | Raft's rounds 230, of which sending 77; stamps 76; receiving 100; sleeping and waking 58 |
| background | 570 | settling 455, of which reading back 135; packing 110 |
| apply | 470 | sheets 242, of which the digest 37; corrections 110 |
| the log's writer | 450 | fsyncs 161, writing 72, sending 58 |
| control | 220 | stamps, for panels too |

No function of ours has over 40. Most of it is paid for each write, in the cold caches of five kinds of thread: a site's batch takes about 45 switches. Corrections come as writes of their own, so the fleet makes about 650 writes a second and not 400.

**The fixes since a8b54d98 did not slow it.** These are three nodes of each program with 10,000 turbines and no panels, all side by side on four cores, for 45 s. Nothing settles in that time. The host's other cores were full, and 0.2 to 0.3 were stolen.

| ns a row, seeds 4421 and 4422 | in all | intake | writes | the log's writer | apply | the writer's switches for a batch |
| --- | --- | --- | --- | --- | --- | --- |
| a8b54d98, which was built without frame pointers | 598, 622 | 184, 188 | 137, 140 | 102, 111 | 98, 102 | 16.2, 17.0 |
| f24d2f5e | 552, 577 | 156, 160 | 130, 134 | 99, 110 | 95, 98 | 16.4, 17.5 |
| with this page's changes, and others of that day | 557, 584 | 161, 167 | 131, 137 | 94, 103 | 94, 99 | 14.6, 15.2 |

## What gained

**The segment writer asks for a run's cells six runs ahead,** and no longer copies them twice. A block of `by_time` has some 140 runs that lie all over a plot of 12 MB.
`partition --turbines 625 --sites 6 --seconds 900 --uneven-clocks --load-only`, old and new on one core at once, with seeds 7711 to 7713:

| settling, ns a row | before | after |
| --- | --- | --- |
| by time | 39.6, 40.1, 35.2 | **34.0, 35.0, 31.1** |
| by region | 22.7, 22.8, 26.2 | 22.9, 23.2, 26.7 |
| by sensor | 28.8, 23.0, 30.8 | 29.9, 22.7, 30.4 |

## What lost

| tried | what happened |
| --- | --- |
| "Set all the blocks of a log file aside at once", and its revert | raft-engine grows a file by 2 MiB at a time, so ext4 soon needs a block for its extents, which each fsync writes too. The log's writer took 5 to 6% less in the table above, and on 18 machines fsyncs went from 0.34 cores to 0.28. That does not show in a node's sum, and every new log took a whole file: the process tests left 14.6 GB of logs that held 1.3. |
| Prefetching the lanes of pages, and the memtable's next strip | They are in the table above, and gained nothing there or on 18 machines. Removed. |
| Smaller plots, to stay in the cache | With a half, a quarter and an eighth of the size, `by_time` took 36.7, 34.8 and 36.6 ns for 37.5, but `by_sensor` 39, 49 and 45 for 32. Each plot makes every machine's clock again. One run each. |
| Settling in spare time ("Settle spells in spare time", and its revert) | Three nodes on two cores with 200 varied panels a second, side by side through a round of settling: a p90 of 36 ms for 38, and a p99 of 69 for 70. A region's was 71 in both. One pair. |
| Direct writes for the log, or writing over zeros | Tried only outside the server, with 20 kB and an fsync each time: 232 µs of CPU for a growing file, 166 with its blocks set aside, 163 over zeros, 125 direct, and 112 direct over zeros. The rest is some 3% of the write path, for a log of our own. |

We had guessed that merges after a load were part of it. With 20 minutes on one host, and with an hour on 18 machines, no merge was in the profile of the steady stage.
Settling does come in bursts, since all spells end together: two of those profiles of a minute had 1.13 and 0.45 cores of it.

## What stands in the way

A half needs fewer steps for each write, and not quicker ones. Each of these is a few percent, and changes the protocol or adds a wait: a follower that commits by itself, a witness that comes with the append, applying on the log's thread, or
[waiting for company](cheap-writes.md). A client that sends its corrections with its next batch would save a third of the writes.

Settling takes 23 to 35 ns a row, against 3 in a prototype. A third is reading the file back, which is what checks the coding. Pages could be digested and summarised strip by strip there, with no rows in between. That was not built.
