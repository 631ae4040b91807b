# Prices, queues and shedding

Quotes have since been replaced by [profiles](prices-from-profiles.md).

## The problem

The router had three measures of a query. Replicas were chosen by blocks, a query was admitted by the processor time of the last ones with the
same text, and a node's scans took equal turns. Each failed on dashboards that were written without knowing the server.

- Blocks differ tenfold in cost, and say nothing of summaries or tiles.
- The text of a panel does not say how long its window is or whether its tiles are cached, and its first sight costs 100 to 1,000 times a refresh.
- A dear panel was classed as an analyst's and waited up to 30 s. It held one of its client's few connections meanwhile, so the cheap panels waited in the client.

With `--panels varied` on 1,000 turbines, six nodes on one eight-core VM were overloaded at 150 panels a second (733d5e4). The median wait was 5.3 s, of which 5.2 s was
the wait for a connection. Nothing was refused, and 7% timed out.

## Ordering the work instead of classing it

A replica knows what a request will cost once it has planned it, with its tiles taken into account. So the order of work is now decided there: shortest
job first, in the half-millisecond turns that scans already took. Processor time corrects a price that is far too low. No history is needed, and the one-second
limit that made an aggregate an analyst's is gone.

Pure least-attained-service needs no price at all, and we tried it in the model in `shedding/tests.rs`, by giving dear panels a price of 3 ms. At 2.7 times the
capacity **none of them finished**: each newcomer overtook those that were half done. With their true price 35% or more did, of a possible 37.5%. So a request
keeps its place until it has done four times its price. One that is mispriced by more can still be starved under overload, though it delays nobody.

## Where to refuse

The first design refused at the replica: a request that had starved for 200 ms was dropped, once that had gone on for 2 s. It passed its model, and **failed on
the cluster**: in the run above the median was still 3.8 s, and 10 s with twice the load. The queries that held the connections were not in the replicas' queues. They were joins
that ran on the analysts' threads, statements that waited for a worker, and workers that had been given a low priority.

There will always be another queue. What runs out is connections, and only the gateway sees those. So the gateway now counts its dashboards' slow queries, whatever they wait for,
and under overload stops the dearest. It knows a dashboard's connection by its having carried a refresh. Analysts' connections never do, so they still wait their turn, and a
closed-loop benchmark with random windows is never refused.

With that, and the tiles and plans that were written beside it, the same run had a median of 6 ms and a p99 of 108 ms on 2.2 cores. With twice the load, of new pages, they were 51 and 536 ms.
Nothing was refused, so that run shows the other work more than it shows the shedding, which `tests/queries/test_query_costs.py` and the model do.

## Two ways in which this still failed

**Starving on small nodes.** On 48 saturated one-core VMs, requests of 4 ms stayed in one replica's queue for 16 to 22 s. We infer that slightly smaller ones kept passing them. No gateway had enough of them to count as
overloaded, and time in the queue was not counted as lateness, so none went elsewhere. Each request now has a deadline of 50 to 100 times its size, and only four times its work is excused. We have not repeated that run.

**A collapse that looked like nothing.** On `wide` with varied panels, 12,000 panels are all new at the start. They queued in the client until each was sent with about 280 ms of its time-out left, and 92% were abandoned. No query
ever looked slow, no connection lived to carry a refresh, and each cancellation killed a worker, so that starting workers and planning took a third of the processors. Abandoned queries now show overload by themselves, and
under overload only a few of a dashboard's queries are given to workers at a time. We have not repeated that run either. On one eight-core VM with 1,000 turbines, a cold start
at 1,500 varied panels a second had no time-out, and a p99 of 0 ms for the wait for a connection: 46% were answered and the rest refused. `system.nodes` was refused too, since the
driver's own queries come from the same host.

## The price

A replica counts blocks, bytes, separate reads, values decoded and rows handed up. The figures in `router/src/cost.rs` were fitted to the processor time of 787 requests of varied panels, sent to each layout in turn with no tiles,
on two partitions of the whole fleet's size: 2.9 µs a block, 0.22 ns a byte, 2 µs a read, 2.4 ns a value and 9 ns a row. Four requests in five took from 0.56 to 1.8 times the fit, and 98% from 0.22 to 3.7 times, which is
within the four times that the queue allows. A disk of 2 GB/s is added, since no node knows which of its files are in memory. The weights of runs, summaries and formulas within those counts are reasoned.

A quote for an aggregate could have been its real plan. But that puts every series in its group and lists every block, on three replicas of which one is read. So the quote shares only the division of the window between summaries and rows.

The `routing` scenario used to compare blocks with blocks, and gave 98%. It now compares measured processor time and reads. Each row is one run on an eight-core VM, of 282ab7c:

