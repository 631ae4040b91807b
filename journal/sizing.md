# Sizing the whole fleet

The measurements behind [docs/sizing.md](../docs/sizing.md), and how they were extrapolated. They are of 0.2.0 and of the commits that led to 72c7a752.
The load is 40,000 turbines in three zones, which write 4.6 million rows a second and keep them for 90 days, with 1,200 panels and five analysts' queries a second.

## Cores

**Measured**, with the whole fleet's writes and studies, and the benchmark's [varied panels](../docs/benchmark.md). [performance.md](../docs/performance.md) and [the journal](more-machines.md) have the runs.

| machines | history | panels a second | cores that the nodes kept busy | held the targets? |
| --- | --- | --- | --- | --- |
| six nodes on one host of 32 cores, without AVX-512 | 10 minutes | 389 | 12 | all but a region's |
| the same | 10 minutes | 1,200 | 21 to 29 | no: a p99 of 350 ms or more |
| 12 VMs of 8 cores | an hour | 1,200 | 34, on 11 of them | for turbines, sites and the fleet; regions took 183 ms at p99, and writes 113 |
| 6 VMs of 4 cores | 5 minutes | 400 | 9 to 11 | no: a p99 of 194 to 365 ms |
| 24 VMs of 4 cores | 5 minutes | 800 | 16 to 18 | on one seed of two |
| the same | 5 minutes | 1,600 | 27 to 29 | no: a p99 of 131 to 188 ms |

One more varied panel costs 9 to 12 ms of CPU. Plain ones cost far less: with the [fixed panels](../docs/benchmark.md), the whole load held its targets on 11 cores.

**Extrapolated.** Allow two and a half times the cores that the nodes keep busy, which is about 96 for this load. Two zones must have that many, so three have 144. The rest is for bursts, uneven shards and a rebuild.
Even so, some panels that span sites are refused while a lost node's layout is missing. Windows that hold a whole day cost more, by an amount that has not been measured.

**Prefer a few large machines to many small ones.** A panel that spans sites sends a request to every node that holds a shard of it. On six nodes that is six requests, and on 192 it is 64, each of which costs about as much as a
small scan. A node with one core also cannot lend a hot shard a second one.

## Analysts

