# Ninety days: rollups, and replicas that go dormant

## The problem

`deep` had never been run, and none of its panels looked back more than a day. Counting showed three things that grow with history.

- **Summaries were by the minute.** One sensor of the real fleet is 57 million of them a day, and 5 billion in 90 days.
- **Every replica kept its dictionary and its segments' indexes in memory**, about 0.6 GB a node for each day, and a restart read them all.
- **An estimate tested every stripe of every segment in all three layouts.** For 90 days of the real fleet that is 5 million segments.

## Rollups

Only the last of these was built. The others were weighed by counting.

- *A longer period inside each segment* gains five times at most, since a busy partition has a segment for each five minutes.
- *Larger segments* would write each row a third time.
- *Tiles kept on disk* serve only panels that have been asked before.
- **A file of summaries over several segments.** It is a segment without rows, so it needs no reader of its own. It names its
  segments and is of their rows as written, so nothing can make it wrong: a correction is a mark on one of them and is taken off
  as before, and a late row is in a segment that it does not name. It goes when one of its segments is merged.

There are three levels: an hour by ten minutes, a day by hours, and a day whole. Hours alone would do nothing for the commonest
long panel, a day by ten minutes.

```sh
cargo run --release -p trefoil-store --example day -- 625
```

That is one of the real fleet's 64 partitions for a day, with all its summaries and a fifth of its rows. CPU milliseconds for one
sensor with no cached tile, at 7b17350 with 627a3c0, on a crowded machine. *Dormant* includes reading the dictionary and the indexes.

| buckets | read from | dormant | at hand |
| --- | --- | --- | --- |
| a minute | segments, as all of these were before | 116 | 79 |
| ten minutes | 24 rollups | 18 | 7.8 |
| an hour | one | 9.3 | 1.3 |
| six hours | one | 8.8 | 1.3 |
| a day | one | 7.4 | 0.24 |

Making the day's rollups took 13 CPU-seconds, which is 2 ns for each of the real partition's rows. Opening it took 2 ms.

**The lowest level was first five minutes** (7b17350), which suits more buckets. We expected it to add 4% to the disk, and it added 5.9%:
a record with its count and length is about 13 bytes. At ten minutes (627a3c0) it is 3.3%, and `deep` takes 2.65 bytes a row instead of 2.57.

## Dormant replicas

We first meant to close a quiet replica altogether. But reopening would read 288 indexes for a query that wants one rollup. Instead the
manifest holds the fixed part of each index, which is all that planning needs to pick its files, and the rest is borrowed:

| what | from a cache of |
| --- | --- |
| a segment's stripes, the places of its pages, and its list of blocks | 320 MiB |
| the dictionary, once nothing has been flushed for a minute | 384 MiB |
| the totals of a whole dormant replica, which need neither | an eighth of the tiles' cache |

So memory still grows with history, by a few hundred bytes a file and by its marks. A sealed replica is opened from its manifest alone.
The price is that a damaged file of one is found by a reader or the scrub, and no longer at the start.

**A trap.** If an old view read its own, shorter copy of the dictionary, it could take a cached tile for valid although a series
that it did not know had been written there. So there is only ever one copy. Our first way to ensure that refused a view that
outlived its replica, which the test against the model found at its first seed.

```sh
TREFOIL_BIN=target/release/trefoil PYTHONPATH=tests python -m measure.history
```

One node with 2,880 sealed replicas of 2,000 series and one segment each, in RAM, on a crowded machine, one run:

| | before (35fe557) | after (7b17350, before it was rebased) |
| --- | --- | --- |
| restart, until all are ready | 6.7 s, 3.7 CPU-s | 2.3 s, 1.6 CPU-s |
| memory then | 670 MiB | 241 MiB |
| after four aggregates over all of them | 789 MiB | 652 MiB |
| a minute after the load, without a restart | 832 MiB | 844 MiB |
| open files | 68 | 68 |

The last rows show no gain because these dictionaries about fill their cache. **No run has had many times more than that**, so the bound
rests on the caches' code and not on a measurement.

## What else a long query cost

- **Estimates** now ask three windows of each shard, and in each replica look at about twelve segments. A value that exists only in
  other windows is then thought to have no rows, and may be read from the wrong layout.
