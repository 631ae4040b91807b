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

MEASUREMENTS

## What went wrong

- **The prototype's runs were 300 rows long, and the fleet's mostly are not.** The last five to ten minutes lie in flushed segments with runs of 15 to 55, and
  every short window is there. In the first run of the whole fleet, keys took 3.7 cores, placing runs 2.0, and decoding values 1.0. A row of such runs still costs
  about three times one of long runs. What is left is a flat cost for each run, so the cure is longer runs sooner, and not a better kernel.
- **Corrections spoil time vectors.** A corrected row joins its neighbours' vector, so even a site with one clock has no evenly spaced vector in a flushed segment.
  Beats therefore have *jumps*, and a strip begins at its first reading and not at its vector's.
- **Summaries made some buckets dearer.** With buckets of 37 s, periods of 10 s served most of each, and the slivers between were read one by one, each decoding its runs from
  the start. That hid behind the old costs. Slivers of one run are now read together.
- **A sketch found its shift by trying each in turn,** some forty passes over 2,048 buckets, and kept so much spare room that large charts were declined and ran as plain scans.
  One pass over the bits in which neighbours differ gives the same shift.
- **A sketch was first reported at 5 ns a row.** The measurement had missed a pool of threads. It was 20.
- Much of the fleet's time in keys came from one-sensor panels that load had sent to `by_time`, which passes over 119 runs for each that it wants. No kernel mends that.

## Not tried

Decoding keys only as far as the last wanted run; comparing doubles directly where a block has no NaN; integer sums in vectors; sketches kept as they are in cells, where they now are bytes that
are copied several times on their way.
