# The tail on small machines

## The problem

On 192 one-core machines, `wide` had a panel p99 of 430 to 850 ms, while the median machine was a quarter busy. A site's panel, which asks one replica, was nearly as slow at p99 as one that asks 64.
The catalog's leader was overloaded, which explained a part. We expected the rest to be flushes and merges taking a replica's only core from its queries. That guess was wrong.

## How it was traced

[`scripts/machines.py`](../scripts/machines.py) starts a node on each machine and records, every second, what each thread ran and waited for, the machine's TCP segments, and by how much a short sleep overslept. It scales
`wide` to the number of machines. A build with temporary logging also wrote each query's phases, and for each request to a replica how long it took by the asker's clock and by the replica's.

The runs had 48 one-core VMs and a quarter of the fleet, but all 1,200 panels and 5 analysts' queries a second. That gives the catalog's leader and each replica as many requests as on 192 machines, for a quarter of the price.

    machines.py drive --machines 48 ... -- --seed 7 --history 2m --warmup 20s --duration 40s --panel-rate 1200 --analyst-rate 5

**These VMs have a poor network.** Their traffic goes through a tunnel on the same core. A round trip takes 4 ms, and 20 ms at p99 even when they are nearly idle. The median machine was 23% busy while its node used
about 10%, and we take the rest to be the tunnel. So a message costs about as much as a small scan. Processors differ by up to a factor of two, and each figure is from one run.

## Where the time went

On afdfa65, panels had a p99 of 176 ms, and a site's 150. These are milliseconds on the node that was asked, as the mean of the slowest 2%:

| | all | admission | stamp | estimates | waiting for replicas |
| --- | --- | --- | --- | --- | --- |
| panels of one partition | 102 | 0 | 66 | 0 | 36 |
| panels of all 16 | 160 | 21 | 50 | 4 | 84 |
| the same with 64 shards, at 600 panels a second | 204 | 58 | 44 | 26 | 76 |

A request to a replica took 29 ms at p99. **Of that, the replica's own part was under 4 ms**, both for waiting for its log and for running the scan with whatever else wanted its core. The rest was spent between the two processes.

The slow requests and stamps came in bursts of 100 to 500 ms, each at one machine. We listed the worst of them in two runs, and looked at what that machine was doing in that second. In 14 of the 18 in which a node's own requests were
slow, it was running a large query, nearly always an analyst's percentiles. That fetches a second or two of the whole fleet's rows from all shards at once, and each replica may send 4 MiB unasked. Those bytes queued on the way into the one machine, and every small message to it waited behind
them. This is known as *incast*. Whenever that machine was also the catalog's leader, every stamp in the cluster waited too, which is why a site's panel was as slow as the fleet's. Of the 27 tenths of a second in which many stamps were slow, 22 came while that machine ran such a query, and 3 with only a flush or a merge.

A panel of many partitions had two more causes, both of which belong to [routing](router.md). The node's admission gate priced it by all the replicas' work, and counted that while it only waited for the network, so a dashboard's six panels queued behind one another on an idle node.
And one in ten waited for new estimates from three times as many replicas as it would read.

## Granting long replies

| option | verdict |
| --- | --- |
| Lower the priority of flushes, or of the whole node below the tunnel | The second was tried, and is no remedy that a user would have: p99 went from 176 to 136 ms, and the bursts stayed. The first was not built, since the trace gave it little to gain. |
| Hedge sooner | A hedge goes through the same flooded link. Hedged requests took 290 to 410 ms at p99. |
| A smaller window for each call | The flood is the window times the number of shards, so any window is too large for some cluster and too small for a single stream. Not built. |
| Ask only a few replicas at a time | It also slows the scans that compute much and send little, and nothing says beforehand which those are. Not built. |
| **The receiver grants bytes** | Built, in [`wire/grants.rs`](../crates/wire/src/grants.rs). |

