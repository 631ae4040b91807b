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
