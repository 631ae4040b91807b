# Series in runs

## The problem

[The first format](segment-format.md) sorted by the exact time, so no order kept a series together. On one partition of the real fleet's size
(625 turbines for six hours, 1.6 billion rows), that had three measured costs:

- A row took 2.77 bytes in the three replicas, against an aim of 2. With [uneven clocks](varied-panels.md) at two sites in five, every row of those became a key of its own in `by_sensor`, which grew
  from 1.04 bytes a row to 1.76.
- One series for five hours read 18 MB in the best layout, and needed 0.02. Most of that was lists of blocks, which were read whole.
- `by_time` and `by_region` were nearly the same file. One of them led the next layout by only 1.2 times on the query that suited it best.

So time is now sorted at a *grain*, within which each series is a run of rows. [docs/storage-format.md](../docs/storage-format.md) describes the result. The old format is 66ddf44. The new
one came in 9e5aef6, and 187f3aa and ee4471f mended what the first measurements showed.

Sizes and counts below are exact. CPU times were taken side by side on shared machines, where the same code differed by up to 1.6 times between runs.

## The codec

We gave each candidate the generator's readings as integers, cut into runs, 4,096 rows to a block. Sizes include each run's first value and parameters, and leave out its gaps.

| | runs of 30: bytes a value | runs of 300 | ns to code, runs of 300 | to decode |
| --- | --- | --- | --- | --- |
| pco 1.1, a chunk for each run | 1.503 | 0.605 | 196 | 12.3 |
| pco, a chunk for each block | 0.878 | 0.753 | 44 | 5.0 |
| fastlanes 0.7, differences in vectors of 1,024 | 1.761 | 0.817 | 0.7 | 0.8 |
| zstd 1 on differences as varints | 0.628 | 0.523 | 8.4 | 3.4 |
| constriction 0.5, ANS with 64 trained tables and the best of three predictors | **0.503** | **0.429** | over 6.9 | over 6.2 |
| ours: Rice codes in two streams, and the best of four predictors | 0.512 | 0.444 | 6.3 | **2.7** |

The times of ANS are for its symbols alone, without predicting or the extra bits, and those of fastlanes leave out taking the differences.

The libraries want a thousand or more values of one kind. A block has 14 or 140 different sensors, so one of them either pays for its header in every run, or is coded as badly as the noisiest of its neighbours. zstd
comes surprisingly close, but takes 18 to 23% more, and must decode a whole block to give one run. ANS is 2 to 3% smaller than Rice and takes over twice as long to decode, since each
symbol waits for the state of the last. It would also need tables, which have to be trained and stored. We expected Rice to lose 10% on slow sensors, which cannot go below a bit a value. Listing the few changes of a nearly
constant run as exceptions won most of that back.

So we wrote our own, which is 450 lines. The same code packs the keys, the time vectors and the lists of blocks.

## Times

A run does not store its times. It names a *vector* of times and stamps, and lists its gaps. The open question was how a writer that goes one sensor at a time finds the vector of a turbine, when
each sensor lacks 3% of it. We considered these, and built only the last:

- **By the tags**, taking all but the last to name a machine. That fails for a table whose key is in another order.
- **A first pass over all the keys.** That reads every input of a merge twice.
- **By content, in one pass.** A run tries the vector of the run before, and then looks up its first pairs of times. A vector grows until the rows in memory have been seen, and is copied if it must grow later.

With uneven clocks at two sites in five, vectors take 0.017 to 0.024 bytes a row, and the three replicas grow by 2.7%. Stamps were a list in each segment, with a position for each key. They are now simply a second
column of the vector, since a machine's readings come in one write.

## Bytes

Bytes a row for five minutes of 625 turbines, at 187f3aa (`cargo run --release -p trefoil-store --example partition -- --turbines 625 --seconds 301 --seed 11 --load-only`), without the dictionary and the rollups:

| | `by_time` | `by_region` | `by_sensor` |
| --- | --- | --- | --- |
| values | 0.522 | 0.448 | 0.446 |
| keys, which are mostly gaps | 0.058 | 0.044 | 0.048 |
| lists of blocks | 0.002 | 0.002 | 0.003 |
| summaries of series | 0.041 | 0.041 | 0.051 |
| summaries of cohorts | 0.028 | 0.028 | 0.030 |
| all | 0.652 | 0.564 | 0.578 |

