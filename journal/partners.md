# Who stands in for a lost node

## The problem

A loss of one node in six refused dear panels while five cores idled, and built 44 replicas for the 32 that it had lost. The planner's cluster on paper needed 197 moves for 192, so [the cause](rebuilding.md#three-copies-first-and-the-rest-on-idle-cores) was left untraced.

A real cluster with 800 turbines showed it in a minute. Its 64 partitions were **two fixed threes**, nodes 1 to 3 and nodes 4 to 6:

| `by_time`, `by_region`, `by_sensor` on nodes | 4, 5, 6 | 5, 6, 4 | 6, 4, 5 | the other three orders |
| --- | ---: | ---: | ---: | ---: |
| partitions | 10 | 10 | 9 | 3 |

So ten of node 6's eleven `by_sensor` partitions fell back to node 5. On the whole fleet the one stand-in ran on 7.6 cores and the three strangers on 4. All 32 copies went to those three, which then handed 12 sound replicas on.

The placement rule ranked a node's load above the partitions that it shares with the others. The benchmark has a small table on nodes 1 to 3, so those were always one replica heavier, and always chosen together.
On paper there was no such table. In a cluster with some history the loads always differ, so every window would have been like that.

## The change

A node that lacks replicas in a window gets them whatever its load, so its load now only breaks ties among equally strange partners. Beyond its quota the load still comes first.
That spreads the threes. Which layout each takes is then chosen to repeat no pairing, since it is the partner *in the next best layout* that takes the queries.

| in a model of 64 shards on six nodes, 30 seeds | the most of a node's 11 that have one stand-in |
| --- | --- |
| before (the real cluster) | 10 |
| strangers first | 4 to 6 |
| and no pairing repeated | 3 or 4 |
| the least possible | 3 |

## What it gained

The whole fleet with six minutes of history, on a quiet host. One run each, not in turns: c3b6fcaa, and then 0ad498da.

| | replicas built | rebuilt after, s | panels missed |
| --- | --- | --- | --- |
| `PIN=5`, seed 79003 | 44, **32** | 41, **27** | 3.2%, 2.8% |
| shared cores, seed 78503 | 44, **32** | 40, 34 | 2.0%, 1.0% |

We expected the refusals to end, and **they did not**. The pinned nodes were now even, at 4.0 to 4.65 of their 5 cores, and so simply full. Sorting took 2.7 cores and the donors' flushes 1.5, and the refusals began with the rebuild.

## A cheaper sort

With 40 minutes of history, sorting took 520 core-seconds, or about 80 ns a row. It had been 16 to 22 before rows were stored as pages. This is one thread's time on a busy host, one run each:

    cargo run --release -p trefoil-store --example partition -- --rebuild --turbines 625 --sites 6 --seconds 600 --uneven-clocks

| ns a row | `by_time` to `by_region`; to `by_sensor` | `by_region` to `by_time`; to `by_sensor` | `by_sensor` to `by_time`; to `by_region` |
| --- | --- | --- | --- |
| before, with plots of 96 MB | 62; 67 | 130; 36 | 150; 38 |
| a plot decodes only its own time | 64; 73 | **81**; 45 | **81**; 39 |
| and counts its decoded rows, in 48 MB | 48; 64 | 82; 40 | 81; 37 |
| in 24 MB | 53; 79 | 70; 31 | 67; 31 |
| in 12 MB | 60; 109 | 68; 32 | 66; 32 |

A plot of `by_time` is a few periods of 30 s, and had decoded every run of five minutes whole. Large plots also spent a fifth of their time on page faults. Small ones read a source of short runs too often. We took 36 MB, between the best two, and did not time that.

**That is 1.4 times cheaper, where four was wanted.** A plain flush of the same rows takes 43 to 67 ns, of which some 12 are reading the new file back. The sort is now about a flush, so the rest must come from the writer that both use.
The model's 3 ns a row assumed runs that move coded, which pages do not.

One copy also kept the node's turn until all its segments were done. One large segment left three of four threads idle for a minute. Each free thread now takes the most wanted segment of any copy. That was not timed by itself.

## The distance to the roofline

These are for the whole fleet with six minutes of history, in which a lost node had 32 replicas, with 1.1 billion rows in about 1 GB. The limits are reckoned, and not measured.

| | the limit | ours | the distance |
| --- | --- | --- | --- |
| replicas built | 32 | 32 | none |
| the most of a layout's 11 partitions on one stand-in | 3 | 3 or 4, in the model | up to a third |
| copying | 1.6 s at five nodes' `copy_rate` of 128 MiB/s | not timed apart; on [a slice](cheap-panels-in-a-loss.md) the donors' flushes take 4 s first | at least 2.5 times |
| sorting, ns a row | 3 if runs moved coded; 34 for a prototype's copy and sort | 31 to 82, and up to 67 for the donor's flush of its packed rows | 10 to 27 times the first, and up to 4 times the second |
| from the end of the grace until rebuilt | 3 s at 34 ns a row, on the 12 cores that a loss leaves idle | [12 to 15 s](where-the-time-went.md#the-table) | 4 to 5 times |

Placement is at its limit. What is left is the writer of segments, which each recent row passes twice.

## What is left

- A donor turns its packed rows into segments to lend them, and the new replica writes them again. Lending the packed files would save both for the last five to ten minutes, but [lost when it was tried](cheap-panels-in-a-loss.md#what-lost).
- `verify` failed beside a move, since it asked the replicas of the moment at which it began. One that had moved by its turn gave "not compared". It now asks the successor. A test with a lagging node shows the old failure, and no digest differed in any run.
- **A rolling restart is a cold start.** `/ready` let all six nodes restart within 7 s. On six cores with 12,000 turbines and 400 panels a second, the median panel then took 3 s, and 947 of 6,000 were missed (c3b6fcaa). Restarts are now [paced](restarting-in-turn.md).