A server sends the first 32 KiB of a call's replies at once, which is all of most panels'. It offers the rest, and the caller grants that in pieces from one allowance for all its connections, of 512 KiB for each query thread. Bytes count until they
have arrived, and not until they are read, so a slow client holds up nobody. A grant stops counting after 30 ms, so a frozen server does not either. Copies for a rebuild are paced in the same way.

## Flushes that give way

The next set of 48 VMs was slower, and the same load saturated the few machines with the heaviest shards. There flushes did show: in five of the nine worst half-seconds of one run, a flush had 190 to 300 ms of a core that was already full.
So a flush now runs at the priority of merges, unless its buffer filled in under 2 s or writes are already waiting for it. A node that falls behind is therefore back at the normal priority for its next flush.

## What the two changes did

These ran in turn on those slower VMs, with a quarter of the fleet, 600 panels and 5 analysts' queries a second, and stages of 30 s. Each was made once, and no answer was wrong.

| waits in ms | panel p50 | p99 | longest | p99 in each 10 s | a request's transit, p99 | write p99 | analysts' p95 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| neither | 33 | 138 | 590 | 160, 143, 101 | 67 | 83 | 804 |
| **both** | 32 | 94 | 184 | 99, 101, 81 | 38 | 70 | 778 |
| both, with an allowance of 96 KiB | 32 | 93 | 194 | 90, 108, 83 | 36 | 69 | 1,489 |

The smaller allowance only slows the analysts. The two changes were not measured apart at this load.

**At 1,200 panels a second they do not help.** Those VMs were then past their limit, and runs differed by more than any change did. Grants alone gave a p99 of 472 ms, between two runs without them of 261 and 310. On a later build, with 96 KiB it was 1,268 ms and
without grants 1.8% of panels were refused. So were 1.7% by afdfa65, which had given 176 ms on the first VMs. In each run that we recorded, the busiest machine was 67 to 73% busy on average and full for seconds at a time. On the median machine over half of the work was not the node's own.
Grants bound a queue, but each byte still costs the core the same.

## Growing the fleet with the machines

Each machine has a 192nd of `wide`. These are the slower VMs again, with both changes, a minute of history and stages of 30 s.

| waits in ms | rows/s | panels/s | a site's panel: p50, p99 | all panels' p99 | write p99 | panels per CPU-second | busiest over median machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 machines | 286,000 | 75 | 13, 35 | 37 | 37 | 91 | 1.3 |
| 48 machines | 1,146,000 | 300 | 24, 57 | 67 | 52 | 67 | 1.7 |

Both sizes hold the targets, but **a site's panel gets slower, and a CPU-second does only 73% as much.** The work does not grow in proportion. Two panels in five ask every shard, so four times the panels on four times the shards are sixteen times those requests, on four times the machines.
And above 32 nodes a stamp goes through a proxy, which is one more round trip.

In a further run on 48, the machine of the catalog's leader was destroyed. Another led after 0.6 s. The p99 of each 10 s was 67, 68, **452**, 117, 74 and 66 ms, nothing was refused and no answer was wrong. But **the longest panel took 3.7 s and the longest write 3.3 s**,
where the bar is 2. The longest wait inside the client, before a panel was sent to the node that answered it, was 3.5 s. So we suppose that those were the destroyed machine's own clients, but did not confirm it. The lost replica of the busy window was rebuilt 6.5 s after the grace time.

**192 machines were not run again.** Each would serve about as many requests as one of the 48 at 1,200 panels a second, which did not hold.

## What is left

- **Ask fewer shards.** A turbine's panel that does not name its site asks all 64 for rows that one has, and a region and model's asks all for those of about eight. A node could remember that a partition has no such series, if the ledger said when each partition last gained one.
  By arithmetic that would save over half of all requests to replicas. It changes what a snapshot rests on, so it needs the model first.
- The benchmark has only a first window, so its heaviest shard is as the hash made it: [1.5 times the mean of 16, and 2.5 of 64](partitioning.md#large-sites).
- The stages of large queries exchange rows by gRPC, which grants do not cover.
- Varied panels were not run on these machines. Nor was the effect of 2 ms between zones measured: in that run one node failed to start.
