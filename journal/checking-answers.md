# Checking the answers that were timed

## The problem

The benchmark is the yardstick for every later version, and each of those will answer more panels from
summaries and caches. The cheap way to check it is to stop the writes and ask a few more questions. That would
miss the bugs that such shortcuts bring: a cache that is a second stale, a summary that missed a correction. So
the answers to check are the very ones that were timed, while 72 sites were writing. Three things are in the way.
The table has over 400M rows, the driver does not know which writes in flight a query saw, and a comparison
with a tolerance would let through the errors that promise 2 forbids.

## No copy of the table

Every reading is a function of (seed, series, second): hashed noise over curves interpolated between hashed
points. So is whether a batch is late, repeated or corrected. The checker computes again the rows that a query
covers, and all that it keeps from the run is when each write was sent and acknowledged. A random walk, the
usual way to fake a sensor, cannot be read from the middle, and was not tried.

The data must not flatter compression. The entropy of each decimal series' deltas is 0.354 bytes a row,
against the 0.36 of the data on which the peers were first measured:

```sh
cargo test -p trefoil-fleet deltas -- --nocapture
```

We guessed 10 ns a row for generating. It was 41 (24.5M rows per CPU-second), and 23 to 27 once a write's
columns were sized ahead instead of grown. Loading 417M rows of history cost the driver 28 CPU-seconds,
encoding and sending included, and the nodes 464.

## Exact, with its own arithmetic

The engine must sum any doubles. The fleet's are all multiples of 2^-64 and below 2^20, so the checker sums
them in one `i128`, and divides with a sticky bit to round an average once. It shares neither code nor method
with `trefoil-exact`. The two agreed on every cell from the first run.

## Which writes did a query see?

Only the last of these was built.

1. *Check only the buckets that no recent write touches.* Six of the nine panels have groups that span
   the whole window, so nothing of them would be checked.
2. *Ask again at the same snapshot.* That checks the engine against itself, and not the timed answer.
3. *Have the server return each write's stamp.* The checker would trust the very order that it is checking,
   and the driver could not load a version, or a peer, that does not return one.
4. *Search for a set of writes in flight that explains the answer.*

Taken plainly, the search is over 2^n sets, and a panel that takes 3 s overlaps some 200 writes. Three facts
make it small:

- A site has one write in flight, as a real gateway does, so a snapshot holds a prefix of each site's writes.
- A snapshot that holds a write holds all that were acknowledged before that one was sent. So it matches one
  instant, at which only the writes then in flight are free. The exponent depends on how slow the *writes*
  are, and hardly on how slow the panel is. This is also a stricter check: it rejects a cut that is torn
  between two sites.
- An answer in the right order is right exactly if each group is, so a guess is dropped at the first group that
  it spoils. Panels grouped by site or turbine then cost next to no search.

The hard case is `fleet_sensor`, where all 72 sites feed one average: that is subset sum. We simulated it with
writes of a fixed latency, each taking effect at a random time in flight. Of 20 right answers, this many were
found right; and of the same 20 with the last bit of the newest average flipped, this many were found wrong.
The search has a budget of 4M merged tallies for one answer.

| a write takes | panel of 100 ms | panel of 3 s | 100 ms, no `count(*)` | 3 s, no `count(*)` |
| --- | --- | --- | --- | --- |
| 20 ms | 20, 20 | 20, 20 | 20, 20 | 20, 20 |
| 100 ms | 20, 20 | 20, 20 | 20, 20 | 20, 20 |
| 300 ms | 13, 0 | 14, 8 | 11, 0 | 1, 0 |
| 600 ms and 1.5 s | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

The measurement is in `a9b197f`, and was removed in `69f04ff`. At the former:

```sh
cargo test --release -p trefoil-fleet measure_the_search -- --nocapture
```

So while writes keep their target of 100 ms, everything is decided. Beyond that, an answer is checked in all
of its other groups and reported as checked *in part*, never as checked. `count(*)` helps less than we expected.
It rules out instants, which matters for slow panels, but within one instant too many sets have the same count.

## Details that would have given false alarms

- **A write is whole only within one time window**, so the driver ends a write at midnight.
- **An attempt with an unknown outcome may land at any later time**, and would then rightly undo a correction.
  A site therefore never corrects a batch that had such an attempt.
- **The driver does not know the server's `now()`**, so a panel with a relative window returns it as a column.
  An answer with no rows cannot, and must be right for a clock 2 s ahead of the driver's.

## Can it fail?

`crates/fleet/src/check/tests.rs` keeps a table as a plain list of rows and damages it: a missing acknowledged
batch, a duplicated one, a lost correction, a torn write, a write from after the answer, a later write without
an earlier one, a window one microsecond off, and the last bit of each measure. Each is rejected.

On a real cluster, we added 0.01 to one row of 7M with `psql` during a run. One `region_model` panel and the
final check of the table both caught it, and the run was void. With the node given in `--url` killed during
another run, 3 attempts had unknown outcomes, no panel was missed and all 738 answers were right.

## What it costs

Two runs of the `shard` profile at `4cbbd08`, seed 1, on 32 cores that other work kept at a load of over 100.
They say what checking costs, and nothing about how fast the server is.

| panels/s | median write | answers | time allowed | checked | in part | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 56 ms | 4,008 | 20 s | 4,008 | 0 | 0 |
| 300, overloaded | 378 ms | 17,994 | 60 s | 8,533 | 94 | 0 |

Checking takes about 45 ms of CPU an answer, which is why it runs afterwards and has a time limit. Keeping
tallies between the refreshes of one panel would cut that. We left it out: it is the very kind of shortcut that
the checker is there to check. During the measured phase the driver used 0.2 of a core at 300 panels a second,
and its own lag had a median of 0.3 ms. It paces panels from a thread of its own, since the runtime's timers
round up to a millisecond.
