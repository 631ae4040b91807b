# Summaries, tiles and the search backwards

## The problem

In 0.1.0 a panel cost 35 ms of CPU on `shard`, and all of it but a few milliseconds was scanning. On `wide` the
same panels cover 40 times the rows. One sensor across the fleet for an hour is 137 million rows, and is asked
for 96 times a second. No scan, however quick, does that on 32 cores.

Two things make it harder than it looks. Windows end *now*, so no edge falls on a minute. And 0.01% of rows are
corrected up to five minutes later, which on `wide` is 480 corrections a second: every recent minute of every
partition changes all the time.

## What was built

Three things, all in the store, behind one call that takes a filter and a grouping.

1. **Grouping by series.** A row's group is a lookup by its series, so no tag is ever made into a column.
2. **A summary of each series and minute, in each segment**: count, exact sum, least and greatest.
3. **A cache of tiles.** A window is cut on fixed grids of 1 s to a day, and each tile's cells are kept. A refresh
   reads only what is new at one end and what has come loose at the other.

Panels of last values, and lists of distinct tags, use none of the three: they read the latest second, then a
little more for the groups that are still missing, and stop.

```sh
cargo run --release -p trefoil-store --example partition
```

One partition of `shard` for an hour, CPU milliseconds, at 44306aa, **on a machine with a load of 45 on 32 virtual
cores**. *Scan* only reads the rows into Arrow. *Grouped* is the whole aggregate without shortcuts, *cold* is with
summaries and an empty cache, and *refresh* is the mean of 30 refreshes 10 s apart.

| panel | layout | scan | grouped | cold | refresh |
| --- | --- | --- | --- | --- | --- |
| one sensor, an hour by minute | by_sensor | 4.4 | 6.0 | 1.2 | 0.23 |
| | by_time | 41 | 33 | 4.7 | 0.37 |
| site and sensor, an hour by minute | by_sensor | 2.3 | 3.0 | 0.72 | 0.13 |
| | by_time | 38 | 28 | 3.0 | 0.33 |
| turbine, four sensors, an hour by 10 s | by_sensor | 3.9 | 4.0 | 4.3 | 0.25 |
| | by_time | 23 | 20 | 19 | 0.30 |
| region and model, 10 minutes | by_region | 10 | 17 | 4.2 | 1.3 |
| | by_sensor | 32 | 38 | 16 | 12 |

The second row of each pair is what a lost node costs. By scanning, the wrong layout is 5 to 16 times dearer. Once
its cache is warm it is under three times, for the panels that favour `by_sensor`. That is worth more than the
plain speed. The last row is the exception, since a few seconds of every series lie in every block of `by_sensor`,
but those panels have `by_time` to fall back on.

## Why both summaries and a cache

These were weighed by counting, before either was built.

- **Summaries alone** leave each edge to be scanned on every refresh: a minute of rows on average, which for one
  region and model on `wide` is 3 to 6 million. They do nothing for buckets of 10 s. The *cold* column is this
  design, measured: 3 to 17 times a refresh, where the layout suits.
- **A cache alone** is quick until it is empty, and a sixth of it is empty just when a node is lost. That is the
  *grouped* column in the wrong layout, for every panel at once.
- **A cache for each segment** needs no invalidation, but a top ten by turbine has as many groups as series, so it
  would hold a copy of the summaries for each dashboard: about 7 GB on `wide`.

## Telling whether a tile is still true

The design proposed keying the cache by the digest of a slice of time. With 7 corrections a second in each partition,
that voids the last five minutes of every panel, always, though a correction is of one sensor in 120.

Instead a replica remembers where its last 2,048 writes fell: a time and a range of series for each. An entry
has the stamp at which it was true, and a query drops the tiles that were touched, in *its* series, between that
stamp and its own. That works in both directions, so a pinned snapshot uses the cache too. Writing pays for a
push onto a queue. The price is that a cache belongs to one replica, and does not outlive a restart or a copy.

## The whole fleet, from cold

The first two runs of `wide` on six four-core VMs never got warm: half of the panels timed out or were refused. Three
things were wrong, and none of them was the speed of a warm panel.

- **A fifth of all CPU time went on estimates**, which tested every block of every layout. They now test a sample of 4,096.
- **Cold panels were priced as analysts' queries**, waited at that gate, and so stayed cold ([router.md](router.md)).
- **A cold panel was worked out once for each dashboard that showed it.** While the first was running, slowed by all the
  others, more arrived. Now those with one key go through a turnstile, and each plans again after the one before.

To see what the store alone needs, one partition of `wide` is played with its share of the 2,000 dashboards:

