# The heaviest first sights

The aim was to halve the cost of first sights, and to keep it from growing with the window. **Neither was reached.** Over all the varied panels they cost 8 to 11% less in the store.
The dearest kinds, which decide a region's and a model's p99, cost a quarter to a half less, and two cliffs are gone.

## The problem

On the whole fleet with 20 minutes of history, 100 of 2,940 first sights took 55% of the CPU of them all. We read the dearest two dozen, and few were dear for their *rows* alone. They had a sketch, a cell for each turbine, or all sensors from the wrong layout.
In one partition, with AVX2 and in the processor's caches, a mean took 0.7 ns a row, a sum of turbines' means 4, and a percentile 2 to 12.

| share of the first sights' CPU in one partition | 20 minutes | an hour | six hours |
| --- | ---: | ---: | ---: |
| with a percentile or distinct values | 26% | 25% | 29% |
| with a condition on the value | 28% | 29% | 31% |
| with arithmetic, a deviation, or a first or last value | 24% | 27% | 24% |
| none of those | 22% | 19% | 16% |
| all, in ns for each row of the windows | 2.9 | 2.0 | 1.3 |

Each column has another seed. A day was not run.

## What changed, and what each change gave

All figures are CPU time on a virtual Zen 5 host with a load of 30 to 100 on 32 cores. Old and new ran side by side on one core, once. Kinds that a change does not touch moved by up to 10% with AVX2, and by a quarter in one run with AVX-512.

```sh
partition --turbines 625 --sites 6 --seconds 1100 --uneven-clocks --layout by_sensor --sights --repeats 9 --vectors avx2
partition --turbines 625 --sites 6 --seconds 3900 --uneven-clocks --layout by_sensor --shards 64 --panel-rate 1200 --live 120 --query first --vectors avx2
```

| change | timed by | before | after |
| --- | --- | ---: | ---: |
| **A cell's sketch is made once.** Its values [wait](../crates/store/src/aggregate/backlog.rs) until the strips have left the cell. Sparse codes find their place [by the marks before them](../crates/exact/src/entries.rs), and many different values go [straight into bins](../crates/exact/src/bins.rs). These were not timed apart. | ns a row of a percentile by 1 s | 8.2 | 5.7 |
| | by 15 s | 4.2 | 2.9 |
| | of a whole window | 2.2 | 1.8 |
| | by turbine; 7.4 to 5.8 in another run | 7.4 | **7.6** |
| **Means are divided in vectors,** ties included | ns a row of the sum of turbines' means by 7 s | 3.9 | 2.2 |
| **Sums that cannot fail are made in place,** also those of a value plus a constant | ns a row of a mean in Fahrenheit; of a deviation | 1.07; 1.64 | 0.83; 1.44 |
| Counts of one group lie together | ns a row of a mean by 1 s | 1.10 | 0.97 |
| **Summaries are passed over** once they have left a condition open in most blocks of a segment of pages | cores for tables' and rankings' first sights, with an hour | 0.90 | 0.83 |
| The store [merges states itself](../crates/store/src/aggregate/own_states.rs), and not through an accumulator | cores for overviews' refreshes with a sketch, with the first change | 0.22 | 0.17 |
| all of those | cores for all first sights, with an hour; with six | 3.67; 6.16 | 3.28; 5.68 |
| the same | cores for refreshes, with an hour | 3.88 | 3.92 |

The example counted distinct values in a sketch before, and counts them in a set now, so about a seventh of its panels with a sketch are not alike.

### Two cliffs

These came from the dearest entries of `system.queries` on the whole fleet. The store's example shows neither.

**Large states were declined.** Without buckets, each of some 30 tiles has a state for each group. Beyond 64 MiB of those the store declined, and every refresh was then a plain scan of its window.
In one profile of 18 machines such scans seem to have taken about a core. Sketches are now held and counted as their bytes, which is about a third as much. If they are still too large, the aggregate begins again without tiles.
**That can lose.** An independent test had 4,000 series with values over 13 decades, and a correction before each refresh. Its percentiles took 0.6 to 1.3 s, where f24d2f5e's took 0.4 to 0.8, in nine pairs of nine on a busy host.
Probably each refresh fills tiles up to the limit before it begins again, since nothing remembers that it had to. That is not traced.
It then reads its whole window at each refresh, but at the speed of strips.

