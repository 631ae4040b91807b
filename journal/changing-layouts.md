# Changing layouts online

## The problem

A user had to guess three orders on the first day, and could change them only by copying the table. That needs twice the disk and a moment without writes.

## Options

Only the last was built. The others were rejected by reading the code.

| design | why not |
| --- | --- |
| A move for each replica, to a node that builds it in the new order | Three nodes have no fourth to move to. It would also send the whole table over the network, to be sorted all the same. |
| Reopen the replica in its new layout, which the node could do already | Stopping waits for a running merge, and the memtable is replayed from the log. That path is now deleted. |
| Keep former layouts in the catalog, with a step for each replica's turn | Kestrel would need 17,280 steps, and the catalog would have to be told what the files say anyway. |
| **Change the running store's layout, and take its old files for a copy's** | |

A rebuilt replica has always answered from files in a peer's order, and sorted them a segment at a time, checked by digest. So the only new state is in memory. Turns are taken by asking:
before each segment a node asks the replicas ahead of its own whether they are done. A crash, a restore or a second change then needs no code.

## What was not obvious

- **Cohorts follow from all three layouts.** A summary of a cohort is filed under its first series. Read with other cohorts, it would give a wrong answer without any error, also on a replica whose own order
  had not changed. Each file now names its cohorts' tags, and a dictionary keeps the cohorts of every set that is asked for. Old summaries thus stay usable while a replica waits. Files of format 12 name none, so
  the table remembers those that it began with.
- **A move or a window may be planned before the change and applied after it.** The change raises every partition's revision, which voids the move, and a new window's layouts are dealt again as it opens.

## Exchanges

A table's first window is placed without weights. In the whole fleet (seed 48113, six nodes) one node held 1.31 times its share of `by_sensor`, which does 87% of the scans' work. Two nodes can now swap
layouts in a heavy partition and a light one. Replaying that run's `system.replicas` through the rule, the most that any node has of any layout is:

| exchanges | 0 | 1 | 2 | 4 | 6 |
| --- | --- | --- | --- | --- | --- |
| over its share | 1.31 | 1.13 | 1.09 | 1.04 | 1.02 |

It stops below 1.1. An exchange cannot change what a node holds in all: with synthetic shards whose nodes' totals were uneven, 1.31 became only 1.22.

On [24 machines](more-machines.md) it did nothing, since no two nodes shared a fitting second partition. One had 1.90 times the mean of `by_sensor`. Other rules were replayed on that placement, where the nodes' totals allow 1.28 at best:

| rule | partitions sorted again | the most of `by_sensor` |
| --- | ---: | ---: |
| cycles of up to four nodes | 30 | 1.54 |
| chains of up to four, whose ends may trade their counts | 18 | 1.49 |
| one partition, if both nodes' counts stay as even | 5 | 1.42 |
| **the same, only for a node over 1.4** | 2 | 1.42 |

We expected the longer searches to win, but each partition may change only once, and they use up the useful ones. Single swaps do that too on six nodes, where the test's 1.18 became only 1.15. So they come after all exchanges of two.

## What is left

- The router prices the far past of a long scan by a few windows. While older windows wait their turn, it may pick a replica there that is not in its order yet.
- A replica whose order stays keeps its old cohorts, so it gains no summaries from the change.
- Sorting costs what a rebuild's does. Nothing was done to make it quicker.
  One replica of 48 million rows went from `(region, model, time)` to the similar `(region, model, site, time)` in 1.6 s, under 100 panels a second. No panel was missed or wrong. Their p99 was 159 ms over that run, on a host too crowded to say whether a change keeps it under 100.
  No change was measured on the whole fleet.