Other tables, loaded with `COPY` into three nodes and checkpointed. Each has the key `(time, machine, sensor)` and the default layouts. The figures are bytes a row for all three replicas together.

| | before | now |
| --- | --- | --- |
| a real pump rig at 1 Hz, six significant digits (SKAB, 374,000 readings) | 7.53 | 5.86 |
| a real turbine's SCADA, a year of ten-minute means with ten significant digits (202,000) | 14.80 | 12.78 |
| a random walk at 1 Hz, as full doubles | 20.87 | 17.78 |
| the same as floats | 8.08 | 6.63 |
| the same with one decimal | 2.20 | 1.07 |
| ...each machine with a millisecond of its own | 5.51 | 1.20 |
| ...each series with a millisecond of its own | 10.86 | 6.25 |
| ...every 10 s | 2.47 | 1.05 |
| ...every hour | 21.78 | 21.97 |
| ...every hour, each machine at a time of its own | 22.61 | 23.51 |
| a state as text | 1.29 | 0.39 |
| ten integers every 10 s, like TSBS's | 20.24 | 9.71 |

Real readings with all their digits are mostly noise, and no format will take them near 2 bytes. Hourly readings gain nothing, because a segment is never longer than a 24th of its table's window, so each run has one row. A
table like that should have a `time_window` of months.

## Cold reads

`trefoil bench --scenario cold` on that partition. The cost is MB read with an empty cache, plus 32 KiB for each request, on the cheapest layout.

| | 6e7019f | 9e5aef6 | ee4471f | the aim |
| --- | --- | --- | --- | --- |
| geometric mean of 18 shapes | 3.93 | 2.00 | **1.50** | 1.31 |
| a turbine's four sensors, an hour | 13 | 1.2 | 1.1 | 1.3 |
| a turbine, an hour, `stddev` | 84 | 1.3 | 1.2 | 8.4 |
| one series, five hours | 26 | 4.6 | 4.7 | 2.6 |
| a turbine, five hours by ten minutes | 4.6 | 7.5 | 2.0 | 0.46 |
| a sensor, five hours by the minute | 8.6 | 9.5 | 2.4 | |
| a sensor above a limit, five hours | 41 | 28 | 19 | |
| the best single layout over the best of three | 2.15 | 2.43 | 3.00 | 3 |
| the least lead of a layout, on its best shape | 1.2 | 4.8 | 5.0 | 2 |
| queries routed within 10% of the cheapest layout | 17% | 61% | 42% | 95% |
| bytes a row, in all three | 2.77 | 1.77 | 1.80 | 1.8 |

The three runs drew three, one and two queries of each shape, and the last two also had a newer router. The second column has no hourly rollups (see below). The third has them back, with each cohort by the minute, and with each
series by ten minutes only in the layouts that do not begin with the time. So 0.03 bytes a row bought a quarter of the cold cost. Of the 4.7 for one series, 0.8 is bytes and the rest is requests.

## CPU

These are from `examples/partition` on an eight-core VM, one run each, with 66ddf44 and ee4471f running at the same time. The later commit also has newer code above the reader.

**Ingest**, for five minutes of 625 turbines, in ns a row added over the three layouts. Applying did not change, so it shows how much of a difference is the machine's.

| before / now | apply | flush | merge | flush and merge, over apply |
| --- | --- | --- | --- | --- |
| live | 145 / 132 | 276 / 252 | 282 / 156 | 3.8 / 3.1 |
| live, uneven clocks | 122 / 175 | 242 / 315 | 267 / 205 | 4.2 / 3.0 |
| loading history | 148 / 183 | 166 / 222 | 188 / 155 | 2.4 / 2.1 |

A flush costs what it did, and a merge a third less. Its profile is flat: dealing rows into runs, gathering them, the digest and the summaries each take about a tenth, and coding a twentieth. Summaries took 15% until a run was
summed once for both tiers, by splitting each double into two parts that add without rounding. **Rebuilding** one layout from another sends 12 to 14 MB instead of 20 to 22, and took 1.7 to 2.5 s instead of 1.7 to 4.9.

**Scans**, of 83 turbines for an hour, in ms, as `by_time / by_region / by_sensor`:

