# The segment format

This is the first format, which sorted by the exact time. [Runs](runs.md) have since replaced it.

## The problem

A segment must hold rows in an order that is chosen for queries, not for compression. None of the three
orders keeps a series together: next to a wind speed lies a temperature, or another turbine's wind speed
a second earlier. Every general codec codes a value against its neighbours, so it does badly here. And
most panels want a small share of the rows in the blocks that they read, above all when their own layout
is lost and they fall back to another.

So we wanted, in this order: quick selective scans, little CPU for ingest, and few bytes.

## How it was measured

```sh
cargo run --release -p trefoil-store --example partition                # this version
git checkout 5108bc1 && cargo run --release -p trefoil-store --example partition -- --parquet
```

This loads one partition of the benchmark's fleet into each layout: 83 turbines at 6 sites for an hour,
34 million rows of 9,960 series, with the gaps, clock offsets, late batches, repeats and corrections,
flushed every 30 s. Times are one thread's CPU time, the least of 15 scans, from a warm page cache.

**The machine was shared, with a load of 50 to 170 on 32 virtual cores.** The same scan varied by a factor
of two between runs. Sizes and block counts are exact; trust a ratio of times only if it is well over two.

## Parquet, or a format of our own

The design said Parquet. The challenger codes each value against *its own series*: a table in the segment
gives each series a least value, a number of decimals and a width in bits, and a row stores only its
offset. That works the same in any order. Since widths are known from the keys, a scan can compute where
any row is and decode only that row. Keys are spans of consecutive series, not five columns of tags.
[docs/storage-format.md](../docs/storage-format.md) has the details.

Parquet (version 2, zstd, page index) got the same rows in the same order, and every advantage: the file in
memory with its metadata parsed, no checksums, no stamps, and an oracle that told it beforehand exactly
which rows pass, so that it evaluated no filter. We tried four set-ups (values by dictionary with pages of
4,096 and 65,536 rows, plain, and byte-stream split). Each cell has the best of the four for that cell.

| ours / Parquet | by_time | by_region | by_sensor |
| --- | --- | --- | --- |
| bytes a row | **0.81** / 2.02 | **0.81** / 1.85 | **0.91** / 1.51 |
| site and sensor, an hour (ms) | **37** / 152 | **18** / 106 | **2.7** / 14 |
| turbine, four sensors, an hour | **25** / 137 | **8.2** / 81 | **3.6** / 44 |
| sensor and model, an hour | **23** / 130 | **6.9** / 61 | **1.1** / 11 |
| sensor, an hour | **33** / 189 | **41** / 160 | **3.2** / 14 |
| site, 60 s | 3.4 / 5.8 | 2.8 / 6.2 | 9.3 / 8.1 |
| region and model, 10 minutes | 14 / 29 | 10 / 20 | 24 / 28 |
| all series, 10 s, half an hour ago | 0.62 / 0.44 | 1.1 / 0.44 | 7.4 / 3.7 |
| every value | 219 / 187 | 206 / 188 | 289 / 197 |
| ns a row to write | 71 / 202 | 71 / 133 | 152 / 185 |

Our figure for writing is a whole flush: sorting, coding, writing, and reading back to check the digest.
Parquet's is the coding of rows that were already sorted.

We kept ours. It is half the size and 4 to 12 times quicker where a query picks out a few sensors. It
**loses** on whole columns, by 10 to 50%, and on short ranges of time, where the oracle spares Parquet the
work of finding the rows. We also give up files that other tools can read. The comparison was added in
e05257d and removed in 5e1f820. Vortex and pco were not measured.

Three replicas take 2.53 bytes a row, against an aim of 2. Keys and stamps are 0.07 of by_time's bytes
and 0.15 of by_sensor's (under zstd, loaded as history); nearly all the rest is values. A frame covers a segment, some
minutes, and a shorter one would be narrower. That is the next thing to try, with the summaries by minute.

## A wrong guess: loop over spans

The first reader (6ff7565) took each span in turn and looped over its rows. We expected 3 ns a row, and
got 9 to 18, while Parquet decoded whole columns in 5 to 6. Spans are short (28 rows in by_time, 6 in
by_sensor) and uneven, so we suspected a mispredicted branch at the end of each, in every loop.

Now (2be2d5a) each span writes 16 picks whatever its length and keeps as many as it has, and everything
after that is a flat loop. That alone changed little that we could see through the noise. The profile then
showed a pass over every row to look for marks, which became a search from the few marks instead. The same
commit sorts runs of rows instead of rows, guesses that a row's series is the one after the last, and
gives the index a second level and a constant-time test for a range of series. Side by side in one run:

| first / now | by_time | by_region | by_sensor |
| --- | --- | --- | --- |
| every value, ns a row | 8.8 / 6.4 | 11.8 / 6.1 | 18.0 / 8.5 |
| apply, flush and merge, ns a row | 397 / 274 | 376 / 279 | 471 / 400 |
| estimate for a site and sensor, µs | 368 / 87 | 195 / 53 | 104 / 13 |

The profile of ingest is now flat. Its largest items are the kernel zeroing fresh pages and the digest,
each about a tenth. A row is hashed when applied and again from each file that it is written to.

## Compressing keys

Every scan of a block must expand its keys, which a selective scan feels.

| keys | by_time, bytes a row | by_sensor, bytes a row | by_time, sensor and model (ms) |
| --- | --- | --- | --- |
| always zstd (ee50ffd) | 0.793 | 0.905 | 48 |
| never | 0.811 | 1.131 | 37 (another run, in which the first row also had 48) |
| **where it saves half a bit a row** (5108bc1) | 0.810 | 0.905 | 23 to 35 |

## Rows in a block

On by_sensor, with `--block-rows`:

| rows | bytes a row | sensor and model, an hour (ms) | its estimate (µs) | blocks in the index |
| --- | --- | --- | --- | --- |
| 1,024 | 1.04 | 1.0 | 13 | 33,345 |
| **4,096** | 0.91 | 1.1 | 7 | 8,389 |
| 16,384 | 0.87 | 3.5 | 11 | 2,132 |

## No cache

A reader opens the file, reads the blocks and the pages of series that it needs, and closes it. Only the
index is in memory. So there is no cache to size or to invalidate and no table of open files, and an
audit reads the same way as a scan. A table of all a segment's series would not do: with 200,000 series it
is megabytes for each segment that a query touches, which is why it is in pages. With 75,000 series
(`--turbines 625 --seconds 300`) the sizes are the same to within 0.01 bytes a row.

## Merging

A merge takes neighbours in time, and only if its output is 2.5 times its largest input. Flushed every
30 s, a row is merged about twice; loaded as history (`--write-seconds 60 --flush-seconds 99999`), once,
for 200 to 300 ns a row in all. Merges sort in memory, which is simple and serves re-sorting too, but caps a
segment at 3.5 million rows: six minutes of this partition, and under a minute of one with 75,000 series.
Summaries by the minute will want a streaming merge there. The format does not stand in its way.
[That has since been built.](merging.md)
