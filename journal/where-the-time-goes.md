# Where the time goes

The main job, with the whole fleet: 4.5 million rows, 1,200 varied panels and 5 studies a second. *Missed* in a p99 means that over 1% were refused or took over 5 s.
[Where the time went](where-the-time-went.md) has the tables of earlier releases.

**The question for separate machines:** with an hour of history, where do a panel's work and its waits go, and what does one machine that is held to one core cost the others?
One host cannot answer it. Its nodes share their cores, and have no network between them. 18 machines of four cores are the size at which 0.3.0 was seen to refuse panels beside idle cores.

## The machines

Each is an EPYC VM with AVX-512, four cores and 16 GiB. One more, of eight cores, drives. Their traffic goes through tunnels on their own cores, which take 5 to 6 cores in all.
**They are noisy.** At any time, other guests take over a core from one to three of them. A bare round trip takes 1.4 to 2.6 ms between the others, and 3 to 14 to one of those. So the waits say as much of these machines as of Trefoil.

```sh
A="--profile wide --panels varied --history 52m --timeout 5s --seed 93201"
trefoil bench $A --duty create
trefoil bench $A --duty load --part 7/18    # on each server, and at the end --duty check
trefoil bench $A --duty lead --scenario slow,steady --warmup 70s --duration 60s --check-time 4s --fault-command true
```

`scripts/machines.py` starts the nodes and samples them, and `scripts/stacks.py` adds up their profiles. As the stage `slow` begins, `taskset` holds one node to one core, and it stays so.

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
| a cached panel's whole wait for its stamp | 5.4 | 1.4 | 85 |
| a turbine's cached panel in its node, with 0.5 ms of the replicas' work | 17 | 8.3 | 160 |

**The catalog's leader does not make stamps wait.** A call for one takes a bare round trip. The rest fits a node's having one call in flight, and the slow machines' own clients.
