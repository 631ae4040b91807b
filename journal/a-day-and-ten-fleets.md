# A full day, and ten fleets

## The questions

One host of 32 cores holds the targets only with [minutes of history](where-the-time-went.md), and its disk cannot store a day. Ten fleets' panels need several times its cores. So it cannot answer these:

- **A. Do the targets hold with a full day of the whole fleet, through a reboot and a lost node?**
- **B. What is the p99 with ten fleets' 640 shards and 10,000 panels a second, on thin rows, and what is the next bottleneck?**

**The smallest cluster for A is set by the disks.** A day is 390 billion rows at 1.9 bytes, or 740 GB. A machine has 24 GB free for one node, and the fullest is expected to have 1.6 times the mean, and 2 GB of logs. So 54 are just full, and 64 leave room for merges and a rebuild.
Four cores each make 256, where panels were expected to keep 55 to 75 busy. Loading at 200 ns a row in the nodes and 80 in the drivers is 30 core-hours, or seven minutes if no core idles. One more machine drives the panels.

**For B it is set by the cores.** Three panels in ten span sites, and so most shards. One of those took 38 ms of CPU on 18 nodes and 94 on 54, with next to no rows. 3,000 a second then take 150 to 250 cores,
and 48 machines of eight cores are the fewest that would be under two thirds busy. *Thin* means 4,000 sites of one turbine each: ten fleets' 4,000 writes a second, with a hundredth of their rows. Four more machines drive.

B's cluster is needed once more: **does 47a67726 do better at 10,000 a second, and does dd95db5d mend the slow machine that spoilt 2,500?** Twenty nodes on eight cores of one host could not tell, since all were slow.

## The answers

**A is no, by a factor of three or four.** With a full day, 76 machines answered all but 3 of 156,000 panels, at a p99 of 249 ms. Only the fleet's panels held their target. A reboot or a lost node
cost 7 to 30 panels, and stalled some requests for over 3 s, where the bar is 2.

**B has no p99, since a fifth of the panels were refused, and with 47a67726 nearly half.** Even at 2,500 a second 1 to 2% were. The next bottlenecks are the slowest machine, and the fixed cost of each partition.

No checked answer was wrong. Each figure is of one run. The machines are EPYC VMs with AVX-512, whose traffic goes through tunnels on their own cores, with round trips of 2 ms or more.
**Other guests took up to half of some machines' cores, and once two thirds,** so the waits say as much of these machines as of Trefoil.

## Driving it

