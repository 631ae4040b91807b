# The bytes of a row, and the reads of a past day

## The problem

A row may take 2 bytes in three replicas, averaged over 90 days. [Pages](pages.md) had taken an open day to nearly 3, and the average had only been worked out from one layout.

A past day is read from the disk. There a narrow query asked for 30 to 190 times the bytes that it needed, in a request for every five minutes, and the system read up to three times as much again ahead of it.

## Bytes

`partition --turbines 300 --sites 3 --seconds 3960 --write-seconds 10 --uneven-clocks --aged --seed 23` loads 134 million rows, and then lets two days pass. These are all of a replica's files.

| bytes a row | `by_time` | `by_region` | `by_sensor` | all three |
| --- | --- | --- | --- | --- |
| for 26 hours | 0.649 | 1.067 | 1.039 | **2.76** |
| after that | 0.649 | 0.575 | 0.544 | **1.77** |
| ns of CPU a row for the change | 0 | 32 | 35 | 67 |

Over 90 days that is **1.78**, so the bar holds. The open day is 1.2% of the time, so nothing was done about it: even pages with no masks would save 0.003. It is one seed and one hour, without a day's rollups.
Packing a day again costs the whole fleet 0.3 cores, all the time.

## Reads

| option | |
| --- | --- |
| an hour's grain in `by_sensor` from the start | Panels read the last hours, where an edge of 10 s would fetch its sensor's whole hour. |
| an hour's grain in every old layout | No layout but `by_time` would be left for some minutes of many series. |
| **an hour's grain for old rows, in layouts of 16 groups or more** | Old pages are decoded and packed again anyway, so it costs 3 ns a row. Those are the layouts that are [gathered](gathering.md), and so have files of an hour. |

The same load, in blocks. *Before* is the same file while it has pages and a grain of five minutes. A paged block is twice as large.

| `by_sensor` | before | old | the best other layout, old |
| --- | --- | --- | --- |
| four sensors of a turbine, an hour | 54 | **7** | 51 |
| one sensor and model, an hour | 32 | 61 | 51 |
| one sensor, an hour | 101 | 166 | 179 |
| all sensors of a region and model, 10 minutes | 827 | **7,241** | 1,149 |
| all series, 10 s | 1,282 | **17,811** | 250 |

So a few series take an eighth of the reads, and short windows of many series are left to the other two layouts, which were no worse at them before. A profile has each file's grain, so the router knows.
With `by_region` lost, such a query costs up to twice as much, from `by_time`. Correcting an old row takes 550 ns for 250 in this layout, since its run is decoded from the start.

Segments are now opened with `POSIX_FADV_RANDOM`. Readers join near ranges themselves, and [fetch ahead](reading-ahead.md) when reads are slow. An earlier trial had a sensor's deviation over 11 hours take 52 MB from the disk with it, for 124.

## The distance to the roofline

These are worked out from the figures above, and nothing was run for them.

| | we take | the limit | how it was counted | distance |
| --- | --- | --- | --- | --- |
| bytes of an old row | 1.77 | about 1.1 | The steps between decimal readings hold 0.33 to 0.39 bytes, by the generator's own test, in each of three replicas. That leaves out times, gaps, summaries and the floats. | at most 1.6 times |
| blocks for four sensors of a turbine, an hour | 7 | 4 | Each sensor has 3,400 rows, and a block 4,096. | 1.75 times |
| blocks for all series, 10 s | 250 | 83 | 340,000 rows. The grain of `by_time` is 30 s, which is the whole difference. | 3 times |
| ns to pack a row again | 32 to 35 | about 4 | 0.5 to [read a page](pages.md), and 3.3 in which [a prototype](frames.md) flushes a row | 8 times, on 0.3 cores |

The disk's own limit is not known, since no disk was timed.

## Not done

- **None of this was measured from a disk,** nor on a cluster. The counts of blocks are all that is known. The hour's grain does nothing for yesterday, which still has pages.
- Scans still evict what panels read. A fetch and then the read itself are two uses of a page, which makes the system keep it. Fetching by `POSIX_FADV_WILLNEED` would leave one use. It needs a bounded page cache to be tested.
