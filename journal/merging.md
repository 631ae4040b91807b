# Merging

## The problem

A partition of the whole fleet takes 75,000 rows a second, of as many series. A merge sorted its rows in memory, so a
segment held 3.5 million at most: 46 seconds. Queries want the opposite. Every segment costs them a file and some
pages, and a summary by the minute needs its whole minute in one place. A day of such a partition would have had:

| | before | now |
| --- | --- | --- |
| segments | about 3,000 | 315 at most |
| times that a row is written | 2 | 2 |
| marks, all written again at every flush | about 650,000 | those of the last ten minutes |
| lists of blocks in memory, on a node with 32 replicas | 2.8 GB | a cache of 256 MiB |

**No day was really run.** The figures before are arithmetic, from five minutes that left 11 segments. Those now are
from playing a day's flushes to the policy, which is a test:

```sh
cargo test --release -p trefoil-store --lib over_a_day -- --nocapture
```

| rows a second | times that a row is written | most segments |
| --- | --- | --- |
| 200,000 | 2.00 | 318 |
| 75,000 | 2.00 | 315 |
| 10,000 | 3.74 | 50 |
| 100 | 6.85 | 35 |

## When to merge

| option | why not |
| --- | --- |
| hold a whole minute, and never merge | 1.3 GB of buffers a node, all flushed in one burst. Every query searches a buffer twice as long. Marks and strays stay for ever. |
| merge by size, as before, up to a larger limit | Three levels, so four writings of each row, and the cuts fall anywhere in a minute. |
| merge five minutes as soon as they end | Half of their corrections are still to come, and would stay as marks and strays. |
| **merge five minutes once rows have moved on five more** | A query of the last hour opens 10 to 20 more segments. |

Only the last was built (b04b61c). What "moved on" means took some thought. By the stamps, history is settled before it
is loaded, and would be merged again and again as it grew. By the latest row, one fast clock settles everything. So it is
the earlier of the two. And as the store reads no clock, its node tells it when rows have stopped coming.

The test of a day found one fault at once. A table of 100 rows a second ended with 125 segments, since what was left in
each hour was never 2.5 times its largest part. A small hour now needs to grow only by an eighth (72d57ba).

All busy partitions fall due at the same moment. So a node merges one at a time unless it is far behind, and each
replica flushes at a phase of its own (7493fe3). That was reasoned, and its effect on panels was not measured.

### Spreading them out

One at a time still means a whole core on every node at once: on the whole fleet, by arithmetic, six cores for 45 s of every five minutes. So a node that is being
queried now [rests](../crates/node/src/replica/compaction_throttle.rs) after each merge for four times as long as it took (4d224b2). No merge waits for more than four minutes,
so a node that cannot afford to rest does not. A random delay for each replica would spread them too, but would make a trickle's small merges wait as long as the large ones.

Two clusters side by side on eight shared cores, just after loading (`--seed 11 --history 30m --panel-rate 150 --warmup 1s --duration 60s`):

| | cores that merged, in each 5 s | backlog, by thirds of the minute |
| --- | --- | --- |
| one at a time | **3.0**, 2.4, 0.2, and then none | 123, 0, 0 |
| with rests | none for 20 s, then **0.7**, 0.3, 0.4, 0, 0.3, 0.2, 0.1 | 127, 106, 36 |

The first rest was long, probably because the merge before it had waited for a core, and that counts as work. **What this does for panels was not shown.** Their p99 was
better with rests (1.6 s against a time-out in the first 10 s), but the cores were overloaded, and the two loads ended 7 s apart. Two attempts to repeat it one
after the other had no merges due when their loads ended.

## How to merge

The usual way is a heap of cursors over sorted inputs. It does nothing for a flush, whose input is unsorted, or for a
copy in another order, so we would have had three pieces of code.

Instead the *output* is cut into plots of about 500,000 rows, and each is read from all the inputs by an ordinary scan.
Where the inputs are in the same order, pruning makes that one pass. The price is paid twice:

- A series' frame needs its whole minute before any of it is coded. In `by_time` a minute is nine plots, so it is read
  twice. Merging takes 81 ns a row there, and 58 in `by_sensor`.
- A plot of another order's rows has a few in most blocks. Those plots are 8 times as large.

The surveys could be made from the inputs' summaries instead, which would spare the first reading. We reckon that at a
tenth of the store's work, and did not build it.

CPU time in ns a row, the median of three runs side by side, on 32 shared cores at a load of about 170. Runs of one
version differed by up to 65%. *Before* is 8340a9a, which wrote no summaries, and *now* is 1a80197.

```sh
cargo run --release -p trefoil-store --example partition -- --turbines 625 --seconds 301 --load-only
```

| before / now | by_time | by_region | by_sensor |
| --- | --- | --- | --- |
| apply | 88 / 30 | 60 / 37 | 76 / 31 |
| flush | 74 / 53 | 51 / 65 | 127 / 76 |
| merge | 73 / 81 | 56 / 57 | 67 / 58 |
| segments | 11 / 1 | 11 / 1 | 11 / 1 |

So **a merge is no cheaper than it was**. It makes summaries now, and segments ten times as long, for the same price.

With `--rebuild`, one run each: checking a copy of those 21 million rows went from 0.45–0.76 s to 0.24–0.27. Sorting it
went from 2.7 s to 2.0–2.4 out of `by_sensor`, and from 1.6–1.8 to 1.1–1.4 out of `by_time`.

## What was tried inside it

- **Sorting without comparing.** The rows of one time are written into a table by rank, and read back. That is most of
  what a flush of `by_sensor` gained, where no two neighbours stay together.
- **Choosing a frame from a sample** (dc6745e). Finding a value's decimals takes a division. Now only the extremes and
  one time in eight are tried, and a value with more decimals is stored whole. Surveying fell from 32 ns a row to 14–19,
  for flush and merge together, and sizes rose by at most 0.001 bytes a row.
- **Smaller plots**, to stay in the second-level cache: a half, a quarter and an eighth. And **gathering a block's values
  in a loop of their own**, since half of the samples in coding were on that one load. Neither showed through the noise,
  and the smallest plots made a merge of `by_time` slower, since each reads the pages again. They were not kept.

## What is left

- A replica's series stay in memory for as long as it exists, at about 100 bytes each, and so do 38 KB for each of these
  segments. By arithmetic that is 0.6 GB a node for each *day* of the whole fleet on six nodes.
- The series file is written whole at any flush that has a new series.
- Looking up one old second of a site in `by_sensor` takes 8 ms, as it did.