One driver loads an hour in ten minutes, and regenerates a row in 40 ns to check it. So a run can now be [shared](../docs/benchmark.md#on-separate-machines). The data and the panels are unchanged.

- **Drivers meet only in two small tables.** All that the checker needs of another driver's writes is how far each site got, and which corrections it withheld.
- **Each server loads its own part of the sites,** so that the 25 bytes of an unpacked row cross no network.
- **Loaders keep in step,** within 88 s of readings. Otherwise a shard's files would be unlike live ones. Parts by shard would need no waiting, but a client cannot see shards, and they change with each window.

```sh
A="--profile wide --panels varied --history 24h --timeout 5s --seed 91301"
B="--profile wide --panels varied --history 1h --timeout 5s --turbines 4000 --sites 4000 --shards 640 --seed 91201"
trefoil bench $A --duty create
trefoil bench $A --duty load --part 7/64    # on each server, and at the end --duty check
trefoil bench $A --duty lead --scenario loss --warmup 100s --duration 80s --check-time 15s --fault-command true
trefoil bench $B --duty lead --part 1/4 --panel-rate 10000 --pools 37 --warmup 45s --duration 30s --start TIME    # and three that watch
```

The faults were caused from outside: the machine was cut off, and its processes killed. `--scenario lag` gave stages of a fixed length for two of them.

## A: a day

The table had 400 billion rows in **1.1 TB, or 2.79 bytes a row,** not 1.9: `by_sensor` and `by_region` take a byte each while their rows are recent. So 14 machines were added during the loading.
Two others were drained, since they had lost half of their cores and held every loader to 23 times real time, against 45. **That flatters the waits below.** Each of the 76 had 16 GiB, and 14.5 GB of rows on average.

Each run began with a full stop or with the loading, and 90 to 100 s of warm-up. The second program is 736e7d9b with [dd95db5d](#routing-round-a-slow-machine). The fault fell on the node with most of `by_sensor`.

| p99 in ms | target | 736e7d9b | a reboot of 40 s | with dd95db5d | a node lost | 47a67726 | a node lost |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seconds | | 80 | 80 | 80 | 902 | 130 | 130 |
| a turbine | 100 | 137 | 160 | 177 | 287 | 123 | 182 |
| a site | 100 | 143 | 171 | 175 | 295 | 126 | 210 |
| a region | 100 | 397 | 498 | 323 | 443 | 347 | 485 |
| a model | 100 | 378 | 500 | 410 | 469 | 357 | 472 |
| the fleet | 1,000 | 556 | 739 | 482 | 642 | 504 | 1,289 |
| all panels | | 281 | 349 | 268 | 380 | 249 | 362 |
| their p50 | | 33 | 34 | 33 | 61 | 32 | 35 |
| their worst 10 s | | 380 | 607 | 367 | 648 | 334 | 1,594 |
| panels over 5 s | 0 | 0 | 7 | 1 | 30 | 3 | 27 |
| writes | 100 | 174 | 208 | 316 | 632 | 272 | 215 |
| the longest write | 2,000 | 936 | 3,381 | 1,591 | 6,068 | 1,272 | 3,362 |
| studies over 5 s | | 11% | 11% | 12% | 16% | 12% | 12% |
| the nodes' cores | | 61 | | 61 | 70 | 65 | 65 |

- Nothing was refused in these stages. **From cold caches, though, 3 to 5% of the first 45 s of panels timed out or were refused.**
- The rebooted node had an empty page cache, and was ready 3 s after its start.
- Two thirds of the studies of percentiles took over 5 s. Their target is 10 s, so our time-out hides whether it holds.
- The long stage overstates its waits: the driver's own lag was 68 ms at p99, and for its last four minutes checks ran beside it.
- Each run had 283 to 365 panels checked against what was sent, nearly all of turbines, and 71 to 98 against scans. After the first loss, every site's totals matched, over 406 billion rows.
  `trefoil verify` had not ended after six minutes and was cut off, so **the replicas' digests were not compared.**

| 736e7d9b | loading | steady panels | a node lost (with dd95db5d) |
| --- | --- | --- | --- |
| took | 1,984 s, and 490 ns of CPU a row with drivers and tunnels | p50 33 ms, on 61 cores | 260 s for 13 GB, of which 90 are grace |
| the limit | 66 s | 6 ms; the cores' was not counted | about 180 s |
| how it was counted | a prototype's 50 ns a row, on 304 cores | three round trips | the grace, 4.7 GB at `copy_rate`, and its sort at 34 ns a row on three cores |
| half, 90%, last | 1,980, 1,981, 1,984 s | p95 123, p99 281, at most 1,975 ms | four replicas, copied after 160, 165, 206 and 218 s, and sorted after 230, 240, 245 and 260 |
| cores busy; idle for the disk; stolen | 32%; 1%; 5% | 28%; 0.4%; 7% | 34%; 0.4%; 7% |
| of the busy: computing; sending; disk | 78%; 16%; 4%, on one machine | 55%; 29%; 7%, on four | not sampled |
| waiting for what | A site has one write in flight. Loaders also waited 38% of the time for the slowest. | A cached panel's 31 ms are 9 for its stamp and 21 for its replicas. | The last two builders were each other's donors, and copied at 30 to 50 MB/s. |
| why the last were last | no tail, since all keep in step | Of the slowest 1%, 28% had a new plan, and 20% under 10 ms of work. Two machines were last for 21%. | They had the largest replicas too. |

With 47a67726 and a grace of 30 s, four replicas of 19 GB were copied after 95, 116, 123 and 127 s. After 147 s one was sorted, and the others were 37 to 79% done.

**A day costs what we had extrapolated:** 61 cores, for 55 to 75. A cached panel takes 13 ms of the replicas' CPU and a new one 106 to 139, against 8.7 and 64 with [forty minutes](where-the-time-went.md).
The disks read only 7 MB/s each, and the caches of tiles were an eighth full. So neither disks nor memory were the limit. First sights are: the slowest 1% need 0.4 to 0.6 s of CPU on average.
Cheap panels miss their target by waiting, on machines that are two thirds idle. A stamp alone takes about 60 to 80 ms at p99.

## B: ten fleets

48 machines of eight cores, with an hour of history. The first two runs had seed 91201. The others had 91202 and other machines, and each after the first began with a full stop.
In the two with a *slow node*, one node was held to two of its cores. Pools were 9 at 2,500 a second. Waits are the leading driver's.

| program | panels/s | refused | of a site's; of a region's | p50: a site; a region, ms | within target, a second | writes' p99 | the nodes' cores | stolen |
| --- | ---: | ---: | --- | --- | ---: | ---: | ---: | ---: |
| 736e7d9b | 2,500 | 1.0% | 0.1%; 3% | 35; 193 | 1,880 | 190 | 108 | 49 |
| 736e7d9b | 10,000 | **21%** | 1%; 69% | 50; refused | 6,360 | 153 | 204 | 29 |
| 736e7d9b, a slow node | 2,500 | 2.3% | 0%; 8% | 35; 202 | 1,690 | 207 | 116 | 41 |
| with dd95db5d, a slow node | 2,500 | 2.8% | 0%; 9% | 48; 256 | 1,650 | 245 | 121 | 44 |
| 47a67726 | 10,000 | **45%** | **27%**; 85% | 86; refused | 4,020 | 362 | 121 | 52 |

In the third, the leading driver began 15 s after the others. Each run had 400 to 800 panels checked, and all rows were at the end. On the first machines all digests agreed too.

| 736e7d9b | 2,500 a second | 10,000 |
| --- | --- | --- |
| a wide panel's CPU in the replicas, median | 69 ms | 51 ms, of those answered |
| the limit | 6 ms: 640 partitions, whose rows need [about 10 µs](an-hour-of-history.md) each | |
| machines' cores: half, 90%, busiest | 2.9, 3.4, 3.8 of 8 | 5.0, 6.0, 6.5 |
| computing; sending; disk, on two machines | 68%; 23%; 4% | 78%; 15%; 4% |
| a cached panel waits for its stamp; its replicas | 13; 88 ms | 15; 45 ms |
| why the last were last | **One machine was last for 87 of the slowest 88.** It had lost 4 cores to other guests. | the same one, for 65 |

## The next bottlenecks

1. **47a67726 may refuse too much under overload.** It refused a quarter of the cheap panels with half of the cores idle, where 736e7d9b refused 1%. The two ran on different machines, and our attempt at a pair failed by a fault of its script.
   From reading the shedder: refusals now keep their places for a second, and *dear* is measured on answered work alone. So once the wide panels are all refused, a site's count as dear, and their refusals keep it so.
   [Pairs confirmed it](#the-shedder-in-pairs), and those changes were taken out.
2. **The slowest machine.** A wide panel waits for all 48, and nothing leaves a node that is slow but alive: its queue is excused, and a probe clears its lateness. Every other node then refuses panels.
3. **The fixed cost of a partition,** about 100 µs for each wide panel. Planning its aggregate takes 10% of all CPU time, and finishing its tiles 5%. At that price 10,000 panels need about 380 cores before any slack.
   The lead is still one tile for all of a node's replicas, or shards that belong to a region.
4. **Stamps,** which take 8 to 46 ms on average where a round trip takes 2. They pass through a proxy and the catalog's leader, whose machines also scan. We did not trace which hop waits.

## Routing round a slow machine

dd95db5d compares nodes' whole waits each second. A node that has twice the wait of nine tenths of the others, twice in a row, is left as in an idle cluster, and is trusted again over a minute. It was reverted.

- With a day, it took panels of over 250 ms from 600 to 650 a minute to 440 to 500, but cheap panels' p99 rose. That is within what two runs differ by.
- With ten fleets, the node that we had slowed was last for 10% of the slowest panels instead of 27%. But several others were slow too, the cores rose, and no fewer were refused. Its caches and worker processes were colder.
- On twenty nodes of a saturated host it missed 9 to 20 times as many panels. Other work on that host was heavy and uneven.

## Wrong guesses

- That loading would be bound by CPU. It took five times the estimate, at a third of the cores. A site's next write should be made while its last is in flight, and two windows could load side by side.
- That the driver would see the rebuild end. It waits for as many replicas as it first saw, and six were being moved then. So that stage lasted 15 minutes. It still does that.
- That `--check-time` bounds the checking. A study of hours that has begun is finished, which took four minutes and up to 15 GB.
- We once ran `--duty check` while the leader still wrote. It then calls every site wrong, for having the newer rows.

## The shedder, in pairs

**The question: on the same 48 machines, does 02802a1f refuse more cheap panels than 736e7d9b?** One host cannot tell, since its cores do not idle under overload. If it does, bf9b2823 goes.

It does. Each program had a cluster of its own on those machines, with B's sizes, half an hour of history and seed 91417. They took turns under 10,000 panels a second, for 40 s of warming and 25 s of measuring.
These are the leading driver's 67,500 panels of each run. None of the 460 to 570 that were checked in each was wrong.

| refused | 02802a1f | 736e7d9b |
| --- | --- | --- |
| all panels | 32%, 35% | 25%, 27% |
| a turbine's | **20%, 22%** | 2.9%, 4.8% |
| a site's | **18%, 20%** | 3.3%, 4.8% |
| a region's | 67%, 72% | 77%, 85% |
| the nodes' cores, of 384 | 147, 136 | 174, 159 |

More of the regions' panels got in while cheap ones were refused, so the reading above, that all wide ones go first, was at best half right. A guessed price that is too low for some wide panels and too high for some narrow ones would do that too.
There was no build that parts the two, so both bf9b2823 and the [scopes](prices-before-planning.md) of 4b939d10 went, and admission is again that of 736e7d9b. Their gain in a burst had been one run on eight cores.
The lesson: a rule for overload that is tuned on one saturated host may do the opposite where cores idle and queries wait for the network.
