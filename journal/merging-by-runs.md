# Merging, checking and rebuilding by coded runs

## The problem

A merge read its inputs as rows of 24 bytes, dealt them out to their series, gathered them again, looked for each run's scale and coded it anew. Coding was a ninth of that.
A move then decoded and digested every row three times: when the copy was installed, before the replica counted, and when the sorted file was read back.

A prototype puts the floor of a rebuild at 7 ns a row within one grain and 11 between grains. The bar was a fifth of the old cost.

## What was built

- **Pieces.** The writer takes runs that name a shared clock and list their gaps. Their values stay coded, on a *shelf*, from which they are put into another pack bit for bit.
- **One series at a time.** Where runs must be joined or cut, that series alone is decoded, in the nearest cache. Rows that are replaced, null or text stay rows, beside the pieces.
- **Summaries come from the pass that reads the file back.** A moved run is otherwise never decoded, so this costs no extra pass. It also replaced reading the inputs again for wide tables.
- **A copy is checked once.** The check decodes no stamps. Before the replica counts, it only holds its bytes against their checksums, unless its node has restarted since.
- **Several segments of a copy are sorted at once,** on as many threads as may merge.
- **A merge is overdue** after 90 s, or at a backlog of 16 segments. It then runs at the normal priority. The old limit, 48 for each replica, was never reached: 1,339 segments behind were 28 for each.

## Figures

`cargo run --release -p trefoil-store --example partition -- --turbines 625 --sites 6 --seconds 330 --uneven-clocks --rebuild`, which is 23 million rows. Old and new ran alternately, twice,
on 32 virtual Zen 5 cores with a load of 100 to 190. Times are CPU, in ns a row. They moved by up to 1.5 times between runs, and on a quieter host the old sort took 40 to 60.
The old total counts its check twice, as a move did. The network is left out of both.

| from, to | old check | old sort | new check | new sort | old over new |
| --- | --- | --- | --- | --- | --- |
| region, sensor | 10, 10 | 53, 62 | 4.2, 4.7 | 16, 18 | 3.6 |
| sensor, region | 16, 18 | 56, 62 | 5.1, 4.3 | 16, 13 | 4.9 |
| time, region | 12, 12 | 47, 56 | 7.2, 7.8 | 36, 32 | 1.8 |
| time, sensor | 12, 11 | 65, 75 | 6.8, 6.5 | 32, 27 | 2.6 |
| region, time | 10, 11 | 60, 69 | 3.6, 3.7 | 33, 30 | 2.4 |
| sensor, time | 19, 19 | 91, 91 | 6.5, 4.3 | 49, 37 | 2.7 |
| a spell's merge: time; region; sensor | | 44; 44; 50 | | 35; 27; 34 | 1.3 to 1.6 |

**So the bar of a fifth is missed,** nearly met only within one grain, and the floor is two to four times away. It was not run on billions of rows.

Each change by itself, from single runs under differing load:

| change | before | after |
| --- | --- | --- |
| coded runs, with the old read-back: sort from sensor to region | 42 | 25 |
| the same between grains | 38 to 60 | 38 to 58 |
| the digest in AVX-512, alone in a loop; in AVX2 | 2.9 | 0.9; 1.7 |
| that, and a check without stamps: the check | 10 to 14 | 5 to 7 |
| taking series in the source's order: sort from time to sensor | 53 | 33 |
| stamps of single rows kept in the piece, and whole pieces keeping their gaps: region to sensor | 25 to 30 | 17 |
| Rice decoding and periods' sums in vectors: sensor to region | 18 | 11 |

The kernels alone (`cargo bench -p trefoil-kernels --bench rewriting`), for runs of 30 and of 300: coding 4.5 and 2.9, decoding 1.9 and 1.3, moving 1.6 and 0.45.

## What failed, and wrong guesses

- **We expected coded runs alone to give most of it.** They gave nothing between grains. Reading back was a third of the cost, and the rest was cache misses: a series' ten short pieces lie megabytes apart.
  One side of a transposition must miss, so the series are now taken in the order of whichever side has more runs.
- **We meant to join clocks, and never copy a time.** But one write in a hundred is late, so nearly every series has pieces that overlap, and that would have been the rare path taken always.
  Joined series have their times copied and merged. Only whole pieces skip that.
- **A run with one row of another stamp was first read as rows.** When such a run happened to found a site's vector, all that site's runs differed from it, and took that path.
- **Summing ten rows with masks in plain Rust was slower than the scalar loop,** 4.7 ns a row against 3, since the compiler took the vectors apart. With explicit vector operations it takes 1.2.
- Writing the digest's 128-bit products as four of 32 bits does vectorise by itself, and a loop for each round is an eighth quicker than one for all four.

## What is left

The profile is flat. Runs of 30 rows cost 500 to 900 ns each, spread over a dozen steps. `by_time` codes every run again in its merge, since flushes do not end where its periods do.
Overdue merges were not measured under an overload of panels.

## Joining by clocks, which gained too little

b4516a43 joined the clocks of a machine's series once, which left only each series' gaps to go through. It also chose predictors in lanes of 32 bits, wrote 16 residuals to a word,
and coded a flush's runs while they were in the cache. We expected flushes and merges to cost 40% less. Old and new ran the command above side by side on one core of a crowded host, once:

| ns a row: time; region; sensor | before | after |
| --- | --- | --- |
| flush | 67; 72; 59 | 58; 62; 55 |
| merge | 42; 32; 40 | 37; 31; 40 |
| a rebuild's sort, over the six pairs | 12 to 40 | 14 to 38 |
| apply, which hardly changed | 29; 33; 33 | 28; 32; 30 |

An earlier pair, on separate cores, went both ways. The programs also had different allocators, and the changes were not timed apart. Files were up to 2% smaller. It was a third path for a gain near the noise, so it was removed.
No function then had much over a tenth of the profile. Flushing every 60 s, and not 30, saved 2 to 8% of a flush in one run, and would double the frames that queries go through.