| | queries | within 10% of the cheapest layout | cost over the cheapest's |
| --- | --- | --- | --- |
| varied panels and studies, two partitions of the whole fleet's size, at first sight | 109 | **94%** | 1.04 |
| the same as scans | 109 | 96% | 1.06 |
| fixed panels and studies on `shard`, at first sight | 205 | **77%** | 1.02 |
| the same as scans | 205 | 96% | 1.01 |
| the last two with guessed weights, before the fit | 175 | **85%**, **91%** | 0.99, 1.28 |
| TSBS `cpu-only`, 4,000 hosts, twelve types, with guessed weights, on a busy host | 68 | **93%** | at most 1.05 for each type |

**First sights miss the bar of 95%**, and the fit made those of the fixed panels worse. Of their 48 misses, 42 are `latest`, `site_sensor` and `turbine`, which cost about a millisecond and were 7 to 25% over in all. A search for
the latest rows is priced as a sixteenth of a scan, which ignores that it seldom leaves the newest grain, where `by_time` is best. No price is charged for opening a file either, which is much of so small a query.
Before the fit, three `threshold` studies went to `by_region` as scans, at 4.6 times the cost. We could not make that happen again, and do not know why it did. The wider tie of c83ed17 came after these runs.

    scripts/bench.sh --seed 78 --history 40m --warmup 2s --duration 100s --scenario routing
    NODES=3 scripts/bench.sh --seed 77 --panels varied --profile wide --turbines 1250 --sites 12 --shards 2 --history 35m \
        --panel-rate 1 --analyst-rate 0 --warmup 1s --duration 100s --scenario routing

## Warming the second replica

When a node is lost, each panel that used it reads its whole window again, in a worse layout. We built the obvious remedy (2aee16a): a node adds up what its refreshes would cost on their second replicas, and while that is more than the
cluster could absorb, it has the dearest worked out there too, at the analysts' priority.

We ran `loss` at 4,400 fixed panels a second on three eight-core VMs, twice each. With the warming, 35,500 and 56,700 panels were missed. Without it, none were, and 12,000, 15,700 and 61,700. That rate turned out to be about the whole capacity of that version,
the VMs varied more than the designs, and the warming had only a minute, so **this shows no gain and proves no loss**. Meanwhile gateways began to keep charts' finished buckets, which outlive a replica at no cost. So the warming was removed (e60606d). It may yet
pay for rankings and tables on a cluster that has run for a quarter of an hour with processors to spare.

What is left is cheaper: for 30 s after a panel first has to leave a failed replica, neither the gate nor the shedder takes slowness for overload.
With that, `loss` at 60% of the capacity refused nothing in two runs, on capacities of 3,668 and 5,657 panels a second, where 733d5e4 refused 6,685 on one of 7,336. The capacities are lower than they were, and these
runs had half the history. **The worst 10 s still had a p99 of 433 and 550 ms.** That was not the first window, whose p99 was 33 and 53 ms, but the one in which the replicas were rebuilt. We have no profile of it. `skew` kept 90%, in one run.

    scripts/bench.sh --seed 8311 --panel-rate 1000 --step 5s --warmup 15s --history 30m --duration 25s --scenario steady,capacity,loss

## The whole fleet, with varied panels

This is far from its targets. On six eight-core VMs with real disks and `--memory 4GiB`, at **a sixth of the load** and with five minutes of history (a version between 0c09eea and 2aee16a):

    trefoil bench --profile wide --panels varied --seed 5150 --history 5m --panel-rate 200 --analyst-rate 1 \
        --warmup 45s --duration 30s --timeout 10s --scenario opening,loss

| | cores | median, ms | missed, nearly all by refusal | p99 of a turbine's panels, and a site's | p99 of the wait for a connection |
| --- | --- | --- | --- | --- | --- |
| healthy | 36 | 56 | 2.9% | 186, 384 | 0 |
| twice the load, of new pages | 39 | 431 | 32% | over 1% refused | 818 |
| a node lost, 29 s into a stage of 252 | 32 | 92 | 12% | 8,270, over 1% missed | 8,056 |

No answer was wrong, and the fullest node reached 3.93 GiB. While healthy, the shedding did what it is for: the dear panels were refused, and none waited for a connection. After the loss it did not, and we infer that the 30 s
of excuse let the pool fill. A first sight took about 140 ms of the replicas' time, and a refresh about 12. The dearest were the drop-down of a region's sites, at 4 to 5 s, and a region's table of all sensors with a filtered `last`.
The fleet's pages took half of the replicas' time.

**Merging fell behind throughout**: its backlog grew from 494 segments to 1,651, and a row took 4.4 bytes. Merges run below panels, so an overload of panels may make its own scans dearer. We did not test that.