**Measured**, on three nodes of a crowded host. [The journal](local-plans.md#figures) has the table.

| study | CPU for each row that it reads |
| --- | --- |
| a join by time, the top row of each group, or a percentile over minutes, where [the replicas run it](../docs/queries.md) | 35 to 60 ns |
| episodes of a state | 100 to 160 ns |
| anything over a second or two of many series | 150 to 230 ns |

Three nodes of two threads answered 300 small power curves, sent at once, in 25 s. Panels kept a p99 of 23 ms meanwhile.

**Extrapolated.** A power curve of 1,000 turbines for a day reads 173 million rows, which is 7 CPU-seconds, spread over the nodes that have its shards. Analysts get only the cores that panels leave, so they wait when none is idle.

## Queries over many days

**Measured** once, after a restart, on 4,032 partitions (63 days) of 75,000 series with one row each. Three nodes of 8 GiB and six threads held them on a crowded host, with the files in memory.

| wait (and CPU), ms | the first time | again, for another turbine or sensor |
| --- | --- | --- |
| the turbines of a site | 122 (374) | 6 to 15 (22) |
| all sites | 1,329 (10,054) | 83 to 100 (550) |
| a turbine's last reading | 72 (160) | 15 (14) |
| a turbine's daily means | 41 (117) | 19 to 26 (26) |
| a sensor's daily means | 581 (2,587) | 329 (1,960) |

**Extrapolated.** A query that names a turbine or a site costs the same however many shards there are. One that spans them costs 0.5 ms for each partition besides its reading, which is 3 CPU-seconds for 90 days.
That falls to 0.3 ms if the [`dictionaries`](../docs/memory.md) share has 1.2 MB for each replica that is read, as it has on the 18 machines above.

## Disk

**Measured.** Once it is merged, a row of the benchmark takes [1.9 bytes](../docs/performance.md) in all three replicas together, and about 2.8 in its first day, while it is in [pages](../docs/storage-format.md). Noisier data takes more:
load a day of your own, and divide `bytes` by `rows` in `system.replicas`.

**Measured again** at f24d2f5e, on one partition in each layout, before and after its rows are 26 hours old: `partition --uneven-clocks --load-only --aged`. The figures have the summaries and rollups, and no log.

| bytes a row | `by_time` | `by_region` | `by_sensor` | all three |
| --- | ---: | ---: | ---: | ---: |
| an hour of a full partition, 254 million rows (`--turbines 625 --sites 6 --seconds 3600 --seed 7702`): recent | 0.683 | 1.110 | 1.109 | 2.90 |
| old | 0.683 | 0.601 | 0.604 | **1.89** |
| a day of a small one, 312 million (`--turbines 32 --sites 1 --seconds 86400 --write-seconds 10 --seed 7703`): recent | 0.665 | 1.055 | 1.055 | 2.78 |
| old | 0.665 | 0.567 | 0.556 | **1.79** |

With the dearer pair, 26 hours at 2.90 and the rest of 90 days at 1.89 make **1.90 bytes a row, so the target of 2 holds.** Counting the window that is expiring and a day of trash, which hold no row that counts, it is 1.94.
The 2.8 that every run of the benchmark prints is that of recent rows. A retention under ten days misses the target. Packing the old pages takes 15 to 21 ns a row in each of two replicas, or 0.16 cores for the whole fleet.

**Extrapolated.** 4.6 million rows a second for 90 days are 36 trillion, and at 1.9 bytes 68 TB. Add a day for the window that is expiring and one for [the trash](../docs/trash.md). That is 23 TB for each zone.

A lost node is rebuilt [within its own zone](../docs/membership.md), and repairs stop at 90% of a disk. So with *n* equal nodes in a zone, keep them under 90% × (*n* − 1) / *n*:

| nodes in a zone | 2 | 3 | 4 | 5 | 6 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| fullest at which one can be rebuilt | 45% | 60% | 67% | 72% | 75% | 81% |
| and two | | 30% | 45% | 54% | 60% | 72% |

Six disks of 6.4 TB are 60% full, so a zone can lose one, and only just a second. Five are 72% full, which only just allows one. Without zones, *n* is all the nodes. A lost zone needs no room, since its repair is
[held back](../docs/membership.md). Its third of the new windows adds a third of a percent to the other disks for each day that it is away.

**Measured**, three times, on one partition of 314 million rows. A scan of all of it, with the files out of the page cache, read 192 MB in 0.36 to 0.40 s on three threads, and took 0.33 to 0.35 s with them in it. The disk, a virtual one,
gave 2,000 MB/s. So a scan is bound by its cores, each of which takes 200 MB/s. **Extrapolated**, a machine of 8 cores can use 1.6 GB/s.

Each row is written twice as segments and once to each replica's log, which is little for any SSD, but every write waits for an fsync.

Choose `shards` so that a replica of one window stays at a few GB. With 64 shards and windows of a day it is 3.9 GB here, and 18 nodes hold 960 each. A table's first window is only as even as a hash, and [later ones are evened out](../docs/tables.md).

## Memory

**Measured.** With the whole fleet and varied panels on six nodes of 8 GiB, the fullest took 6.5 to 6.7 GiB, much of it for caches. Given more, it takes more. A node with one replica of a shard on a 4 GiB machine took under 0.7 GiB. [memory.md](../docs/memory.md) says how a node divides what it is given.

**Extrapolated.** Give a node 4 GiB for each core. The kernel's share should hold the files that dashboards read, and the last day is 760 GB, or 42 GB for each of 18 nodes. Most panels read only summaries and cached tiles, so far less should do. That has not been measured.

## Network

**Measured.** The benchmark's client sent about 25 bytes a row by Flight SQL, with its queries included. The bytes between nodes were not measured. A panel takes about three round trips, so a slow network shows directly: on VMs whose round trip was 4 to 8 ms, a site's panel took 10 to 24 ms at the median.

**Extrapolated.** The fleet sends 115 MB/s. Each row then travels to its partition's leader and on to two followers. If it were as large there as it was sent, 18 nodes would each receive 26 MB/s, and about 300 MB/s would cross between zones. A copy for a rebuild takes up to `copy_rate`, which is 128 MiB/s, and would fill a link of 1 Gbit/s.

## Rebuilding 200 GB

A replica is [copied as it is, checked, and then sorted](../docs/recovery.md) into its own order. The partition has three copies again after the check, and its panels are as quick as before after the sort. A planned move needs no sort. A node waits for `grace` first, which is 5 minutes.

**Measured**, on [one replica of 470 MB](rebuilding.md#three-copies-first-and-the-rest-on-idle-cores). Copying and checking take 4 ns of CPU a row, and go at over twice the default `copy_rate`. Sorting takes about 20 ns a row, and up to 80 for a layout that begins with the time.

**Extrapolated.** 200 GB is 51 replicas of 6.2 billion rows. Each is rebuilt by one node from one other. A node builds four at once, at its `copy_rate`, and sorts on the cores that no panel wants. **With three zones, the builders are the other nodes of the lost one's zone.**

| builders | replicas for each | three copies after | all in their own order after, on two idle cores each |
| --- | --- | --- | --- |
| 5, as with 18 nodes in three zones | 11 | 6 to 7 minutes | 30 minutes |
| 15 | 4 | 4 to 5 minutes | 13 minutes |

More builders gain little. The copies come from the six or so partners in the lost node's [cell](../docs/membership.md), which send 200 GB in four minutes, and go first to the 14 nearest nodes of its zone.

One of the 18 nodes above holds 3.8 TB, not 200 GB. At these rates its partitions would have three copies after about two hours, and all be sorted after nine. The newest window is rebuilt first, and within it the layout whose loss
costs queries most, so dashboards of the present day should recover in the first ten minutes.