**Minutes of all sensors were sent to `by_time`.** Its files take 4.6 ns a row for a mean, since their runs are short and their lanes are different sensors. Pages in `by_region` take 0.6. The router took strips to set out on a run four times as quickly as a scan does, and they do not.
With that term mended, a window in files goes to pages, and one in the memtable goes where it did. In the example, overviews' first sights took 0.97 cores from `by_time` and 0.52 from `by_region` on one seed, and 0.23 and 0.20 on another whose windows were mostly in memory.
Refreshes differed by a quarter, either way. The scenario `routing` ran once for each version, at a load of 170: 83% and 80% of 46 and 49 queries came within 10% of the cheapest layout. Scans, whose prices did not change, had 87% and 80%. **So that run shows nothing, and the change was not timed on the whole fleet.**

First sights through SQL, of one partition of 1,400 turbines on three nodes, with f24d2f5e beside it. These are the replicas' CPU in ms, as the median of three. The new program also has the first changes to refreshes and to ingest.

| | before | after |
| --- | ---: | ---: |
| a ranking of 12 sensors' turbines with a deviation, of 15 minutes, whose states pass that limit | 608 | **43** |
| the same of 9 sensors with a percentile | 537 | **224** |
| a region's percentile of each sensor, of 5 minutes | 201 | 138 |
| a percentile of 9 sensors by 2 s | 28 | 21 |
| a percentile by 15 s of floats; of a counter | 30; 31 | 23; 30 |
| the sum of turbines' means by 5 s | 12.8 | 8.6 |
| distinct values by the minute | 4.5 | 3.9 |
| sites' means above a level | 2.4 | **2.9** |

None of the 235 panels that the driver checked in that run was wrong.

## Why the cost still grows with the window

The idea was to keep richer summaries in memory, and share them among different panels. It was weighed by these measurements, and not built.

- **Summaries gain almost nothing at an hour.** With none at all, first sights took 2.79 cores, and with them 2.87. With 20 minutes it was 1.72 and 1.70. For one sensor, the tier of 10 s has half the bytes of the rows that it stands for, since a page has 256 cohorts.
- **Summaries by the second** would serve the panels that have no sketch, no condition on the value and no sum of a formula, and do not tell turbines apart. That is under 30% of the cost, and two fifths of theirs is fixed. An hour of them takes 4 GB at 12 bytes each.
- **Histograms** would serve any function of the value. But a cohort has only 4.6 times fewer different values than rows in 10 s, 8.1 in a minute, and 11.6 in five. An entry with a count costs about twice a row, and a day by the minute would take over 100 GB.
  They serve only tables and buckets of whole minutes that do not tell turbines apart, which is 29% of the cost at an hour and 42% at six. We work out 1.7 times for a day, as files of another format.
- **Tiles are not what makes a first sight dear.** Without them it cost 7% less.

## The distance to the roofline

A first sight with an hour takes about 1.8 ns for each row. The kernels take 27% of that, and are near their limit: unpacking is 0.1 ns a row, and an exact sum 0.2. Sketches take 15%, and the copy from the kernel with its checksum 6%.
The rest mostly waits for memory, and no part of it is over a tenth: the times of uneven clocks, planning, opening frames, and cells.

A percentile by the second is still at four times the 1.4 ns that counting a row takes. Each partition sorts and encodes its few hundred values of a bucket, and each merge decodes them again. Unsorted states would end that, but older nodes could not read them.

## What failed

- **Time vectors side by side** ("Keep the times of neighbouring vectors side by side for strips", and the commit that fills their gaps). A row of a strip then touches three lines of the cache and not sixteen. Looking times up took 8.2% of the first sights before and 9.0% after: a row waits for memory once, however many lines it asks for.
- **Reading a short time of all sites' frames before the next,** so that a cell of several sensors' sketches gets one state and not one for each site. Charts gained nothing, and overviews lost a tenth.
- **Slices of a nested aggregate that fit the processor's cache.** With 16,384, 32,768 or 65,536 cells, none beat 131,072. Those ran in turn, and not side by side.

## Wrong guesses

- That rows were the cost. A mean takes 0.7 ns a row when it is run again and again, and about 1.5 among other panels.
- That a profile would show the cliffs. A declined aggregate looks like an analyst's scan, and a dear layout like ordinary reading.

## What is left

- A ranking whose states are too large for tiles is read whole at each refresh. It could work out its other measures for the best groups alone.
- With few series in a group, a finest tile of 30 s made rankings' first sights 10 to 20% cheaper, and their tiles 30 to 45% smaller. It needs a rule for series that report many times a second.
- A study of exact percentiles takes about 90 ns a row, most of it in decoding runs of 30 s for one or two of their rows.
