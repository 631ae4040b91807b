# The router

## The problem

Only a replica knows what a filter costs it, since that depends on the orders that its segments really have
and on how tags correlate. The choice matters. Blocks estimated for three panels, on 83M rows (the set-up is
in [query-leaf.md](query-leaf.md); the commands are `EXPLAIN` of the panels in docs/benchmark.md):

| panel | by_time | by_region | by_sensor |
| --- | --- | --- | --- |
| turbines reporting in the last 5 s | **49** | 128 | 664 |
| region and model, 10 minutes | 241 | **55** | 364 |
| sensor and model, top ten | 12,901 | 2,270 | **87** |

Reasoning from the layouts' columns alone would miss some. No layout starts with the site, and for a site's
last minute we expected `by_time (time, site)`. The replicas chose `by_region`, since a site lies in one region.

## Asking, or remembering

Asking is one call to each node, alongside the fences. Remembering keeps the answers for ten seconds, by
partition and by the filter's *shape*: which tags, how many values, how long a time, but not which values.
Both are in the code, since `EXPLAIN` always asks. CPU of the query threads in ms, three turns each, on a
loaded machine, at 10185a1 with a switch patched in:

| panel | always ask | remember |
| --- | --- | --- |
| two blocks, one partition | 3.34, 3.35, 3.77 | 2.83, 2.59, 2.73 |
| top ten, twelve partitions | 15.5, 14.9, 14.6 | 13.3, 13.1, 13.9 |
| a turbine, no site named | 8.6, 8.5, 9.5 | 8.2, 8.0, 9.9 |

The last row showed a mistake. A partition that lacks the value costs nothing in every layout, which would
route the next value blindly, so we did not remember such answers. But a turbine is in one partition of
twelve, and the other eleven were asked every time. Since 4806c0a they are remembered, and a tie goes to the
layout that is best for the scan as a whole. All are asked again only if none had rows. That panel then took
7.0 ms, in one run.

The price is that a remembered size may be another value's. It can cost a worse layout, or too few threads
for a large site's join, and never a wrong answer. We have not measured how often.

A node that does not answer holds up routing for 30 ms after every partition has some estimate, and not at
all once it is suspect. A replica that was merely late keeps its last figure, so that one hiccup does not
send its queries to a layout that reads a hundred times as much.

## Load and lag

These are reasoned and tested as tables (`router/src/cost.rs`), and **not yet measured** under skew or lag.

- The plain rule, own blocks plus all that are queued, is wrong for us. Scans take turns of half a
  millisecond, so a panel does not wait for a huge scan to end. Each running scan is counted for at most as
  many blocks as the new one has. With nothing running this is the fewest blocks.
- A follower is always a moment behind. Waits under 20 ms are not lag, or routing would follow noise.
- Figures ride on replies, so an avoided node sends none, and must be forgotten to be tried again: load
  after 250 ms, a failure after 2 s, and lag after four times its length.
- A block is taken as 50 µs, only to weigh lag. The panels above spent 40 to 110 µs on each in large scans.