- **Estimates counted whole stripes** of any long list of blocks that was not in memory. Settled hours of a thin fleet have such lists, and this
  is the likely cause of the 46% that `routing` once gave on `deep`. We did not run the old build again to prove it. One list is now read for each estimate, and
  speaks for the others: 98.8% of 330 queries were within a tenth of the fewest blocks. The four misses were overviews of a site, which read three or four blocks.
- **One slow reply made every replica in it late**, and a late replica is probed ten times a second. With 2,880 partitions the profile
  was full of tasks being spawned, and a warm query took 110 to 640 ms. Replies from the far past are no longer timed (e986720).
  That was not measured again at that size.

## On separate machines

Six VMs of eight cores and a driver on a seventh, whose processors vary by a factor of two. **Eight turbines, not `deep`'s forty**: 90 days, 7.1 billion rows,
728 partitions. The nodes had `--seal-after 1m --grace 30s`. One run of each build, on different VMs. *After* is 7b17350 with 627a3c0 and e986720, and
*before* is a build from some two hours earlier.

```sh
trefoil bench --profile deep --turbines 8 --shards 8 --seed 1 --analyst-rate 1 --duration 50s \
    --scenario steady,routing,steady,steady,steady
```

| ms | before | after |
| --- | --- | --- |
| one sensor of the fleet, just after a restart with an empty page cache: a day by ten minutes | 33 | 33 |
| then a week by hours | 86 | 46 |
| then 90 days by six hours | 538 | 48 |
| the same three for other sensors, next | 13, 14, 47 | 14, 12, 21 |
| `count` and `sum` of the whole table | 369 | 39 |
| p99 at 300 panels/s: a day, a week, 90 days | 16, 30, 25 | 20, 14, 21 |
| p99 of all panels | 22 | 17 |
| restart of all nodes at once, until all replicas are ready | 590–1,070 | 470–870 |
| MB that each read from its disk for that | 157–187 | 20–47 |

So a fleet this thin met its targets before too. What is gained is the cold query, and that grows with the series.

- **Memory** of one node stayed between 700 and 1,000 MiB throughout the load, from 16 replicas to 364, and was 65 MiB after a restart. The older build had as little after one.
- **Analysts**, with the page cache dropped every second: p95 0.40 s, against 0.35 s. They read little, since each looks at a short time. The standard
  deviation of one sensor over all 90 days, 59 million rows, took 0.86 s from cold. The VMs' hosts may have cached the disks.
- **A node killed under load** had 364 replicas, 3.6 GB and 4.1 billion rows. After the grace, every partition had three copies again in about 65 s, and all
  were sorted after 98 s. No panel was missed, the longest took 111 ms, and the worst 10 s had a p99 of 24 ms.
- **With nine survivors instead of five**, and no load, 416 replicas took about 55 s and 65 s. That is a weak test: five of the nine were new and nearly empty, so four did most of the sending.
- One stage had a stall of 980 ms, 25 s after the load ended, while one node and two others heard nothing of each other. We do not know why.
- `verify` was stopped after 75 s, unfinished. The driver checked all rows by site and sensor, and 61% of the panels, and found nothing wrong. Of the 90-day panels
  that was only 0.2 to 1.6% in each stage, since it generates every row again.

## The real fleet, extrapolated

From the first table, one sensor of the whole fleet from cold is 0.5 CPU-seconds for a day by ten minutes, where it was 5. For 90 days by six hours it is 7 CPU-seconds if the
dictionaries are in memory and 50 if not, where it was 450. To end within a second that needs 50 cores or more, which any cluster that holds 100 TB has. Most of it is reading
dictionaries that are nearly the same from day to day, and sharing them is the next thing to try.

## Can the test fail?

`tests/replica/rollups.rs` holds long panels against a plain map of rows, through late rows, corrections, merges, dozing, restarts and copies. 108 further seeds found
nothing. Each of these was planted, and caught: a rollup stands in for segments that it does not name; it outlives a merge of its segments; a whole replica's totals are
used at an earlier stamp; a replaced extreme of a rollup is never looked into.