```sh
cargo run --release -p trefoil-store --example partition -- \
    --turbines 625 --seconds 930 --live 130 --panel-rate 1200 --shards 64
```

| cores for all 64 partitions, warm (load of 130 on the machine) | by_sensor | by_region | by_time |
| --- | --- | --- | --- |
| `fleet_sensor` | 2.1 | 6.1 | 6.2 |
| `top_ten` | 1.6 | 2.6 | 2.7 |
| `region_model` | 6.4 | 1.5 | 1.4 |
| `reporting` | 1.4 | 1.1 | 1.1 |
| the other four | 1.4 | 0.9 | 1.0 |

That is about 7 cores with each panel on its best layout. Half of the time of a warm fleet-wide panel is in the buffer, picking
one value in 120 out of rows that are in arrival order. Setting the hits aside without a branch made no difference that could
be measured, since each is a miss in the processor's cache.

**Another mistake** showed here as 4.8 GB of cached tiles where there had been 1.6. The coarsest tile was chosen by how much of
the window had rows. So as a young partition grew, every panel changed its key at the same moment and began cold again, as it
would have four times after each midnight. It is now chosen by the window alone.

**A tile was made the moment its time had passed**, while the last second's rows were still arriving, and each site that
arrived had it worked out again. Making it wait for half its length took a warm `fleet_sensor` from 79 blocks to 57, and from
2.4 cores to 1.6, side by side.

With those mended, `wide` was run three times on six eight-core VMs, with one or two minutes of history, the analysts and the
same seed. The processors under such VMs vary by a factor of two, and so did the results:

| build | stage | cores | panel p50 | p99 | write p99 |
| --- | --- | --- | --- | --- | --- |
| before tiles waited | 50 s | 25.3 | 25 ms | 187 ms | 131 ms |
| after, on the same VMs ten minutes later | 30 s | 23.0 | 42 ms | 790 ms | 211 ms |
| the same build, on new VMs | 20 s | 13.5 | 7.4 ms | 96 ms | 60 ms |

We blamed the second on admission, whose budget had been cut between the builds. On the third set of VMs, two and a half times the
threads, and so the budget, changed nothing (92 ms). That does not clear it, since those VMs were never near the limit.
[earlier-figures.md](earlier-figures.md) has the runs on one host.

## Corrections and summaries

A summary is part of an immutable file, and 0.6% of them have a row that was corrected later. Reading those
series' rows instead sounds cheap, but in `by_time` one series' minute lies in 60 blocks, so 0.6% of the series
is a third of all the blocks.

So a mark now carries the value that it replaced, and that is subtracted from the count and the exact sum. Only an
extreme cannot be undone. If the replaced value was the least, the summary still gives a bound, and the rows are read
only if that bound would beat what the rest of the group has.

## Storing an exact sum

The exact sum of 57 doubles takes up to 16 bytes, and all 57 rows take about 36. But readings are decimals, and
their sum is within a few last places of the sum of those decimals. A record holds that sum as an integer, and the
difference as a count of last places. The writer reads each record back, and stores the summary in full if the
bits differ, so a wrong guess costs room and nothing else.

**A wrong guess.** The design expected summaries to pay for themselves, since coding a value against its
minute takes fewer bits than against its segment, and counted 0.56 bytes a row. We got this:

| bytes a row | by_time | by_region | by_sensor | all three |
| --- | --- | --- | --- | --- |
| a frame for each segment, no summaries | 0.810 | 0.813 | 0.905 | 2.53 |
| a frame and a summary for each minute | 0.875 | 0.878 | 0.973 | 2.73 |

The bytes are in the 35% of sensors that are fast and noisy, and those cover most of their range within a minute.
Coding each value against the one before it would reach about 0.35 bytes, but no layout keeps a series together,
so a reader would have to decode all that comes before the row it wants. We kept the random access. The aim of 2
bytes a row is missed by more than before.

## Can the test fail?

`tests/replica/aggregates.rs` refreshes random panels, with shortcuts and without, against a plain map of rows, while
late rows, corrections, flushes, merges, restarts and copies go on. 900 further seeds found nothing. Seven bugs were
planted, one at a time:

| planted | caught by the random panels |
| --- | --- |
| a write touches only its first series | yes |
| a tile from a later stamp is used as it is | yes |
| writes from before a restart are taken to be remembered | yes |
| a summary is used below the stamp at which a row of it was replaced | yes |
| a summary is used though a bucket ends within its last 3 s | yes |
| a replaced least value is never looked into | **no** |
| an infinity is subtracted from a sum | **no** |

The last two need a correction to hit one particular row. A second test, which replaces every row of many small
summaries in turn, catches both.
