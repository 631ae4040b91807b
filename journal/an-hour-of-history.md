# What an hour of history costs a replica, and what was taken off that

## The problem

The whole fleet took 23 cores with five minutes of history, and was saturated with more. With twenty minutes, aggregates took 16 cores where they had taken 10, and reading segments 7.6 where it had taken 2.8.
One partition with 65 minutes of *merged* files, scaled to 64, needed only 9.3 in all:

```sh
cargo run --release -p trefoil-store --example partition -- --turbines 625 --sites 6 --shards 64 --panel-rate 1200 \
    --uneven-clocks --seconds 3900 --live 160 --layout by_sensor --vectors avx2
```

The host had a load of 200 to 340 on 32 cores, and one program's figure moved by half. So programs were compared **side by side on one processor**, where the same work then differed by up to 5%. Each figure is of one run.

## Merges that queries were paying for

Some of the difference was probably not history. Loading had left 1,169 segments unmerged, and the throttle held them back for its 90 s because the node was being queried. So every dashboard was opened on short runs, at three times the cost for a row.
The merges that are made only for their readers had no deadline at all, and ran below the priority of queries.

A merge is now overdue at once if it [pays for itself](../crates/store/src/compaction/policy.rs): it lengthens the runs of one spell, which aggregates have read twice over.
In the next run of the whole fleet, `by_sensor` had no backlog, and reading segments took 3.1 cores. **That run had ten minutes of history and other changes too, so the gain by itself is not known.**

**A wrong step.** The first rule asked only whether the segments were read. Overviews read `by_time` often, whose runs stay short whatever is merged. Merges then took 3.4 cores for a part of each five minutes, ahead of the panels.
The rule now asks for a long grain too. In the next run merges took 1.5 cores, and 21 panels were missed where 209 had been. But other changes came with it, and it began with a backlog of 798 segments, and read segments for 5.4 cores.
A profile of twelve seconds depends much on where in a spell it falls.

## Each change

In cores for the whole fleet, as first sights / refreshes:

| change | layout | before | after | plates |
| --- | --- | --- | --- | --- |
| Plates are kept row by row, with a scale and a width for each block, and are read by a kernel. Their ends are cut before the strips are made, which then share their bands. Subtotals outlive a change of cuts. | `by_sensor`, AVX-512 | 3.04 / 3.29 | 2.88 / 3.27 | 4.5 GB, as before |
| the same | `by_sensor`, AVX2 | 4.58 / 4.55 | 4.21 / 4.39 | |
| Masks of eight lanes from a table; sums of scaled values without their checks; means that are ties; plates a minute ahead | `by_sensor`, AVX2 | 4.21 / 4.39 | 4.14 / 4.22 | 4.9 GB |
| Plates for first sights from 4 uses, not 8. Quicker merging of sketches came with it. | `by_sensor`, AVX2 | 3.96 / 3.86 | 3.86 / 3.65 | 5.4 GB |
| Overviews share their trailing edge | `by_time`, AVX-512 | 1.14 / 1.57 | 1.14 / 1.28 | 1.4 GB, from none |
| all of them | `by_time`, AVX2 | 1.11 / 1.62 | 1.15 / 1.22 | |

The changes within a row were not timed apart, and the smaller gains are within the noise. Together they take about a seventh off a partition's aggregates with AVX2.

One cliff showed only through SQL. `last(value * 2, time) FILTER (WHERE ...)` has its argument wrapped in a `CASE`, so that it cannot fail on other rows. The pushdown took that off again only for functions that skip nulls.
So `first` and `last` went row by row, at 17 to 36 ns, where those without a filter took 3 to 14. It was not timed again.

## Overviews

[A rack for each sensor](plates.md) had gained nothing for these, since each of 120 racks costs some microseconds. Their racks now have 16,384 series that came together, sorted by sensor.

| plates for | refreshes, for each core of first sights | plates |
| --- | ---: | ---: |
| nothing | 1.38 | |
| both edges, and first sights | 1.16 | 3.6 GB |
| **only the edges that lie in files** | 1.12 | 1.4 GB |

A third of what is left of the reading is making the plates, at about 11 ns a value. So it takes two viewers for them to be made.

## Wrong guesses

- **That the cache of tiles was too small for more history.** It is always full, but half of it is pages that were opened once. Its misses were 65,000 a node with five minutes and 68,000 with twenty.
- **That plates could be read twice as quickly.** With the divisions and the spans gone, half of the kernel's time was waiting for memory. A plate has three times the bytes of its file, and requests to prefetch tens of kilobytes were mostly dropped. Reading a byte of each line helped.
- **That a rack's place in a draft stays put.** A second reading in one second deepens the draft in mid-strip. Three of the random tests caught that.

## Weighed, and not built

These are worked out from the grammar of the varied panels.

| idea | why not |
| --- | --- |
| extremes of steps that cannot underflow, from summaries | 2.5% fewer rows |
| `first` and `last` beside cohorts' summaries | Each tile needs its own last rows, and a run is decoded from its start. |
| tiles that end where the next refresh is expected to begin | It would serve only clients whose period is exact to the millisecond. |
| askers that keep states, and replicas that send only what was written since | Charts would need no tiles at all. It changes the messages, and extremes need a way back. This is the largest step left for refreshes. |
| sketches that stay unsorted until a node has merged its partitions' | A sensor with thousands of different values still costs 11 to 47 ns a row in a percentile or a distinct count. It changes the states' bytes. |

## The distance to the roofline

A row at first sight costs about 1.6 ns with AVX-512 and 2.1 with AVX2 over all the varied panels, if they read 1.8 billion a second. The prototype took 0.7. **That cost still grows with the window**, since summaries serve about a fifth of the rows.
No function has over 8% of it. A plain chart's refresh takes about 140 µs in a partition, where its rows need about 10, and most of the rest is waiting for memory.
Panels with `lag` over raw rows were the dearest refreshes of `mixed`, and are as they were.