| | before | now |
| --- | --- | --- |
| every value, 34 million rows | 377 / 357 / 324 | 184 / 131 / 135 |
| a turbine's four sensors | 24 / 8.3 / 1.2 | 0.9 / 0.23 / 0.23 |
| one sensor | 46 / 43 / 2.8 | 30 / 6.5 / 1.5 |
| a site for 60 s | 3.7 / 3.4 / 7.5 | 1.8 / 4.2 / 5.7 |
| all series for 10 s, half an hour ago | 0.9 / 1.1 / 27 | 0.9 / 1.7 / 5.6 |
| sending one old second of a site again | 0.3 / 0.3 / 9.0 | 0.3 / 0.8 / 2.1 |

**Warm panels**, in µs for a refresh on the layout that was quickest for it (`--turbines 300 --seconds 1300 --live 120`, and 83 turbines for small cohorts):

| before / now | even clocks | uneven clocks | small cohorts |
| --- | --- | --- | --- |
| a site and sensor | 64 / 86 | 74 / 76 | 154 / 60 |
| a turbine | 148 / 182 | 147 / 128 | 189 / 95 |
| latest values | 376 / 281 | 421 / 185 | 148 / 55 |
| a site's last minute | 292 / **767** | 394 / **626** | 425 / 480 |
| a region and model | 182 / 350 | 242 / 247 | 336 / 224 |
| top ten | 189 / 196 | 206 / 168 | 212 / 88 |
| a sensor of the fleet | 92 / 109 | 118 / 108 | 184 / 78 |
| turbines reporting | 241 / 441 | 244 / 278 | 145 / 114 |

Most of these differences are within the noise. **A site's last minute is really dearer**, by about twice: its edge is a fraction of a second of thousands of series, which lay in two blocks and now lies in forty. A region and model was four
times dearer on `by_region` for the same reason (228 against 934 µs). An excerpt may now hold twenty seconds of such an edge, for all the dashboards that show that panel, and that took most of it back. What improved greatly is the wrong layout:
on `by_sensor` with uneven clocks, a region and model went from 8,568 µs to 350.

## Bulk loads

A bulk load could make a healthy replica copy a peer. Writers went at the pace of a majority, so the slowest replica fell behind until it stopped taking entries, and then until the leader dropped them. We loaded 565 million rows into three nodes, one of
which was confined to a single core. It copied a peer in one run of two. With the change below it did in none of three, and the load went at 5.6 million rows a second instead of 7.0. So few runs agree with
the diagnosis, but do not prove it. All five loaded 1.4 to 1.5 million rows for each CPU-second, in either format.

While a replica that answers is far behind, its partition now takes 4 MB of log a second, and no write waits more than a second for that. We did not simply wait for the slowest replica, since one that is stuck would then stop all writes.

## Wrong guesses and failures

- **Small blocks in tests.** We first derived the grain from fixed lengths of run. With the tests' blocks of 64 rows, a run was then cut into several blocks and the layouts stopped differing. The grain now
  aims at a number of runs in a block.
- **The hourly rollup vanished.** It had to have a third as many summaries as its segments. Summaries by five minutes made that a half, so none was made, and a panel over five hours opened 60 files. No test noticed.
  A rollup now also counts the files that it saves.
- **Smaller plots** for the writer, of a quarter and an eighth, were no quicker, as [before](merging.md).
- **A label that stuck.** Larger excerpts at first changed nothing. An edge that happened to lie only in a stray segment was judged too dear for an excerpt, for the next five minutes.
- **Replaced rows are not in order of time.** They follow their series' live rows, in runs of their own. The test of a follower that copies a checkpoint also checks the stored order, and failed until it was told so. Cutting the live run
  at each replaced row would have kept the old order, but a source that sends everything again would then make runs of one row.
- **Fuzzing**, with checksums switched off, found three panics in about 800,000 tries: periods that number none, and two counts that overflowed. None was in the decoding of blocks. Once they were mended, 500,000 more tries found nothing.

## What is left

- **Hour-long files for a layout with a long grain.** One series for five hours takes two requests in each of 60 files, which is nearly all of its cost. Only longer files can bring that to a tenth of what it was.
  That is a third writing of each row, and is cheap only if runs are copied without decoding.
- **Copying runs.** A run's bits can be found without decoding it, so a merge of whole grains, or a rebuild between two layouts of one grain, could move them. The digest still needs every value, and so do the summaries of cohorts. By the profile that
  would save the coding and the sorting, about a third of a merge. It has not been built.
- **An edge in a long grain** reads whole blocks. Restart points inside a run would shorten the decoding, at about 0.04 bytes a row for one in 64, but the profile says that reading and checking the blocks and their
  gaps costs more than the values do.
