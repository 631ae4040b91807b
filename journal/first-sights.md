# What a first sight costs, and why it is not less

## The problem

A hundred panels a second are seen for the first time, and with an hour of history they read about 1.8 billion rows a second that no summary serves. A cold start has 120 times that.
[Lanes](lanes.md) had left a row at 2.8 ns in merged files, against a bar of 1.5, and at 5 to 11 in the short runs of flushes. In the whole fleet's profile, keys took 1.2 cores, placing
runs about as much, adding strips 2.0 and sketches 1.0, while the kernel that decodes took 0.3.

## Measurements

All are CPU time on a virtual Zen 5 host with a load of 40 to 330 on 32 cores, where the same program moved by up to 1.3 times. **None was repeated on a quiet host.** The store's figures leave out planning, routing and the answer.

`cargo run --release -p trefoil-store --example partition -- --turbines 625 --sites 6 --seconds 1000 --uneven-clocks --layout by_sensor --sights` times one replica's whole aggregate, without tiles, for eleven unlike
sensors in turn. These are the best of ten, with the three programs running side by side. Flushed runs have about 20 rows here.

| ns a row, merged / flushed | before | now | now, AVX2 |
| --- | --- | --- | --- |
| `count(*)` by 7 s | 0.96 / 4.1 | 0.63 / 3.0 | 0.75 / 3.2 |
| `avg`, `min` and `max` by 7 s | 2.15 / 7.2 | **1.53** / 5.1 | **2.16** / 5.9 |
| the same by 37 s | 1.94 / 6.0 | 1.50 / 4.6 | 2.07 / 4.9 |
| `avg` by 1 s | 2.82 / 8.1 | 1.95 / 5.4 | 2.50 / 6.3 |
| `avg` by turbine and 7 s | 3.93 / 9.5 | 3.04 / 6.9 | 3.62 / 7.5 |
| `avg` where `value > 20`, by 7 s | 1.95 / 6.9 | 1.42 / 4.9 | 1.91 / 5.6 |
| `last` by 7 s | 2.44 / 7.4 | 1.68 / 5.1 | 2.11 / 5.7 |

So the store's part is about at the bars of 1.5 and 2.5 in merged files. **A whole query is over them, and flushed runs are at two to three times.**

| change, by itself | gain |
| --- | --- |
| [subtotals](../crates/store/src/aggregate/subtotals.rs) by lane from strip to strip; a strip's runs taken in one call; rows as a range and its gaps; extremes of decimals compared as doubles | 1.98 to 1.61, and 6.5 to 5.3. They were written together, and not timed apart |
| blocks of 8,192 rows for long runs | 1.75 to 1.61, and 1% fewer bytes. At 16,384 it is 1.58. Short runs lose by either, up to a quarter for one site, so they keep 4,096 |
| that, and [merging a well-read spell](../crates/store/src/compaction/policy.rs) as soon as it is over | the varied panels' first sights, with an hour of history (`--live 600 --query first`): **5.6 to 4.2 cores**. Writing one layout once more should cost 0.1, by its 20 ns a row |
| keys and heads decoded as columns, so that no unwanted run is stepped over | 5.1 to 4.9 in flushed runs, and nothing that shows in merged ones |
| steady lanes decoded once; sums of known magnitudes without their checks; groups guessed from the lane before; a file's window kept | together, within the noise |
| sketches that [count decimals](../crates/exact/src/decimals.rs) | not timed against the old ones. Adding to sketches is now 4% of the first sights' time, and a state takes 1 to 3 bytes for each different value, where it took 9 to 17 |
| formulas for keys and conditions worked out [once for each value](../crates/store/src/aggregate/feed.rs) of a cell, so that histograms use strips | not timed |
| integer sums in vectors; means divided in doubles unless they are near a tie | not timed |

### Sketches

A sketch's cost was for each *bucket*, not each value: a chart's cell has a few thousand readings, and every merge on the way to the client passed over both sides. The result depends only on the set of values, so
buckets can wait until the percentile is asked for. Until then a sketch keeps the counts of up to 8,192 short decimals, and the arithmetic that is to be done to them, so `value * 3.6` is as cheap as `value`.
The digits are found again from the doubles, in one vector pass. Taking the stored integers would have saved that pass, but not served the memtable, plates or analysts.

### The distance to the roofline

The prototype took 0.70 ns. Of a row's cost now, over all the panels above, unpacking is 11%, predicting and scaling 11%, the folds 10%, gaps and the other keys 25%, and copying from the kernel 5%. The rest is a tail in which nothing is over 5%.

## Wrong guesses

- **We expected three times, and got 1.4.** Counting instructions said that keys, places and cells were two thirds of a row. They were, but each rewrite left half of what it replaced.
- **A short run does not become cheap.** It went from about 140 ns to 100, of which no step is over 15. Each small file also costs some 10 µs to plan, open and read. Having fewer runs gained as much as all the work on them.
- Iterating over an array of vectors by value compiled to copies through the stack, and made the sum three times slower. Iterating by reference does not.
- The first comparison was of rows that had not been merged yet, since a spell waits five minutes. That mistake showed what early merges were worth.

## Weighed, and not built

These shares are worked out from the grammar of the varied panels, and not measured. Summaries miss mostly for their *measures*, and not their widths: only about 36% of panels have no expression, condition on a value, end, deviation or sketch.

| idea | why not |
| --- | --- |
| summaries inside any bucket, and rows at its borders | A run is decoded from its start, so one border in five minutes costs all its rows. Wider buckets are divided so already. |
| cohorts by 5 s, or by the second | 7% and 12% fewer rows, for 0.02 and 0.06 bytes a row in each replica. An hour of history takes 1.9 of the 2 bytes that a row may have. |
| histograms by the minute | They serve only buckets of whole minutes, which windows of up to an hour never have, and they take 0.025 bytes a row in each replica. With a day of history they are the next step. |
| extremes of `value * 3.6` from summaries | 4% fewer rows. And extremes cannot show that no value between them underflows, which is an error. |
| residuals of 16 bits | About 4%, for a second decoder in three sets of instructions. |
| strips for analysts' raw scans | Decoding is 0.4 cores of theirs. |

The path by rows also stays for text, formulas of `real`, keys or conditions that read several columns, and snapshots older than a segment. Only the first slice of a nested aggregate is spread over threads.

## A day

Fifty turbines for 24 hours (490 million rows, 1.73 bytes each) showed no cliff: 354 fleet-wide first sights took 11 ms each on three nodes, of which reading was 3. The full-size `day` profile was not run.

## Against the peers

This is one small run on the crowded host: `cargo xtask peers --seed 917 --panels mixed --turbines 150 --sites 6 --shards 1 --history 20m --panel-rate 24 --studies 6 --duration 10 --together`, which is 21 million rows. Several kinds had one or two queries.
Every answer agreed with the peers'. A run of three times the rows lost a peer's process while the host was short of memory.

| our CPU over the better tuned peer's | bar | geometric mean | worst kind |
| --- | ---: | ---: | --- |
| first sight | 0.5 | **2.22** | latest rows, 6.3 |
| the same, with the plan cached | | 0.90 | 2.4, for one query |
| refresh | 0.15 | **0.44** | the fleet's events, 2.4 |

Both bars are missed. At this size a query has at most 170,000 rows for each sensor, which is a fraction of a millisecond of reading. Planning is three fifths of a first sight, and most of the rest is fixed too. In a profile of one site's
first sights in a full-size partition, reading was a tenth of the CPU, and the three replicas' estimates were as much.
