# One scheduler

## The problem

On the whole fleet, a panel's p99 was 400 ms to over a second, and its p50 was 15 to 33 ms, though the median panel needs 0.5 ms of the replicas' processors.
Scans of up to 2 ms ran on the thread that had read them from the socket. Larger ones had [three pools, by priority](who-gets-the-cores.md).

The *slice* below is three nodes on six cores, with 10,000 turbines, 100 sites, 16 shards, two or three minutes of history and varied panels. The host's other cores were full, and its speed moved by a third between runs.
The *whole fleet* is six nodes on 32 quiet cores without AVX-512, with six minutes of history and 1,200 panels a second.

## Who waits for whom

A temporary patch (4151d296) notes four times for each request to a replica. `perf record` took `sched_switch`, `sched_waking` and each `epoll_wait` for three seconds.
This is the slice at 600 panels a second, which nearly saturates it. One run each, on seed 7103; before is eade15ee.

| mean and p99, in ms | before | one scheduler |
| --- | --- | --- |
| **a cached panel of under 2 ms** | 8.1, 57 | 6.3, 39 |
| its admission and sending | 0.1 | under 0.1 |
| its stamp | 1.7, 24 | 0.7, 7 |
| its routing | 0.3, 8 | 0.2, 3 |
| **a request of under 1 ms:** until the replica's node reads it | 2.0, 24 | 0.6, 6 |
| until the replica has its last write; now also until its first turn | 0.3, 7 | 1.9, 22 |
| its work | 0.4, 1 | 0.4, 1 |
| off its core during that | 0.9, 9 | 0.5, 7 |
| until the asker reads the reply | 1.7, 21 | 0.6, 6 |
| **a request of over 32 ms:** its work | 77 | 75 |
| off its core, summed over its threads | 206 | 120 |
| **a new panel** | 106, 354 | 42, 171 |

**A node was deaf.** tokio has one worker wait for sockets. If that worker wakes for one task, it runs it and wakes no other, so until it ends nobody polls. With a scan as the task,
the worker also used up its time slice, and then waited for a core. At 700 panels a second, which is overload, the query threads ran on 1.7 cores while 7.5 more were preempted. No thread polled for **77%** of the time,
once for 59 ms. A stamp's reply came to the same threads, so it took 8 ms on average, though the catalog's thread waited only 0.1 ms for a core. With the scans gone, nobody polled for 16 to 28% of the time.

The threads of writes waited 0.1 ms for each wake-up, and the replica's last write cost under 1 ms. Neither was the trouble.

On the whole fleet, the slowest 1% were **dear** panels, with 90 to 190 ms of work at the median, on a quarter of one core. Their pool kept one thread while cheaper scans queued. By our reading there was a second cause: only the first two partitions
price a request, so one whose rows lay in the others had one lane.

## The design

- Every scan is a request in one queue from its first step. Threads take turns of 0.5 ms, smallest request first. Planning in the node and large merges of totals are requests too.
- There are two threads for each core, and requests of over 8 ms get at most one. So a small request finds a thread even if a turn overruns.
- Nodes that share a host cannot see each other's queues, and a thread cannot get back a priority without a privilege. So after a large turn a thread calls `sched_yield`, while it holds no task. If that takes over 0.25 ms,
  large requests get one thread fewer, and otherwise one more. This replaces three priorities, `Concurrency`, and reading `/proc/stat`.
- One turn in four goes round the accounts, which are each user's panels and each user's studies, to the oldest request. This replaces deadlines, under which an old dear request passed all cheap ones until it ended.
- A request gets more lanes as it outruns its price, and any partition that is more than one thread's part is divided.

## What it gained

The whole fleet, in turn, on seeds 78201 to 78203. This is the first version, daa1024c, by itself. A miss is a refusal, or a wait of 5 s.

| waits in ms | eade15ee | daa1024c |
| --- | --- | --- |
| the nodes' cores | 25.7, 27.1, 28.9 | 22.7, 27.1, 28.1 |
| p50 | 19, 24, 32 | **9, 14, 20** |
| p99 of turbines | 111, 120, 169 | **45, 62, 111** |
| of sites | 164, 161, 289 | **59, 97, 171** |
| of models | 444, 390, 580 | 126, 297, 498 |
| of all | 464, 422, 1,108 | 125, 431, **2,523** |
| panels missed, of 30,000 | 32, 50, 158 | 2, **78, 228** |
| studies missed, of 125 | 1, 1, 0 | **7, 23, 20** |
| with a node lost, one run: missed; a turbine's p99 | 8 to 9%; 2,600 to 3,000 | **12%**; 268 |

