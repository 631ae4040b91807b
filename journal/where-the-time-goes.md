# Where the time goes

The main job, with the whole fleet: 4.5 million rows, 1,200 varied panels and 5 studies a second. *Missed* in a p99 means that over 1% were refused or took over 5 s.
[Where the time went](where-the-time-went.md) has the tables of earlier releases.

**The question for separate machines:** with an hour of history, where do a panel's work and its waits go, and what does one machine that is held to one core cost the others?
One host cannot answer it. Its nodes share their cores, and have no network between them. 18 machines of four cores are the size at which 0.3.0 was seen to refuse panels beside idle cores.

## The table, after

This is 5af20480, on seed 93204 with 70 minutes of history, and on the noisiest machines that we had. None of 511 panels and 159 studies was wrong. The loading is that of 0c159ae2, whose write path is the same.

| | loading | steady panels | node 8 on one core |
| --- | --- | --- | --- |
| took | 172 s for 14.3 billion rows | 27.7 cores; p50 39 ms; none refused, and 10 of 54,000 timed out | 25.7 cores; p50 29 ms; none refused, and 1 timed out |
| the limit | 10 s | about 2 cores; 14 ms | the same, with nothing missed |
| how it was counted | a prototype's 50 ns a row, on 72 cores | [prototypes' prices](where-the-time-went.md#the-table), for short windows and without studies; three bare round trips, which took 4.6 ms at p50 and 42 at p99 | 26 cores idle |
| half, 90% and the last finished | 157, 170, 172 s | p95 207 ms, p99 505. A turbine's p99 is **182,** and a site's **224.** | p95 184, p99 442; **190** and **191** |
| cores busy; stolen; idle | 36; 6.1; 30 | 35.5; 12.4; 23 | 33.8; 11.2; 26 |
| of the busy: computing; sending; disk; waking and other kernel work | not sampled | 60%; 14%; 6%; 20% | not sampled |
| waiting for what | Loaders waited 29% of the time for the slowest. | A cached panel's mean 53 ms are 6 for its stamp and 45 for its replicas, whose work is 10. | Of 43 ms, 37 are for the replicas. |
| why the last were last | slower machines: two loaders waited 6 and 13 s, and the others 35 to 82 | more work: the slowest 1% need 123 ms of CPU at the median, and no node is last for over 12% of them | more work, and node 8, which is last for a third |

**[Tolls](tolls.md) have all but ended the refusals that a slow machine caused. The work is still over ten times its limit.** Turbines' and sites' panels held 100 ms with one node on one core only on quiet machines, in one run that had tolls alone.

### Every run

Each seed had machines of its own, on which the programs took turns in this order, restarting on the stored rows. History grew from 55 to 75 minutes meanwhile, which tells against the later runs. f24d2f5e is the old program.
Each cell is *no fault; one core*. No checked answer was wrong in any run, nor any seed's totals at its end. The replicas' digests were not compared.

| seed | program | cores stolen | panels missed | a turbine's p99, ms | a site's | a region's | the nodes' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 93201 | f24d2f5e | 4.0; 5.5 | **2.9%; 8.6%** | 167; missed | 251; missed | missed | 25.8; 23.7 |
| 93202 | 7687096b, with tolls | 1.8; 1.3 | 0; 0 | 57; 76 | 59; 74 | 177; 329 | 24.5; 24.3 |
| | f24d2f5e | 1.0; 0.9 | **1.5%; 2.2%** | 153; 668 | 135; 641 | missed | 29.5; 27.6 |
| 93203 | cdd347a9, with quicker stamps and the first changes to the store | 8.7; 12.4 | 0; 1 | 136; 244 | 165; 267 | 356; 682 | 20.7; 25.2 |
| | f24d2f5e | 6.9; 7.8 | **0.2%; 4.2%** | 201; 1,604 | 247; missed | 1,150; missed | 27.3; 26.3 |
| | 8efd719b, with admission by backlogs | 5.1; 6.9 | 0; 4 | 74; 554 | 74; 509 | 207; 1,121 | 22.6; 24.6 |
| 93204 | 0c159ae2 | 9.8; 8.4 | 2; **117** | 261; 205 | 208; 178 | 619; 1,194 | 24.4; 21.7 |
| | 0c159ae2 without 8efd719b | 5.0; 10.0 | 0; 0 | 84; 207 | 102; 187 | 250; 643 | 26.1; 24.5 |
| | 5af20480 | 12.4; 11.2 | 10; 1 | 182; 190 | 224; 191 | 1,178; 828 | 27.7; 25.7 |
| | f24d2f5e | 8.2; 8.1 | **8.2%; 6.2%** | 212; 271 | 289; 303 | missed | 30.9; 28.9 |

- The p99 of 554 ms comes from a few seconds in which another machine had 2 to 3 cores stolen, and bare round trips took over 100 ms.
- Of the 117, 88 were refused, all within 20 s. Node 8 had lost 2.2 cores to other guests before it was held to one, and the refusals that we sampled were all of its own clients.
- **Admission by backlogs was kept,** on that one noisy pair. With it and without it, a cold start refused 1,753 and 3,904 panels. A burst of three times the panels missed 24 and 29%, and the 25 s after it 7 and 350 panels.

**`skew` was run once,** with 7687096b and stages of 30 s, and missed nothing. Its capacities were 1,427 panels a second for the even mix and 1,309 for the skewed one. At the same cost that is 0.85, where the bar is 0.8.
But regions' p99 was 771 and 200 ms, and models' 79 and 141, so **it does not hold its targets.** In the even mix, regions' refreshes were two thirds of the work. Only 57 panels were checked.

### What stands in the way

- **Wide panels' work.** Even on quiet machines a region's p99 is 177 ms and a model's 132. The slowest 1% there need 123 ms of CPU at the median, and half are first sights.
  In 5af20480 a refresh of the fleet takes 49 ms and a first sight 370. Of 19.8 cores of scans, reading and adding rows from segments takes 6.6, the same from memory 2.0, and planning partitions 2.9. These samples include stolen time.
  Compacting states takes 0.6 cores, where it took 1.6 on another seed. [Refreshes](trimming-a-refresh.md) and [first sights](heavy-first-sights.md) have their own entries.
- **A cold start.** In its first minute 5af20480 refused 5,593 of 72,000 panels, since every panel is then a first sight. 0c159ae2 had refused 1,753 with 15 minutes less history, and we did not find what made the difference.
- **The machines.** A narrow panel needs three round trips in a row, and one took 21 to 63 ms at p99 wherever five or more cores were stolen. With one or two stolen it took 12 at most.
- **A slow node's own clients.** On the quiet machines they had 60 to 70% of the narrow panels that took over 100 ms, mostly waiting for a new plan. Nothing moves a connection.

Not measured here: the last program on quiet machines or under `skew`, and any new one with an hour on one host.

## The machines

Each is an EPYC VM with AVX-512, four cores and 16 GiB. One more, of eight cores, drives. Their traffic goes through tunnels on their own cores, which take 5 to 6 cores in all.
**They are noisy.** Other guests took from 1 to 12 of the 72 cores, and up to 3 of one machine's. A bare round trip takes 1.4 to 2.6 ms between the others, and 3 to 14 to one of those. So the waits say as much of these machines as of Trefoil.

```sh
A="--profile wide --panels varied --history 52m --timeout 5s --seed 93201"
trefoil bench $A --duty create
trefoil bench $A --duty load --part 7/18    # on each server, and at the end --duty check
trefoil bench $A --duty lead --scenario slow,steady --warmup 70s --duration 60s --check-time 4s --fault-command true
```

`scripts/machines.py` starts the nodes and samples them, and `scripts/stacks.py` adds up their profiles. As the stage `slow` begins, `taskset` holds node 8 to one core. Later runs have only `--scenario slow`, and those of seed 93204 have 60 s of warm-up and stages of 45.

## The table, before

This is f24d2f5e, in one run. **Node 9 had two of its four cores stolen throughout,** so no stage is healthy. None of 408 panels and 251 studies was wrong, nor the totals of 16.6 billion rows.

| | loading | steady panels | node 8 on one core: the first minute; the third |
| --- | --- | --- | --- |
| took | 180 s for 14.9 billion rows | 25.8 cores; p50 22 ms; **2.9% missed** | 23.7; 22.7 cores; p50 26; 24 ms; **8.6; 7.3% missed** |
| the limit | 10 s | about 2 cores; 6 ms | nothing missed, on a few more cores |
| how it was counted | a prototype's 50 ns a row, on 72 cores | [prototypes' prices](where-the-time-went.md#the-table), for short windows and without studies; three round trips | 0.7 cores of scans must move, to layouts that cost 3 to 8 times as much, and 33 cores idle |
| half, 90% and the last finished | 160, 177, 180 s | p95 306 ms. A turbine's p50 and p99 are 15 and 167, and a site's 16 and 251. | p95 missed, and every class's p99 |
| cores busy; stolen; idle | 38; 2.7; 31 | 34.6; 4.0; 33 | 32; 5.5; 34 |
| of the busy: computing; sending; disk; waking and other kernel work | not sampled | 66%; 14%; 4%; 16% | not sampled |
| waiting for what | Loaders waited 36% of the time for the slowest. | A cached panel's mean 52 ms are 5 for its stamp and 46 for its replicas, whose work is 6. | Of 124 ms, 118 are for the replicas. |
| why the last were last | a slower machine: node 9's loader waited 2 s, and the others 23 to 89 | a slower machine: node 9 was last for 284 of the slowest 302 | node 8 was last for 233 of 277, and then for all 286 |

- **The tail comes first.** No work left either slow node. Node 8 had 0.45 cores left for scans that had taken 1.14, and refused 1,749 of its own clients' panels in a minute, cheap ones too.
- **Refreshes are 77% of the answered panels' work,** and first sights the rest. A refresh of the fleet takes 31 ms of CPU, a region's 14 and a model's 13. Their first sights take 150, 85 and 56, without those that were missed.
- **Rows are unevenly spread.** A node has three or four `by_sensor` replicas, of 0.6 to 1.4 billion rows in all, and its scans take from 0.5 to 1.3 cores.

### The work

The second column is of one host of 32 quicker cores, with six nodes and 20 minutes of history (`scripts/time_spent.py`, seed 93101).

| cores | 18 machines, an hour | one host, 20 minutes |
| --- | ---: | ---: |
| all the nodes' threads, as sampled | 27.1 | 16.2 |
| scan threads | 17.0 | 10.8 |
| of those, reading and adding rows from segments (`StripReader::read`) | 4.2 | 1.8 |
| the same from memory (`FrameReader::read`) | 2.1 | 2.0 |
| planning each partition's part (`Question::plan`) | 2.2 | 1.7 |
| compacting states, mostly percentiles' (`Sheet::compact_some`) | 1.6 | 0.6 |
| query threads | 4.5 | 2.2 |
| ingest, with its merging | 5.0 | 3.0 |

### The waits

The kernel's tracepoints (`tcp_probe`, `sock_send_length`, `sock_recv_length`) timed every socket for 8 s. Node 9 is left out, except in the last two rows.

| ms | mean | p50 | p99 |
| --- | ---: | ---: | ---: |
| a call for a stamp, from sending until its reply arrives | 2.3 | 1.6 | 12 |
| of that, until the leader or witness reads it | 0.15 | 0.05 | 1.3 |
| and until it has answered | 0.4 | 0.03 | 0.45 |
| a scan's request, from its arrival until it is read | 0.3 | 0.07 | 3.9 |
| its reply, the same | 0.7 | 0.12 | 7.8 |
| a cached panel's whole wait for its stamp, where half count as 0, since they take it while they are parsed | 5.4 | 1.4 | 85 |
| a turbine's cached panel in its node, with 0.5 ms of the replicas' work | 17 | 8.3 | 160 |

**The catalog's leader does not make stamps wait.** A call for one takes a bare round trip. The rest fitted a node's having one call in flight, which [has been changed](stamps-in-one-trip.md).
