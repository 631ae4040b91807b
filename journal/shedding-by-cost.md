# One rule for overload

[A simpler rule](one-scheduler.md#the-shedder) has since replaced this one.

## The problem

With varied panels on the whole fleet, half of the single turbines' panels were refused along with the fleet's, and `system.nodes` stopped answering. There were three mechanisms, with over thirty constants between them:

- A *gate* before planning let five queries in for each thread, and refused its backlog without knowing any price.
- A *shedder* kept half as many slow queries as the node had threads. It took every query under 120 ms for one of 120 ms, kept the oldest, and so refused cheap ones with the dear. Three slow queries for 1.5 s were an overload.
- The replicas' queues ran the cheapest scan first. But six nodes on one host have 192 threads for 32 cores, so every scan had a thread and the order meant nothing.

## The design

What runs out is the client's pool of connections, which the server cannot see. By Little's law it runs out at some mean wait: 333 ms for the benchmark's pools. So the node measures its mean wait, and under overload
holds it at 50 to 100 ms by a number of places. A query is refused if the places are taken by queries that cost no more. Nothing in that depends on the number of threads, or on the scale of the prices, which the tests
vary fourfold. The panels' gate is gone, with its line, backlog, spells and overstays. The analysts keep a gate, which now takes turns between users.

Scans of over 32 ms have threads of their own at niceness 8, so that the operating system keeps the order where the queue cannot.

| considered | why not |
| --- | --- |
| A ceiling on the price, moved by a controller | It must be tuned, and lags. The count of cheaper queries is that ceiling, with no state. |
| Limiting only queries older than 80 ms | In a flood of equal panels it admits 240 ms of work before it sees any, and then throws that away. Reasoned, not built. |
| Seeing the client's queue in the gaps between a connection's queries, or in the share of connections in use | A pool that spans nodes shows neither. |
| Making other clients wait at a gate | A query that is stuck would hold up monitoring. They slow down by themselves. |

## What went wrong on the way

Three nodes shared three cores of a busy host, with 600 turbines and one pool of 100 connections. The load went from 180 to 900 panels a second for 15 s, so four in five were first sights. Each row is one run, and includes those above it.

    NODES=3 scripts/bench.sh --seed 9113 --panels varied --turbines 600 --sites 24 --shards 4 --history 6m --panel-rate 200 \
        --capacity 300 --scenario overload --warmup 12s --duration 15s --timeout 10s

| | goodput over the given capacity | abandoned | p99 until refused, once sent | writes' p99 | recovered after |
| --- | --- | --- | --- | --- | --- |
| e671b24 | 0.01 | 7,199 | 582 ms | 129 ms | 13 s, and no CPU time from `system.nodes` |
| the rule, and the third tier | 0.01, 0.11 (two runs) | 0 | 424, 357 ms | 68, 135 ms | 5 s |
| descriptions are admitted too, and a worker counts as 16 ms | **0.72** | 0 | **87 ms** | 54 ms | 0 s |

**Describing a prepared statement passed every gate**, old and new. Workers took 45% of the processors, mostly for statements that were then refused, and scans 13%. The 16 ms is a constant, fitted to that profile. Timing the planning would have counted the
waits for a core as cost.

On the whole fleet, at acc5e7a, that version still refused 27% of the turbines' panels. We found four causes by reading, and did not measure them apart. (We also took the 56 running queries
of `system.queries` for one node's, and they were the cluster's.)

- **22% of the queries came on connections that had not carried a refresh.** Time-outs close connections, and a query that is refused at the door is never seen to be a refresh. Those were never shed.
  Now all connections are treated alike on a node that has dashboards. That also made the rule for abandoned queries needless.
- **Cheap queries were refused when eight of them came together.** Refusing what makes up under half of the work cannot help, so it no longer happens.
- **Slow queries were stopped after 2 s,** with most of their work done. They now have 4 s, and as a rule are refused before they begin.
- **A dear scan's time at a low priority counted as lateness of its replicas,** by up to 500 ms. Other scans then left for layouts that were 5 to 20 times dearer, which fed the overload.

At 450 panels a second the same version refused 9% while no panel waited for a connection. Where a third of the panels are dear, a mean of 100 ms is no overload. So the wait that is tolerated now follows the typical cost, up to 200 ms.
The price is a later start: in the model, twice the capacity is noticed after 6 s, where it was under 4 s.