**It starved the analysts.** They came after every panel, and had one turn in sixteen, where they need a sixth of the scans' time. A region's overview can take seconds, and we infer that it stopped all studies meanwhile.
Leaving them only one thread on full cores (44d99aba) was a mistake too: with that, and with other changes to the store and the planner, 42 and 12 studies were missed on the first and third seeds.
Turbines' p99 was then 45 and 53 ms, and with a node lost 44 and 49, while 3 and 4% of all panels were missed.

Studies now count as sixteen times their size, and have one turn in eight (292f64db). **That has yet to be run on the whole fleet.**

## Settings

The host's noise is greater than most settings' effects. So 4151d296 switches them every 2.3 s within one run, and each query is counted under the setting that it began with. A backlog is carried from one to the next, which blurs the tail.
This is the whole fleet for 150 s, on seed 78202, with 24 cores busy. Large requests had at least four threads.

| ms | p50 | p90 | over 100 | mean of cached panels of under 2 ms; under 20; more |
| --- | ---: | ---: | ---: | --- |
| as built | 6.7 | 33 | 2.7% | 5.3; 21; 142 |
| large from 2 ms, and not 8 | 5.9 | 33 | 3.5% | 4.6; 21; 151 |
| no offers, with the number of threads as they had left it | 7.0 | 36 | 2.8% | 5.5; 22; 156 |
| time slices of 3 ms for large turns, and not 1.5 | 6.8 | 34 | 3.2% | 5.2; 22; 167 |
| those, as `SCHED_BATCH` at niceness 14, and not 6 | 5.7 | 28 | 2.7% | **4.4; 17; 116** |
| large turns as `SCHED_IDLE` | 4.4 | 23 | 3.8% | 3.7; 19; 322 |
| at least one thread for large requests | 6.6 | 34 | 3.7% | 5.1; 21; 163 |

- **The offers gain little that this shows.** Their number of threads sits at its floor, since a lower floor did harm, and did not help cheap panels. So the floor is now a third of the cores (345a5248). That is an extrapolation.
- A lower priority for large turns gained a fifth in every mean, and nothing in the share that is late. Only root can switch it back and forth. Two sets of threads over the one queue would need no privilege, and are the next thing to try.
- Requests of 8 to 32 ms had a p99 of 1 s without a thread, which the order cannot explain. We suspect that they waited in `SingleFlight` for a dearer twin, or were priced as first sights. That is not traced.

## 300 joins at once

Three nodes of two threads had four cores, and the disk was shared with other work, which stalled some fsyncs for 90 ms and more. Panels' p99 was 29 and 128 ms on eade15ee, and **297 and 307** on 4026f2a5. None was refused.
In the trace, scans' threads blocked in the kernel for up to 177 ms, and some turns ran for over 25 ms. Fair turns could give all of a node's threads to such work, and so could a request's first turn, which counted as small.
345a5248 mends both. **This case has not been run since.**

## The shedder

It had a dozen constants, and excuses for stalls and lost replicas, during which dear panels took all the clients' connections. It now counts only the dearer half of the work, since to refuse the rest would not help, and since the rate
of cheap answers trebles in an overload while the clients' pools stay as they are. One integral of that count over its places says whether the node is overloaded. Refused queries count in it for a second, so it needs no rule for calm.
A waiting query can lose its place to a cheaper one.

| tried in the model | what happened |
| --- | --- |
| Taking a waiting query's place as soon as a cheaper one comes | A quarter of the refusals came late. It now keeps its place until there are half as many again. |
| No excuse for a stall | The backlog of 2 s is answered in full. After 5 s, 170 of 6,347 are refused, where none were. We kept that, since cheap panels would otherwise wait behind them. |
| A fixed number of places | Reasoned only: one pool of 100 connections over six nodes would never fill them. |

**The bar at three times the capacity is missed.** On the slice, at 1,650 panels a second, goodput was 1.28 of a guessed capacity of 550. Nothing was abandoned, 95% waited for no connection, and the next stage was clean.
But 38% of the turbines' panels were refused, and 45% of the sites' (4026f2a5, one run). Most panels are new there. By our estimate the turbines' and sites' alone need seven cores, where writes leave four.
No order can mend that. Planning that is done has since stopped counting as a query's cost, which was not measured.

## Wrong guesses, and what is left

- We expected the tail to be cheap panels, as it was with an hour of history under overload. With six minutes it is the dear ones.
- We suspected that offering the core defeats itself: a thread that is woken lands behind its waker, whose offer is then taken. One node on six cores, beside 24 threads that wake often, left 0.4 cores idle with offers and 0.5 without.
- **The roofline.** A cached panel needs about 1 ms for its messages and 0.5 ms of work, and took 5.5 to 11 ms on average. The p99 of the replicas' work alone is 93 to 119 ms, on cores that are 85 to 93% busy. Until scans are cheaper, the order can only choose who is late.
- A reply still goes back through a query thread, though the scan's thread could write it. A dormant partition is read by one thread. A scan that times out loses the partitions that it had not finished.
