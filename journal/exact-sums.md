# Exact sums

## The problem

Three replicas add the same doubles in three orders, and a plain sum rounds at every step. Summaries,
caches and hedged requests will add them in yet other groupings. The answer has to be the same bits, so
the sum has to be exact, and rounded once.

It also has to be cheap. The main job is billions of rows through `avg`, and the aim was within twice the
time of DataFusion's own sum, with a state small enough for millions of groups.

Rows reach an aggregate in two patterns. By minute on `by_sensor`, a group comes in long runs. By turbine
on `by_time`, every row is of another group. The two want different code.

## Options

Compensated (Kahan) summation was not built: it is more accurate, but still depends on order. Nor were
binned sums that drop low bits: they ignore order, but the sum of 1e100, 1 and -1e100 is not 1.

The rest are in `crates/exact/examples/candidates.rs`, added in 124b8ec and removed in a1d0129:

    git checkout 825004e && cargo run --release -p trefoil-exact --example candidates

Nanoseconds a value, for values in cache, as the best of 25 runs. The machine (AMD EPYC, 32 cores,
AVX-512) was shared, with a load over 100. Where two runs of the program differed much, both are shown.

| | bytes a group | one run | runs of 64 | 128 groups in turn | 2M groups in turn | magnitudes from 1e-100 to 1e100 |
| --- | --- | --- | --- | --- | --- | --- |
| plain sum, not exact | 8 | 0.07 | 0.10 | 0.5 | 2.2, 2.8 | 0.07 |
| a fixed-point accumulator for the whole range of doubles | 536 | 1.65 | 1.65 | 1.9 | 27, 36 | 1.8 |
| 128 bits placed by the first value, and the above for the rest | 32 | 1.9 | 1.9 | 2.3 | 14, 19 | 2.4 |
| two doubles by two-sum, and a wide accumulator for the rest | 24 | 3.2 | 3.2 | 1.9 | 13, 16 | 4.2 |
| **the same, with runs summed by extraction** | 24 | **0.41** | **0.9** | 1.9, 2.8 | 17, 25 | 4.9, 8.9 |

The last two rows run the same code for groups in turn, so their differences there show the noise.

For scattered rows the three exact methods are level, and the size of the state decides: 536 bytes are a
gigabyte for two million groups. Two doubles are the smallest. They are also the simplest to merge and to
store, since they have no scale to agree on. They are the worst for runs, where each addition waits for
the last, so runs get a method of their own (`block.rs`) whose additions cannot round and can use vectors.

A state of `sum` or `avg` travels as its count and 17 bytes.

## Whole queries

    cargo run --release -p trefoil-dialect --example dialect

16.8M rows in memory, one thread, best of nine, in turns with DataFusion 55's own functions, at 825004e.
Milliseconds are from the last run; ratios are from two, with the machine's load between 70 and 170.

| query | DataFusion | Trefoil | ratio |
| --- | --- | --- | --- |
| `sum` of a column | 16.7 | 19.1 | 1.14, 1.24 |
| `sum` of integers | 17.1 | 19.7 | 1.15, 1.36 |
| `sum`, groups in runs | 135 | 98 | 0.73, 0.72 |
| `sum`, 100 groups in turn | 93 | 121 | 1.30, 1.40 |
| `sum`, 2M groups | 747 | 865 | 1.16, 1.10 |
| `avg` by a text column | 90 | 110 | 1.22, 1.21 |
| `min` and `max` | 65 | 16 | 0.24, 0.21 |
| `avg`, `min` and `max` by `date_bin` | 417 | 169 | 0.41, 0.40 |
| the same by `floor(extract(epoch ...))` | 362 | 227 | 0.63, 0.52 |
| `median` | 430 | 433 | 1.01, 1.06 |
| `approx_median` | 1,056 | 1,040 | 0.98, 0.66 |
| `stddev` | 190 | 523 | **2.8, 3.0** |
| `corr` | 184 | 638 | **3.5, 2.4** |
| `sum` of magnitudes from 1e-100 to 1e100 | 12.8 | 163 | **13, 15** |

The plain sum of a column waits for memory, and more so on a busy machine. In cache, the first table
shows the exact one at six times the plain one, which is 0.35 ns a value more. We expected the first
ratio to be worse on an idle machine, and it barely is. On that of [baseline.md](baseline.md), which has no
AVX-512, three runs at 3d0bffb gave 13.1 ms against DataFusion's 10.9, 15.3 against 12.3, and 14.8 against
11.8: **1.20 to 1.25**. Magnitudes from 1e-100 to 1e100 took 12.6 to 13.0 times as long. A machine without
AVX2 has not been measured.

The losses are in bold. Squares need twice the bits, which two doubles cannot hold, so moments always use
the wide accumulator. Values over 2^33 apart in one block go to it as well.

## What went wrong

- **Wild data took 20 to 25 ns a value**, since every value tried to make room in the two doubles before
  giving up. A sum that has spilled once now goes straight to the wide accumulator: 4 to 9 ns.
- **The random tests did not test the block's bounds.** With its permitted range 32 times too wide, or its
  constant 8 times too small, all of them still passed against big rationals: random remainders cancel, and
  stay far from the worst case. `a_full_block_whose_parts_all_push_one_way_loses_no_bit` builds that case,
  and fails if the range is one bit too wide.
- **Exact functions are not enough.** With `count(DISTINCT x)` beside it, DataFusion's optimiser turns a
  sum into a sum of rounded sums, and gave 0 for 1e100 + 1 - 1e100. The rule is too useful to remove, so
  `guards.rs` keeps it from queries with a plain sum. The rewrite of `sum(x + c)` is a method of
  DataFusion's own `sum`, and went with it.

Putting DataFusion's `sum` back fails 9 of the dialect's 35 tests.

## Sliding frames

An exact sum could subtract the rows that leave a frame, but `min` and `last` cannot, and an infinity
would need counting. All use one queue of two stacks instead (`sliding.rs`), which needs only `merge`. A
moving average of 60 rows takes 1.3 to 1.4 times as long as DataFusion's, tie-breaking included. After a
NaN has left the frame, DataFusion's sum stays NaN, and ours does not.

## The sketch

DataFusion's t-digest depends on order. DDSketch does not, but its fixed 1% would put all of a grid
frequency, 49.9 to 50.1, in one or two buckets. Ours takes its buckets from the leading bits of the double,
and keeps as many bits as fit in 2,048 buckets, which depends only on the set of values. In the tests it is
within 0.001% on that range, and within 1% on values that span e^20. No other sketch was built.
