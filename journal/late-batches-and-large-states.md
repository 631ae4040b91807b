# Late batches, and the states of percentiles and distinct values

These changes took **6 to 7% off a refresh** with an hour of history: 12% with a percentile, and about 40% with distinct values. A partition's refresh still costs over 100 µs, where the aim is 25.

## The problem

We expected that with an hour of history some refreshes would cost what their window does. **Only those with large states do.** A slice of two full-size partitions was ranked by `system.queries`:

```sh
NODES=3 TREFOIL_MEMORY=4GiB scripts/bench.sh --profile wide --panels varied --turbines 1250 --sites 13 --shards 2 \
    --panel-rate 600 --analyst-rate 0 --history 62m --seed 69101
```

| the state that a panel keeps | share of the panels | of the replicas' CPU: refreshes | first sights | a refresh's median and p99, ms |
| --- | ---: | ---: | ---: | --- |
| sums, counts and extremes | 82% | 46% | 16% | 0.43, 4.7 |
| a sketch | 7% | 12% | 6% | 0.60, 31 |
| distinct values | 0.9% | 7% | 1% | 0.76, 264 |
| a deviation | 6% | 6% | 2% | 0.56, 12 |
| distinct turbines | 4% | 3% | 1% | 0.42, 11 |

No tile was evicted, so this says nothing of a full cache. In the store's example with 65 minutes, a refresh of a few sensors is flat: the old edge in files 27%, the frames 26%, finishing tiles 13%, finding the series 6%, and mending tiles 6%.
No function has a twentieth.

## What changed

1. **[Distinct decimals are bits](../crates/exact/src/decimal_set.rs),** 32 to a word, and the store sets them from a strip's codes. Before, each value went from its code to a double, through a formula, into a sorted list and back to a code.
2. **A cell's sketches are [counted in one array](../crates/exact/src/entries.rs), straight from their bytes.** Each was decoded, appended and tidied. Their stored form is the same, since continuous aggregates keep it.
3. **[A late batch is added to its tile](../crates/store/src/aggregate/arrivals.rs).** One batch in a hundred is late, so three refreshes in five of a partition with six sites read ten seconds of all six again.
   A write now notes how many rows it put in frames, if it replaced none in their time. A refresh reads the frames of that stamp alone, if it finds just so many rows in them.
   It reads the tile again if a row of the batch has been corrected, or the tile needs a patch, which would add those rows twice.
4. Sketches with joined buckets are merged through one hash table, and sparse codes are listed from a bitmap.
5. A last value by machine works out its row once, and not for each lane. An outer aggregate adds its inner groups by stretches, with the code that adds rows.
6. An edge finds a stripe's time vectors once, and not for each block. A refresh asks for its chunks' memory early.

## What they gave

All are CPU on the replicas, on an Intel host with AVX-512 whose other cores were compiling. No checked answer was wrong.

The slice ran side by side with 736e7d9b on eight cores, at 500 panels a second, once for each row. Both refused up to 1.1% of the panels, early in the stage, so means say little.
These are sums of each panel's median refresh, over the 4,300 to 4,500 panels that both answered four times. The same program was not run against itself, so the noise is not known.

| changes | seed | all | distinct values | sketches | aggregates of aggregates | the rest |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 1 to 3 | 69103 | -6% | -36% | -12% | +4% | -5% |
| 1 to 6 | 69104 | -7% | -42% | -12% | +1% | -5% |

Changes 1 and 2 each touch only their own column, so the last column is that of late batches. **Changes 4 to 6 do not show in a refresh.**
An earlier pair, on seed 69102, showed a gain only for distinct values. It shared its cores with the compilers, and its two halves began 28 s apart.

First sights of 625 series and 20 minutes, in ms, as the median of nine in turns:

| | 736e7d9b | 1 to 3 | 1 to 6 |
| --- | ---: | ---: | ---: |
| distinct values of a counter | 67.5 | **8.3** | 9.4 |
| a percentile of floats | 23.6 | 18.6 | **15.1** |
| a percentile of decimals; by 2 s | 20.8; 16.6 | 20.0; 17.3 | 19.7; 15.7 |
| the sum of the machines' last values by 5 s | 13.8 | 14.1 | **9.9** |
| the sum of their means | 14.8 | 14.4 | 14.3 |

So folding by stretches gained nothing that shows, and stays because it is less code. Change 6 was not timed by itself; its functions had 3 to 4% of the example's profile.

**On the whole fleet, changes 1 to 3 gained nothing that shows:** the scan threads took 9.7 cores with and without, and the nodes 15.5 for 16.2. That is one run of each, on seed 81201.

## Wrong guesses

- **That merging was most of a sketch's cost.** It was a quarter. Making each cell's state from its rows is as much or more, and the node that was asked spends a seventh on finishing.

## The distance to the roofline

| | we take | the limit |
| --- | --- | --- |
| a plain refresh of one partition | about 200 µs on this host | 25 to 35: 10,000 rows at 0.5 ns, and two edges of 625 series at 23 ns |
| a row of a percentile at first sight, in the table above | 20 to 26 ns | 1.4 to count it, and 0.5 to read it |
| a row of distinct values | 11 to 13 ns | about 1 to set its bit, and the same |

The last two are of one small query, with its tiles. The example's varied first sights with a sketch cost three to five times those without.

## Weighed, and not built

| idea | what it might save, by the profile | why not |
| --- | --- | --- |
| Read the old edge a minute ahead, and keep cells and the few rows around each expected start | a tenth of a refresh | A start has any microsecond, so rows must be kept beside the tiles, and follow every write. |
| Keep checked blocks in memory | under a twentieth | The copy from the kernel is 8%, but also brings the block near the processor. |
| One strip of several blocks' few rows | under a twentieth | |
| Counts for distinct values, so that a correction needs no patch | the dearest refreshes that are left: an overview's distinct values still take up to 0.7 s | Bits would become words again, and floats have no codes. |
| Histograms by the minute | most of a percentile's first sight over long windows | It changes the files. |
| No tiles for a zoom into the past | 2% | A second look would cost a first sight. |

What is left of a plain refresh is a fixed cost for each edge of each partition, which is mostly waiting for memory. No one change removes a large part of it.
