# Pricing layouts without asking for quotes

## The problem

The first time that a node saw a scan, it asked all three replicas of some partitions for [quotes](prices.md). That was a round trip to every node, which took 11 ms on average on the whole fleet and 52 under overload,
and 0.28 cores on the replicas. After a restart it was worse: a quote read lists of blocks on two replicas that were then not used, a late quote lost its replica the scan, and
`--scenario cold` came within 10% of the cheapest layout for 4 shapes of 18. Two memories of quotes, an agreement between them, witnesses and a poll for unsorted replicas existed only to ask less often.

## The options

| option | |
| --- | --- |
| The catalog and the filter alone | It knows neither that a site lies in one region, nor that a copy is still in its peer's order, nor how many rows pass. Not built. |
| Send each node the tags of every series | Exact, but a filter would be held against 40,000 turbines at each first sight. Not built. |
| Share quotes between a page's panels | They differ in their sensors, which decide the layout. Not built. |
| **A profile of each replica, renewed on the side** | Its files' orders, times and sizes, and how many values its tags have, alone and in pairs. |

An order cuts a file into units at each level, such as sensors, then models, then periods. Reading the wanted units of one level takes their share of the blocks and one more for each unit, and the best
level is the cost. The pairs say how many units a level has, and that a site's filter also narrows an order that begins with the region. The weights are those of the quotes, in [one file](../crates/router/src/cost.rs).

A profile is trusted for half as long as its partition's size has been steady, so a query just after a load asks again, and steady traffic never waits. A replica that is slow to give one is priced from a peer's, in its own order.

Replicas still estimate in three cases, none of which chooses a replica: the blocks of `EXPLAIN`, the bisection for the newest rows, and the rows of a large raw scan. That scan's plan depends on its rows, which
skewed tags could put far from the mean. It asks only replicas that it is about to read. Advice still prices its trial files with the store's own estimate, so two models of cost remain.

## What it is worth

Each row is one run on three nodes, on six cores of a shared Intel host unless it says *busy*, which is a load of 150 on all 32.

| share within 10% of the cheapest layout | quotes | profiles |
| --- | --- | --- |
| `routing`, first sights; scans (seed 9123, 51 and 59 queries) | 92%; 94% | **98%; 98%** |
| the same on one shard, busy (seed 77, 71 queries, before summaries' reads were joined) | | **93%**; 99% |
| `cold` (seed 84377) | 6 of 18 | **18 of 18** |
| `cold`, busy (seeds 84321 and 84377) | | **13 and 11 of 18** |
| `cold`, with pages and the new order of `by_region` (seed 51902) | | **16 of 18** |

    NODES=3 scripts/bench.sh --scenario routing --seed 9123 --panels varied --profile wide --turbines 625 --sites 12 --shards 2 \
        --history 25m --panel-rate 1 --analyst-rate 0 --warmup 1s --duration 40s
    NODES=3 scripts/bench.sh --scenario cold --seed 84377 --turbines 120 --sites 6 --shards 1 --history 65m --draws 1

So the bar of 95% is met in the quiet runs without pages, and missed in the others. Of 32 queries, the price was 0.5 to 2.5 times the real cost from the tenth to the ninetieth percentile, and ten times at worst, in the first version.

The wait for routing a new panel went from a median of 3.8 ms to 0.55, on 64 thin shards and a busy host. On the whole fleet, with other changes, its mean went from 11 to 25 ms to 2 or 3.
With [planning in the node](simple-queries.md), the threads that serve panels went from 4.01 to 3.30 CPU-ms a panel on those thin shards in one pair of runs, and from 3.92 to 3.62 in another. In the first, the writes' threads also fell by 7%, from the host alone.

## Wrong guesses

- **We expected routing to cost less CPU on the node that is asked. It costs a quarter more,** 0.23 ms a panel in place of 0.18, since each refresh is priced anew. What is saved is the replicas' quoting, and the wait.
  The floor for a refresh is one lookup for each partition. Keeping the quotes with a scan's repeats would get there, for some 6 kB for each wide panel and node.
- **Most misses on a busy host were hedges,** and not prices: the routed cost was the sum of two layouts'. Refusing those to layouts over twice as dear was not enough, since a cold read is overdue on any replica. A scan that is expected
  to wait for the disk is now not raced either. That came after the runs above, as did the price of pages, and **neither has been measured.**
- **"Never hedge to a dearer layout" would have left a query waiting for a stalled disk,** whose node is not silent. Such a hedge waits 400 ms longer instead.
- A node that had read no file yet was first priced as slow by itself. It would then never have been read, so that guess is made only when none of a partition's nodes has read any.
- Each period of summaries was first charged a read of its own, which made summaries dearer than the rows. Pages that lie together are read at once.

## What was given up

A quote said which replica had a panel's tiles. Now a node knows only where it has sent the panel itself. So a panel that is warm through another node is priced as cold the first time, also for admission.
And where two layouts nearly tie, two nodes whose profiles differ by a flush may choose differently, and each warm a replica. `by_region` now breaks ties by the sensor, which makes such ties common: on the whole fleet 22% of the panels
use both it and `by_sensor`, and scans did not get cheaper. **We have not shown whether the nodes disagree.** If they do, prices for a choice should leave out the youngest files, or a replica's reply should name the tiles that it lacked.
One node's choice [is steady from refresh to refresh](what-a-refresh-costs.md#routing-does-not-warm-panels-twice).
