# Series as lanes: one vector engine for aggregates

## The problem

With varied panels, 32 cores refused 61% of the whole fleet's. A first sight cost 10 to 21 ns a row, and a sketch up to 80. Decoding was scalar, every row was given a
series and a time of its own, and each expression went through DataFusion a batch of 2,048 rows at a time. A refresh cost 4 µs a series, although two caches (excerpts of
a window's edge, and condensed chunks of the memtable) were there only to make it cheap. A prototype had decoded the same bytes and summed them exactly in 0.7 ns, but
it knew nothing of uneven clocks, corrections, nulls, or processors without AVX-512.

## The design

A [strip](../crates/store/src/strip.rs) is up to 16 series side by side, with a mask for each row. Segments and the memtable's frames both become strips, and one
[adder](../crates/store/src/aggregate/strips.rs) takes them. No stored byte changed.

| question | chosen | why not the others |
| --- | --- | --- |
| Vectors along one run, or series as lanes? | lanes | The commonest predictor halves a difference, so it cannot be had from a prefix sum. And buckets of 1 to 30 rows are too short for a vector along time. |
| What is a row, if each turbine has its own milliseconds? | a *tick* of the [beat](../crates/store/src/segment/beat.rs) that a time vector keeps, found once as its page is decoded | Cutting each vector at each bucket reads 8 bytes of time for half a byte of value. With ticks, a time is looked up only where a window or bucket ends inside a tick. Times without a beat use their positions, through the same code. |
| Integers or doubles in the lanes? | doubles, and 64-bit integers for integer columns | The prototype tested and compared 32-bit integers. That needs one scale for a strip, and neighbouring turbines differ in theirs. Doubles also serve the memtable, and cost about 0.05 ns a pass more. |
| One fused loop, or a pass for each state? | a pass for each | A fused loop is needed for each combination of measures. A strip stays in the nearest two caches. |
| Expressions | a chain of steps with constants, [recognised](../crates/scan/src/serve/outline.rs) in the formula | A table of results by distinct integer is general, but larger than a refresh's rows. Constants and values are bounded so that no step can fail, and a strip with any other value goes to DataFusion. |
| Exact sums | two grids, with a check that nothing is left over | Judging by the least magnitude beforehand refuses `abs(value - 12.3)`, whose tiny results are in fact coarse. Squares need four grids: three hold only magnitudes within a factor of 16. |
| Three sets of instructions | kernels written once against [one trait](../crates/kernels/src/lanes/simd.rs) | `multiversion` cannot express expanding, transposing or listing bits. The portable set divides where the others multiply twice, so it checks that trick too. The differential test gives each of its nodes another set. |

The path by rows stays, for keys that depend on a value, `text`, a `WHERE` that is a formula of rows, and snapshots older than a segment. With shortcuts off it is also
the oracle for strips.

## Measurements

All are of a virtual Zen 5 host that had three to ten times more runnable threads than cores. The same query moved by up to 1.5 times between runs, and **none was
repeated on a quiet host**. So trust the ratios. The data is one partition of 625 turbines with uneven clocks, for 31 minutes, mostly merged. Each query reads ten unlike sensors
(11 million rows) from `by_sensor`, without tiles. The figure is the CPU of all the query threads of three nodes for the whole query, the best of three or more.

| ns a row | before | AVX-512 | AVX2 | portable |
| --- | ---: | ---: | ---: | ---: |
| `count(*)` by 7 s | 5.4 | 1.3 | 1.4 | 1.6 |
| `avg`, `min` and `max` by 7 s | 12.6 | 2.8 | 4.5 | 10.3 |
| the same by 37 s | 17.3 | 2.7 | 3.4 | 9.1 |
| `avg(value * 1.8 + 32)` where `value > 20`, by 15 s | 12.4 | 2.8 | 3.8 | 9.6 |
| `stddev` by 15 s | 15.2 | 4.2 | 4.6 | 14.2 |
| `last` by 15 s | 7.9 | 3.5 | 2.8 | 7.0 |
| `avg(abs(value))` by turbine | 7.2 | 3.1 | 3.3 | 10.0 |
| `sum(CASE ... THEN value ELSE 0 END)` by 15 s | 15.1 | 3.0 | 3.5 | 9.8 |
| a percentile by 15 s; of the whole window | 110; 26 | 20; 12 | 16; 10 | 18; 13 |
| `count(DISTINCT value)` by 15 s | 31 | 17 | 15 | 18 |
| `avg`, `min` and `max` of four minutes that are not merged yet | 15.2 | 5.4 | | |
| ns a *series*, for 7 s from the middle of its run: a window's trailing edge | 780 | 440 | 430 | 1,050 |

The three sets gave the same bits in every row, and so did the path by rows. The second query costs 11.6 ns from `by_region` and 16.8 from `by_time`, and with one sensor in place of ten the gap is wider.
So the three layouts matter more than they did: a run that is not wanted still has its keys decoded, and one that is costs a quarter of what it did.

Each change by itself, as far as it was measured apart:

| change | ns a row, before and after |
| --- | --- |
| strips, for `avg`, `min` and `max` by 7 s | 10.7 to 3.3 |
| reading the slivers of one run together, by 37 s | 10.6 to 2.7 |
| a sketch's shift in one pass, and its values cell by cell, by 15 s | 85 to 21 |
| sorting a sketch's values by their leading bits, and binning them once it has a shift | 20 to 12 for a whole window; nothing that shows by 15 s |
| `ELSE 0` as a measure | 12.8 to between 3.0 and 4.3 |
| keys in one pass, with no division for each vector | `count(*)` 1.7 to between 1.2 and 1.5; within the noise for the rest |
| a selection's ranks kept only from the least to the greatest | saves clearing 28 kB for each partition and query; not timed |
| one partition over several threads | saves waiting and no CPU; not timed |

### Distance to the roofline

`cargo bench -p trefoil-kernels` gives the best of 2,000 passes over one strip of 300 rows, with buckets of 10.

| ns a value | AVX-512 | AVX2 | portable |
| --- | ---: | ---: | ---: |
| unpacking residuals | 0.18 | 0.39 | 1.56 |
| spreading, turning, predicting and scaling | 0.39 | 0.63 | 1.81 |
| masks and count | 0.08 | 0.11 | 0.38 |
| an extreme | 0.10 | 0.19 | 0.89 |
| an exact sum; of squares | 0.18; 0.51 | 0.39; 1.07 | 1.37; 4.12 |
| a test of the value; two steps of arithmetic | 0.15; 0.19 | 0.27; 0.27 | 1.06; 1.57 |
| **count, sum and both extremes** | **1.03** | **1.90** | **6.9** |

The prototype's 0.70 was one fused loop on a quieter host. So the kernels are within 1.5 times of it, and under the bars of 1.5 ns and 2.5. **A whole query is not: it takes 2.8 and 3.4 to 4.5.** The
kernels are two fifths of its profile. Placing runs and cutting bands take a fifth, keys and reading the file about a seventh, and the rest is the query around them. A trailing edge misses its 0.3 µs too.

## What went wrong

- **The prototype's runs were 300 rows long, and the fleet's mostly are not.** The last five to ten minutes lie in flushed segments with runs of 15 to 55, and
  every short window is there. In the first run of the whole fleet, keys took 3.7 cores, placing runs 2.0, and decoding values 1.0. A row of such runs still costs
  two or three times one of long runs. What is left is a flat cost for each run, so the cure is longer runs sooner, and not a better kernel.
- **Corrections spoil time vectors.** A corrected row joins its neighbours' vector, so even a site with one clock has no evenly spaced vector in a flushed segment.
  Beats therefore have *jumps*, and a strip begins at its first reading and not at its vector's.
- **Summaries made some buckets dearer.** With buckets of 37 s, periods of 10 s served most of each, and the slivers between were read one by one, each decoding its runs from
  the start. That hid behind the old costs. Slivers of one run are now read together.
- **A sketch found its shift by trying each in turn,** some forty passes over 2,048 buckets, and kept so much spare room that large charts were declined and ran as plain scans.
  One pass over the bits in which neighbours differ gives the same shift.
- **A sketch was first reported at 5 ns a row.** The measurement had missed a pool of threads. It was 20.
- A quarter of the decoding kernel's samples fall on converting to a float and back. Rounding the bits with integers instead gave 0.37 ns for 0.39, within the noise, and was dropped.
- Much of the fleet's time in keys came from one-sensor panels that load had sent to `by_time`, which passes over 119 runs for each that it wants. No kernel mends that.

## Not tried

Decoding keys only as far as the last wanted run, and sketches kept as they are in cells. [What came next](first-sights.md) has the rest.