With the nodes starved of cores by other programs, the shedder refused almost nothing while the client's queue grew to its time-out. We infer that the overload had excused itself: replicas that fell behind counted as lost, and pauses as
stalls. Now only a silent node is lost, and nothing excuses an overload that has begun. Slow queries were also looked at only when their wait had doubled, which made `tests/queries/test_query_costs.py` time out once in 14 runs on that host.

The next run of the whole fleet refused 4% and none of the cheap ones, but the pools were full, and every panel waited 3 s for a connection. The protected half had grown to cover nearly everything. It was weighed by the queries under way too, where one
study outweighed a second of panels, and a panel that had waited for 2 s counted as one of 125 ms. Now only answers count, each for at most 128 ms, and a wait counts as cost only after 4 s.

The final rule ran once on four partitions of full size, with three nodes on three busy cores, at 600 panels a second for 30 s (`--profile wide --turbines 2500 --sites 25 --shards 4 --history 4m --capacity 200`). Goodput was 1.07 of that
capacity, which was a guess. Nothing was abandoned, the p99 of refusals was 107 ms once sent, and the next stage was clean. But the writes' p99 was 488 ms, and **45% of the turbines' panels were refused**. We infer that those were first sights, whose planning is
among the dearest work at this size. Counting a worker as 8 ms gave 0.71 and 52%, on a host twice as busy, which decides nothing.

## What was left

- The bars for turbines' and sites' panels and for writes under overload have not been shown to hold. The final rule has not run on the whole fleet.
- A server cannot tell a load that it just carries from one that is queueing in the client. A load with a mean wait of over 200 ms on busy processors is shed, even if the pools are large enough for it.
- Refusals are prompt only once the overload has been noticed.
- A pool that is exhausted at a mean wait of under 100 ms, or with under eight connections to a node, is never noticed.

## The second round

Each figure is one run of the whole fleet at 1,200 panels a second, on 32 saturated cores. The engine got cheaper between the runs, so only the shares of the classes can be put down to the shedder.

| version | missed in all | of turbines' panels | of sites' |
| --- | ---: | ---: | ---: |
| 39a38d2 | 12% | 5.8% | 8.1% |
| a worker counts as 3 ms, where it was 16 | 14% | 2.7% | 4.5% |
| a cheaper engine | 5.7% | 0.4% | 0.9% |
| a refresh is priced by its last answers, and [fewer detours](detours.md) | 1.8% | 0.3% | 0.6% |
| places follow the cost and the share that is refused; 90 s of warm-up, where it was 45 | 0.5% | 0 | 0.2% |

- **Planning is shared by the refreshes that follow.** At its full cost, a turbine's new panel went before a refresh of the fleet. So did any `system` query that the node had not seen, which is why `system.queries` once came back empty.
- **A slight overload kept itself going.** It began at twice the wait that it then enforced. The cluster refused 64 panels a second while 71 of 400 connections were in use, and a burst cost a middling panel its place as soon as a dear one. In the last run 17 queries were refused, and 140 timed out.
- **Stuck queries have a bound of their own again,** of two on a node of two threads. The one rule had let any node keep eight.
- **A cold start refused nothing for 14 s,** while clients gave up on some 6,000 panels. We blamed a pool full of dear panels, which looked like a stall, and mended that. The next run took 14 s too. No panel has been refreshed in the first
  ten seconds, so the node took its clients for patient ones. Clients that give up now count as impatient. That is tested in the model only.

The panels that still time out are mostly the same ones at each refresh, such as a table of all sensors of a region. A replica keeps the tiles of the partitions that it has finished, and **loses the work on the others.**

**The bars for overload are still missed.** From 600 to 3,000 panels a second, four in five are new, and planning them is by our estimate more than the host can do. Goodput was 0.58 of a guessed capacity of 1,000. Of the turbines' panels 35% were missed, and
of the sites' 43%. A refusal took 428 ms at p99 once sent, and a write 118 ms. That was before the last change above.

    scripts/bench.sh --profile wide --panels varied --seed 48113 --history 5m --warmup 25s --duration 20s --timeout 5s \
        --capacity 1000 --scenario overload,loss

Refusing at once when arrivals surge was considered, and not built. It would refuse in bursts that the cluster answers a second late.
